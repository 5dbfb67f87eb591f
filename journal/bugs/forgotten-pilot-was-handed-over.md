# A pilot's own score showed that it was forgotten, and nothing was said

**Found by** the independent test of the rules for absences. With pythia-14m cut at 4 layers, a pilot with 14% of the text went from 36 of 36 answers to 3 after `resume` added an office. Its held-out loss went from 0.002 to 1.80, and the model was handed over with no notice. 0.3.0 gave 0 answers.

**Cause.** A forgotten office counted only if some office had worked apart. The pilot had been the whole job, and the latecomer was the majority, so neither had.

**Change.** One that had finished before others came always counts. Asking whether it had missed a turn did not work, since a connected office misses none. That ends the silence. It is a hold, so the forgetting is still open: anchors cannot protect the offices' own layers.

An independent retest found that the doubt lapsed at the next `resume`, if the pilot had gone. It now stands until the pilot scores again. A pilot that never scores raises none, and neither did two of nine runs on crowded cores, which were not traced. In one run of another test, a pilot that was stopped one step short fell to 0 of 36 with no doubt, since it did not count as finished.

**Test.** `test_a_pilot_that_a_larger_latecomer_has_wiped_out_puts_the_model_in_doubt`. **Cost.** More models wait for approval.

## A fix beside it that was undone

So that a tiny laggard could not veto the best checkpoint, the best was handed over if the others' rise, times their steps, outweighed all that the laggard could gain.
Among 400 offices of one size, at a loss of 3, a rise of 0.008 nats does that. So any rise that counts at all would have left a late office out of a complete model, which is worse than the veto.
