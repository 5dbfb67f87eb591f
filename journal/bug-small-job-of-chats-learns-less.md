# A small job of chats learns less than plain training

**Found by** the independent test of the model. **Open, and no fix was tried.**

Two offices with 280 short chats trained distilgpt2 for one epoch. On a question about an earlier turn it gave 5 and 11 of 40 answers at two seeds. Plain peft gave 40, and so did `train.learning_rate = 0.005`.
On a table of fees, SmolLM2-135M-Instruct gave 22 where plain peft gave 40, in one run each. On pythia-14m the gap is within what seeds differ by.

**Cause.** The recipe lowers the rate for a batch of one, and a step is [shortened again for its padding](bug-small-office-reaches-few-steps.md), in a job of only 73 versions.

**Why it stays.** Without the second cut, ten offices of 40 longer chats kept under half of their gain. A new rule needs both kinds of job on several models.

**Test.** None: it takes a whole job on a downloaded model.
