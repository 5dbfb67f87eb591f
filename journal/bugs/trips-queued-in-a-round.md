# A round with a small batch kept trips waiting for half a minute

**Found by** the simulator, at seed 1158 of `--mixed`.

**How it showed.** A round of many pupils had a batch of one, and stepped every 1.7 s. One trip waited 29 s for its slot.

**Cause.** A server took on at least two trips for each lane, to keep those busy, and 128 before it had timed a step. A round's batch cannot keep them busy. So the tier held many versions' worth, and they aged up to K.

**Fix.** In a round, a server takes on its part of the open version, and of those that may close while a trip is at its office. A version lasts at least a pass and a step.

**Test.** `test_a_round_with_a_batch_of_one_takes_on_no_trips_that_would_only_wait`.

**Cost.** None was seen: [a round's step](../quick-rounds.md) is quicker for it.
