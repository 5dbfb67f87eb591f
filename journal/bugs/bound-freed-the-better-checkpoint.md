# The bound on held checkpoints freed one that the scores called better

**Found by** reading the expected failure of [the open case](checkpoints-that-no-rule-can-keep.md). It freed a checkpoint at 3.01, and kept one at 3.02.

**Causes.** The first that gave way to any other went, and not the worst. And three of its scorers could free one that hundreds had scored.

**Fix.** The one that gives way to the most others goes. A scorer that could not compare the two counts as against.

**Still open.** An office that scored neither might prefer the one that goes. Only holding every stop's checkpoint until it returns would meet that, which no disk is sure to have room for.

**Tests.** `test_of_two_held_checkpoints_that_may_go_the_worse_does` and the one after it.

**Cost.** One that many scored stays until half of them have scored another held one.
