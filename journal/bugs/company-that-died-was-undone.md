# Company that died in mid-round was undone

**Found by** the independent test of the fixes to answers. An office had all ten answers right, joined another's round [as company](a-later-round-undid-the-first.md), and was killed in it. The export had 8 and 3 of them wrong, in two runs.

**Cause.** A pupil that goes is held to the weights of that moment. In the middle of a round those may have its answers wrong.

**Fix.** One whose last check was mostly right is held to the weights with which the round's generation began.

**Test.** `test_a_pupil_that_goes_in_mid_round_is_held_to_the_answers_that_it_had_right`. On real nodes, one run of that case then left 1 of the 10 wrong, and 3 of 5 in a new wording.

**Cost.** Such a pupil that had a few wrong keeps no gain of that round.

**Still open** for an office with no prose, which has no teacher while it is a pupil, and for one with bounded terms. A regrouping in that round also leaves only mid-round weights. Keeping its chats' targets through the round should cure all three.
