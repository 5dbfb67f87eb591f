# S5: a small merge showed one office's words to the others

**Found by** a study of one broadcast, from which 21 of 28 rare tokens were read. **Fixed for the default settings, and open for two others.**

**Cause.** The change of a matrix is a sum over the layer's inputs, and a merge could cover one micro-batch.

**Fix.** In 0.2.0 only LoRA's B learns at the offices, each micro-batch's rows are evened, the change is levelled, and a merge waits for enough text. [The leak](shared-block-rule.md#the-leak) has the attacks and the cost. That was kept.

**Tests.** `test_merge_leak.py` attacks the broadcast, and shows that the same attack reads one that is not hidden.

**Open.** With `optimizer = "sgd"` a victim's rare tokens rank at a mean percentile of 0.84, and with `adapter = "full"` at 0.67, where chance is 0.50 and luck reaches 0.61.
`test_plain_sgd_and_whole_layers_show_no_rare_tokens_either` is expected to fail. No cure was built:

- Evening and levelling would make SGD something other than the plain sum that it is there to be.
- A whole matrix's change spans its inputs until a merge has many times more tokens than the model is wide. At 64 for each unit, phi-1_5 would need 131,000, and a small job's client block would never learn.
  Left to try: that bound where the job is long enough, and a frozen client block where it is not.
