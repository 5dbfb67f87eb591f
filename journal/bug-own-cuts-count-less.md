# With own cuts, micro-batches count less than once in the shared layers

**Fixed** for own cuts, and **open** for rehearsal. It was the cost of [W2](bug-W2-merge-multiplies.md)'s fix.

**Found by** the independent retest of the model.

**The case.** One server, a random model of four layers, `client_layers = 3`, sequences of 64, `batch = 2`, the fp32 codec, and `sgd` at a constant 1e-9, so that the export is a weighted sum of gradients at the first weights.
Office a has 25 paragraphs of prose, runs one layer and has a round trip of 0.3 s. Office b has 150 pairs with one-letter answers, runs three layers and has 0.08 s. Both have a window of 4.
Least squares on each layer's B gives the weight of each micro-batch's mean gradient.

The 279 micro-batches weighed 257 and 260 in layer 0, in two runs, and 259 and 261 in layers 1 and 2. Before W2's fix layer 0 had 279. With equal cuts every layer has 279. It was not measured under SOAP.

**Cause.** `Replica.step` divided a whole merge as though each micro-batch had the mean tokens of the trips that servers ran meanwhile, if that was more. So short answers were shrunk, even in layers that no server ran.

**Fix.** A merge counts tokens and micro-batches for each layer, from the contributions and served trips that reached it, and divides each layer by its own mean.
SOAP's rate and damping are those of the layer with the fewest tokens, so that short answers never get prose's long step. A job with one cut for all steps as before.

**Test.** `test_with_own_cuts_each_layer_counts_each_of_its_micro_batches_once`. Five of its six cases fail under the old rule. W2's test accepted a weight from 1 to 21, and now requires 21.

**Afterwards.** The case gave 279.0 in all four layers, in one run. The heaviest micro-batch had 6.5, where it had 3.5: prose in a merge of short answers weighs by its tokens.
Under SOAP on pythia-14m, three offices with 1,000 one-word answers each ran three layers, and one with 150 paragraphs ran one.
At two seeds every answer was right, before and after. Unseen prose had a loss of 4.294 and 4.282 before, and 4.298 and 4.274 after. Nobody else has retested the fix.

**Cost.** Servers exchange two more numbers for each layer. A merge that waits has them in the checkpoint, and older checkpoints still load.

**Still open.** A rehearsal's gradient is sized by the served trips' tokens and summed with the rest, so a job that rehearses still divides by the larger mean. That is from reading and a test, and was not measured on a job.
Left to try, for lack of time: keep that gradient apart until the step. `test_short_answers_count_in_full_while_a_server_that_rehearses_runs_prose` is expected to fail.
