# An office heard another model's count

**Found by** the independent test of answers. Two offices contradicted each other, and the checkpoint from before their round was handed over. One office's log ended with "4 of 4 right", and the model that it fetched gave it none.

**Cause.** An office told only what it had last counted, which was on the last checkpoint.

**Fix.** The ending's message has the office's count on the job's model, as `status` shows it. The log and the page give that last. Older nodes skip the field.

**Test.** `test_a_contradiction_is_named_and_holds_nobody_up`.

**Cost.** One more line in the log.
