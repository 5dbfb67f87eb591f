# Copies of dead generations filled a disk

- **Found by** the independent test of the tier.
- **Showed as** a leader restarted four times while nothing could be committed. Each generation left a copy, the disk
  filled, and nothing was saved when all servers were back.
- **Cause.** Pruning spared every copy newer than the last commit.
- **Fix.** Opening a generation fences all earlier ones, so their unlisted copies can never commit, and are pruned.
- **Test.** `tests/server/test_upkeep.py::test_copies_of_generations_that_are_over_are_pruned`.
- **Afterwards.** The script holds: checkpoints went on once the server was back.
- **Cost.** None.
