# A small merge showed one office's words to the others

**Found by** a study of one broadcast, from which 21 of 28 rare tokens were read. **Fixed for LoRA, and open for whole layers.** [A later reader](../merge-cover.md) rebuilt whole passages at deep cuts, and SGD now waits too.

**Cause.** The change of a matrix is a sum over the layer's inputs, and a merge could cover one micro-batch.

**Fix.** In 0.2.0 only LoRA's B learns at the offices, each micro-batch's rows are evened, the change is levelled, and a merge waits for enough text. [The leak](../shared-block-rule.md#the-leak) has the attacks and the cost. That was kept.

**Tests.** `test_merge_leak.py` attacks the broadcast, and shows that the same attack reads one that is not hidden.

**Open.** With `optimizer = "sgd"` a victim's rare tokens rank at a mean percentile of 0.84, and with `adapter = "full"` at 0.67, where chance is 0.50 and luck reaches 0.61.
`test_plain_sgd_and_whole_layers_show_no_rare_tokens_either` is expected to fail.

**Tried.** These are from `benchmarks/studies/merge_leak.py`, on pythia-14m with two client layers and sequences of 128, one run each. Its control is in brackets.

| rule | tokens in a merge | mean percentile | in the top hundredth |
|---|---|---|---|
| SGD at rank 16, waiting four times as long as SOAP | 4,096 | 0.523 (0.494) | 0.9% (1.0) |
| Whole layers, waiting for 64 tokens for each unit of width | 8,192 | 0.625 (0.490) | 7.0% (1.2) |
| The same, evened and levelled | 8,192 | 0.645 (0.483) | 8.7% (1.0) |

- **SGD: waiting hides the words, and was not kept.** The job's last 4,096 tokens or fewer would never reach the client block. SGD is the one setting in which an export can be solved for every micro-batch on both sides, and that check would then find some lost.
  Left to try: hold the last full merge back, and step it together with the rest at the end. `Close` would have to say which merge is the last, and the leader does not know that yet.
- **Whole layers: none of it hides them.** The best attack is on the MLP's second matrix, whose input is four times as wide.
  Left to try: a step of low rank, in new random directions at each merge. It would learn less or add noise, and GPT-2 stores its matrices transposed.
