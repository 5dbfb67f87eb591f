# Servers saved past lost work, which was then pruned

- **Found by** reading the [fixes to recovery](recovery-gives-up-saved-work.md).
- **Showed as** lost checkpoints. The registry is restored while every server that knows of later work is down. The others
  go on from it and pass those numbers. The first ones come back, follow, and prune.
- **Cause.** A commit record had no ancestry, so a higher number passed for a descendant.
- **Fix.** The record lists the number and digest of each generation's first checkpoint (`Commit.lineage`). A server whose
  own record is no ancestor keeps all that it had of that job as strays. `status` names every live server that has strays.
- **Weighed.** Making the job wait. Both histories have saved work by then, so waiting saves neither.
- **Test.** `tests/server/test_upkeep.py::test_work_that_unaware_servers_saved_past_is_kept_and_reported`. Before the fix
  the copy was removed. It was not run with separate processes.
- **Cost.** Up to 6 KB in the record. A server that was away for 200 generations that saved keeps its old copies as strays.

## Limits

The job goes on from the second history, and offices send the lost steps again. The strays can be exported.
A server that died before noting any commit of the lost history has [its own file](unnoted-copy-pruned.md).
