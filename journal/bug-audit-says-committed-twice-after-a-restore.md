# `audit` says "committed twice" after a restore, if an old log survives

**Found by** two independent tests of the operator's tools, in random sequences of faults. **Open.**

**The case.** A backup is made at checkpoint 2, and the job goes on to 4. etcd and the server's checkpoints are lost, but not its event log. `recover --from backup` needs no `--checkpoint`, since nothing that it reads knows of later work.
The job trains on, and `audit` exits 1 with "checkpoint 3 was committed twice", and the same for 4.

**Cause.** The restored job uses those numbers again. Only `recover --checkpoint` records a step back, so the audit cannot tell this from a registry that has lost commits. It also keeps one checkpoint for each number.

**Not chosen.** Neither was run.

- Excusing any number that a later generation uses again. That would hide a real loss of saved steps.
- Recording every restore, and auditing each history apart. That is the cure, but generations' numbers can recur too, so it changes both `recover` and how the logs are read.

**Test.** `test_a_commit_that_a_restore_gave_up_is_not_confused_with_the_next_of_its_number` is expected to fail. It covers the audit's half of the cure.
