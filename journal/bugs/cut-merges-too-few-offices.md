# A checkpoint's merge did not wait for four offices

**Found by** the independent record of trips.

**Cause.** Only an ordinary merge could be put off. By reading: with own cuts, the least size was checked for the whole merge, and not for each layer.

**Fix.** The cut goes ahead, and its sum waits in the checkpoint. So does a sum with too few trips in any layer. To put the cut off would let one poor link delay every save. Still open: such a sum is on the servers' disks.

**Tests.** `test_a_cut_with_too_few_offices_leaves_its_sum_for_the_next_merge` and `test_no_layer_steps_on_too_few_micro_batches_when_offices_have_their_own_cuts`.

The first case takes any sum of four micro-batches for a step, so it can still report one that waited. An independent check went by the optimizer's own count of steps: none of 89 had under four offices. A second one, which carried each held sum on, held in two runs, and found 4 of 97 and 6 of 110 in release 0.3.0.

**Cost.** Fewer and larger steps of the shared block where checkpoints are frequent. Neither rule holds while a server of 0.3.0 is a member.

**Why the sum stays on disk.** A cut could leave it out, and not call its micro-batches saved. But a job's last few would then never be saved, and with `learns_a` nothing would be between two steps of A. A key for it would have to lie on the same disks for a restart to read. Leaving it out of the optimizer's state was tried: 40 merges of two micro-batches, each followed by a restart, then made no step at all. `test_a_checkpoint_holds_no_sum_of_too_few_micro_batches_to_hide_their_words` is expected to fail.
