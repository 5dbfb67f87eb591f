# A step back called a job of three epochs complete after one

**Found by** the independent test of the operator's tools. A complete job was backed up, given more epochs, and ended again. etcd was lost, and `recover --from backup --checkpoint N` left it complete with the new settings.

**Cause.** The fix that keeps a job stopped kept the backup's ending, while the settings came from a server's later word.

**Fix.** A later ending shows that the backup's was resumed, so the job is left stopped. The count of endings is kept too, so that a second recovery does the same. The same test found that one had started the job.

**Test.** `test_a_job_that_was_given_more_to_do_is_not_complete_at_its_backup`.
