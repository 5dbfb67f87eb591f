# A restore undid a resume

**Found by** the independent retest of the recovery's fixes. A complete job was backed up and given more epochs, and etcd was lost before it saved again. After `recover --from backup` it was complete with a third of its epochs, and `audit` failed.

**Cause.** The settings came from the running server, and the ending from the backup.

**Fix.** Only a resume takes a job past its ending. So if a server has seen a later generation, the recovery resumes the job too.

**Test.** `test_a_backup_of_an_ended_job_does_not_undo_its_resume`.

**Left.** A resume that no generation has followed is lost with the registry, settings and all, unless a server's folder is given. `recover` then says that the job had ended. `test_a_restore_keeps_a_resume_that_no_generation_has_followed` is expected to fail.

## What the fix broke

The independent test of the operator's tools found these. The tests are the last three of `tests/operator/test_recovery.py` and the last of `test_stop_and_resume.py`.

- A job that was stopped again after its backup trained on, since any later word counted as a resume. One that has seen a further ending now does not.
- A recovery that resumed the job deleted a waiting `stop`. One that is later than the backup's ending now stands. That compares the operator's clock with a server's.
- `stop` stored nothing if a restored registry said that the job had ended. On a cluster it now always stores the request.
- `resume --set` checked the starting adapter's base again, by name, and refused a sound change. It now checks only that the adapter fits.
- Open, with no fix tried: a withdrawn `stop` comes back with a snapshot, since a resume of a running job leaves no date. The job stops, and nothing is lost.
