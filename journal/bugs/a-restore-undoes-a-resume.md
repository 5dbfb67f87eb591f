# A restore undid a resume

**Found by** the independent retest of the recovery's fixes. A complete job was backed up and given more epochs, and etcd was lost before it saved again. After `recover --from backup` it was complete with a third of its epochs, and `audit` failed.

**Cause.** The settings came from the running server, and the ending from the backup.

**Fix.** Only a resume takes a job past its ending. So if a server has seen a later generation, the recovery resumes the job too.

**Test.** `test_a_backup_of_an_ended_job_does_not_undo_its_resume`.

## What the fix broke

The independent test of the operator's tools found these. The tests are in `tests/operator/test_recovery.py` and `test_stop_and_resume.py`.

- A job that was stopped again after its backup trained on, since any later word counted as a resume. One that has seen a further ending now does not.
- A recovery that resumed the job deleted a waiting `stop`. One that is later than the last `resume` now stands.
- `stop` stored nothing if a restored registry said that the job had ended. On a cluster it now always stores the request.
- `resume --set` checked the starting adapter's base again, by name, and refused a sound change. It now checks only that the adapter fits.

## A resume left no date

**How it showed.** `recover --from backup` forgot a resume that no generation had followed, and said that the job had ended. A `stop` that `resume` had withdrawn came back with a snapshot. A waiting stop was also compared with an ending, and so the operator's clock with a server's.

**Fix.** Every `resume` writes `resume_asked_at` in the commit record, and a waiting server's word has it. A word with a later one counts, and a stop stands only if it is later still. Only the operator's commands write these dates.
A leader carries the field over, so resuming a running job still undoes nothing.

**Rejected.** Using `resumed_at`, whose change ends a generation. Counting resumes in the position, since a server that was down could then hold up even a later job over a resume alone.

**Tests.** `test_a_restore_keeps_a_resume_that_no_generation_has_followed` and the two after it, `test_a_stop_that_was_withdrawn_does_not_come_back_with_a_snapshot`, and `test_only_a_new_stop_outlives_a_recovery_that_resumes_the_job` with a server's clock an hour off.

**The last retest** found that `recover` preferred an earlier recovery to a stopped server's folder that knew a later `resume`, so that server waited again. The order of records now agrees with the one that servers go by (`test_a_resume_that_only_a_stopped_server_knows_outranks_a_recovery_without_it`).
