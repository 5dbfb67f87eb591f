# A restore undid a resume

**Found by** the independent retest of the recovery's fixes. A complete job was backed up and given more epochs, and etcd was lost before it saved again. After `recover --from backup` it was complete with a third of its epochs, and `audit` failed.

**Cause.** The settings came from the running server, and the ending from the backup.

**Fix.** Only a resume takes a job past its ending. So if a server has seen a later generation, the recovery resumes the job too.

**Test.** `test_a_backup_of_an_ended_job_does_not_undo_its_resume`.

**Left.** A resume that no generation has followed is lost with the registry, settings and all, unless a server's folder is given. `recover` then says that the job had ended. `test_a_restore_keeps_a_resume_that_no_generation_has_followed` is expected to fail.
