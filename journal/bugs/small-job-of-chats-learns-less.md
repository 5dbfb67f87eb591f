# A small job of chats learnt less than plain training

**Found by** the independent test of the model. **Mostly fixed.**

**The case.** Two offices with 280 short chats trained distilgpt2 for one epoch. Of 40 questions each on a table of fees, a routing task and an earlier turn, it got 0, 36 and 5 right, and 0, 32 and 11 at another seed.
Plain peft, not tuned, got 8, 40 and 40. On the fees, SmolLM2-135M-Instruct got 22 and plain peft 40.

**Cause.** The recipe lowers the rate for a batch of one, and a step was [shortened again for its padding](small-office-reaches-few-steps.md), to about a third, in a job of only 73 versions.

**Fix.** With SOAP and a batch of one, a step is shortened by the root of the share that is not padding, and no longer by its 0.75th power. Only a job of at most 128 micro-batches derives that batch.
Larger batches, other optimizers and prose step as before.

**Test.** `test_padding_shortens_the_few_steps_of_a_small_job_less` holds the step's length. No quick test scores the answers.

**Measured** with `splitlap run`, pseudonyms off, and each export scored in stock `transformers`. Each figure is one run, and several in a cell are seeds. Gains are in nats on text that no office had.
Chats that "go on" continue a passage of an opinion, so their answers are noisy. The old rule did better here than in the finder's runs, and we did not find why.

| job, at a batch of one | model | power 0.75 | **0.5** | no cut |
|---|---|---|---|---|
| The case: fees, routing, turns | distilgpt2 | 0/40/40, 0/39/21 | 5/40/40, 12/40/40 | 27/40/40 |
| The case: fees. The other two were 40 in all | pythia-14m | 27, 27, 27 | 33, 39, 33 | |
| The case: fees, routing, turns | SmolLM2-135M-Instruct | 22/40/40, by the finder | 35/40/40 | |
| Two offices of 40 chats that go on for 40 words: gain | distilgpt2 | 0.294 | 0.370 | |
| The same | pythia-14m | 0.301 | 0.319 | |
| Two of 140 that go on for two words: gain | pythia-14m | 4.250, 4.282 | 4.270, 4.315 | 4.185 |
| 160 of the case's chats beside an office of prose: fees; loss on prose | pythia-14m | 14; 4.012 | 19; 4.017 | |
| Ten offices of 40 that go on for 40 words, with the batch set to one: gain | pythia-14m | 0.461 | 0.455 | |

**Tried and not chosen.** The root for every batch. At their derived batch of three, the ten offices then gained 0.450, 0.450 and 0.443, against 0.464, 0.466 and 0.465, and with no cut 0.290.
No cut at a batch of one teaches fixed answers better still, but did worse on noisy ones.

**Cost.** The last two rows each lost about 0.005 nats, which one run cannot tell from chance. A job of chats at a batch of one that resumes after an upgrade takes the longer steps from then on.

**Left.** Answers that never vary want a higher rate than noisy ones, and the recipe cannot tell them apart. So SmolLM2 still gets fewer fees than plain training.
[A floor under the cut](../padding-and-the-rate.md) later replaced this rule.
