# With own cuts, micro-batches count less than once in the shared layers

**Fixed,** for own cuts and then for rehearsal. It was the cost of the fix for [merges that multiplied an update](merge-multiplies.md).

**Found by** the independent retest of the model.

**The case.** One server, a random model of four layers, `client_layers = 3`, sequences of 64, `batch = 2`, the fp32 codec, and `sgd` at a constant 1e-9, so that the export is a weighted sum of gradients at the first weights.
Office a has 25 paragraphs of prose, runs one layer and has a round trip of 0.3 s. Office b has 150 pairs with one-letter answers, runs three layers and has 0.08 s. Both have a window of 4.
Least squares on each layer's B gives the weight of each micro-batch's mean gradient.

The 279 micro-batches weighed 257 and 260 in layer 0, in two runs, and 259 and 261 in layers 1 and 2. Before that earlier fix layer 0 had 279. With equal cuts every layer has 279. It was not measured under SOAP.

**Cause.** `Replica.step` divided a whole merge as though each micro-batch had the mean tokens of the trips that servers ran meanwhile, if that was more. So short answers were shrunk, even in layers that no server ran.

**Fix.** A merge counts tokens and micro-batches for each layer, from the contributions and served trips that reached it, and divides each layer by its own mean.
SOAP's rate and damping are those of the layer with the fewest tokens, so that short answers never get prose's long step. A job with one cut for all steps as before.

**Test.** `test_with_own_cuts_each_layer_counts_each_of_its_micro_batches_once`. Five of its six cases fail under the old rule. The earlier fix's test accepted a weight from 1 to 21, and now requires 21.

**Afterwards.** The case gave 279.0 in all four layers, in one run. The heaviest micro-batch had 6.5, where it had 3.5: prose in a merge of short answers weighs by its tokens.
Under SOAP on pythia-14m, three offices with 1,000 one-word answers each ran three layers, and one with 150 paragraphs ran one.
At two seeds every answer was right, before and after. Unseen prose had a loss of 4.294 and 4.282 before, and 4.298 and 4.274 after. Nobody else has retested the fix.

**Cost.** Servers exchange two more numbers for each layer. A merge that waits has them in the checkpoint, and older checkpoints still load.

## Rehearsal

**Cause.** A rehearsal's gradient was sized by the served trips' tokens and summed with the rest. So a job that rehearses still divided a merge by the larger mean, and 20 trips of one-token answers beside a page of prose weighed 0.04.

**Fix.** A rehearsal's gradient for the client block is sized by trips, and kept apart on its server. When a merge steps, the servers sum it, and scale it by that merge's own tokens a trip.
The server block's part is as it was.

**Tests.** In `test_replica.py`, `test_short_answers_count_in_full_while_a_server_that_rehearses_runs_prose` was expected to fail and now passes. The two before it give the rehearsal exactly its share, with and without own cuts.

**Afterwards.** The job of 32 offices rehearses, and [answered 98.3% exactly](too-few-updates.md). The weights in a real job of mixed offices were not solved for.

**Cost.** In a job that rehearses, each step of the shared block has one more exchange of its gradient between servers. What has been rehearsed for a merge that waits is in no checkpoint, so a restart drops it. It holds no office's text.
