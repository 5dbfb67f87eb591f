# How far padding may cut the rate

**Problem.** [Few chats are packed loosely](bugs/small-office-reaches-few-steps.md), and a step was cut by the share that is not padding, to the power 0.75, or [0.5 at a batch of one](bugs/small-job-of-chats-learns-less.md).
So the jobs with the fewest steps also took the shortest. The new `tasks` scenario showed it: 280 chats on SmolLM2-135M-Instruct gave 31% of a table of fees at two offices, and 37% at eight.
At eight, one label was right only 63% of the time. The old test pinned the constant, and scored no answer.

## Options

In one process, on SmolLM2-135M-Instruct in bf16, with the servers' optimizer, the first layer frozen and no codec, from a script that was not kept. Each figure is one run.
"Fees" is the share right among the 280 chats' three tasks. "Noisy" is the loss on unseen text after 270 chats that continue an opinion, where a long step should do harm.

| batch, steps and derived rate | share of the rate | fees | noisy |
|---|---|---|---|
| 1, 68, 1.8e-3 | 0.72, as it was | 52%, 40% | 3.297 |
| | **1** | 67%, 57% | 3.269 |
| The same with one chat a step, 76 in all | 0.4, as it was | | 3.474 |
| | **1** | | 3.378 |
| 2, 112, 3e-3 | 0.25, as it was | 59% | 3.315 |
| | 0.4, the root | 64% | |
| | **0.6, the rate of a batch of one** | 97% | 3.247 |

The first plan was no cut at a batch of one. That leaves the same chats, dealt to eight offices, with less than half the rate, only because they derive a batch of two.
So the rule became a floor: padding never cuts the rate below that of a batch of so many tokens. Ten offices of 40 noisy chats were what the cut was made for. With `splitlap run`, at a batch of three, one run each:

| floor, in tokens | none | 256 | 384 | **512** |
|---|---|---|---|---|
| pythia-14m's gain | 0.421 | 0.423 | 0.404 | 0.364 |
| distilgpt2's gain | 0.467 | | | 0.520 |

## The choice

512 tokens. **It costs pythia-14m 14% of its gain on noisy answers,** and both larger models gain on fixed and noisy answers alike. The wrong guess had been that noisy answers need short steps: it was that one tiny model that does.
A floor by the model's width would suit all three, but would add a constant for a model that nobody deploys. No model above 135M was tried.

`test_a_few_short_chats_teach_a_table_of_fees` scores answers. At three seeds it had 19, 38 and 24 of 100 right with the old rule, and 100, 100 and 90 with no cut.

On real nodes the `tasks` scenario's fees rose from 31 to 54% at two offices, and from 37 to 71% at eight, where the weak label reached 100%. That is one run each. Both old and new stay below the runs in one process, which [later runs](bugs/few-chats-have-too-few-steps.md) looked into.
