# Under plain SGD, each checkpoint sent offices a thin sum

**Found by** the independent test of the fix for [waiting sums](checkpoint-held-a-waiting-sum.md). The fault was never released.

**How it showed.** With a cover of 64 micro-batches and a checkpoint every 3 s, all eight changes before the last had 10 to 16. Four had just one of the smaller office.

**Cause.** A checkpoint stepped whatever waited, and SGD's step gets no noise, since its weights must be the gradients' sum. The difference of two checkpoints was that sum too, so the disks gained nothing.

**Fix.** That fix is undone for SGD: its sums wait in its checkpoints, as in 0.5.0, and its last merge steps the rest. That a checkpoint of SGD can hold one office's gradient was [mended later](sgd-and-upgrades-saved-thin-sums.md), which replaced this test too.
Noise that a later merge takes back would have to be saved beside the weights that it hides. Putting a checkpoint off until the cover is there would not serve a stop or a salvage.

**Test.** `test_no_checkpoint_of_plain_sgd_sends_offices_a_sum_that_lacks_its_cover` in `tests/protocol/test_last_merge.py`.

**Cost.** None against 0.5.0.
