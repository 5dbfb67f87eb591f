# With own cuts, micro-batches count less than once in the shared layers

**Open.** It is the cost of [W2](bug-W2-merge-multiplies.md)'s fix.

**Found by** the independent retest of the model.

**The case.** One server, a random model of four layers, `client_layers = 3`, sequences of 64, `batch = 2`, the fp32 codec, and `sgd` at a constant 1e-9, so that the export is a weighted sum of gradients at the first weights.
Office a has 25 paragraphs of prose, runs one layer and has a round trip of 0.3 s. Office b has 150 pairs with one-letter answers, runs three layers and has 0.08 s. Both have a window of 4.
Least squares on each layer's B gives the weight of each micro-batch's mean gradient.

The 279 micro-batches weighed 257 and 260 in layer 0, in two runs, and 259 and 261 in layers 1 and 2. Before W2's fix layer 0 had 279. With equal cuts every layer has 279. It was not measured under SOAP.

**Cause.** `Replica.step` divides a whole merge as though each micro-batch had the mean tokens of the trips that servers ran meanwhile, if that is more. So short answers are shrunk, even in layers that no server ran.

**To try.** Count tokens and micro-batches for each layer, and divide each layer by its own mean.

**Test.** `test_no_micro_batch_counts_less_than_once_beside_prose_that_a_server_ran`, expected to fail.
