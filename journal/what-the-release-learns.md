# What release 0.5 learns, and two misses that stay

**Problem.** The figures on learning were from before the frozen first layer, the merges' cover and the rounds. Some had never been taken: kinds of task that nothing was tuned on, and the deployed job with feedback.
All runs here shared two to five cores of a busy machine, so their minutes say little of speed.

## Kinds of task that nothing was tuned on

`python -m benchmarks untuned`: SmolLM2-135M-Instruct at defaults, and eight offices with 60 chats and 8 notes each. Stock `transformers` is asked 24 new questions for each office. One seed.

| task | right | the worst office | rounds | TRL: right; its best office |
|---|---|---|---|---|
| Facts whose questions differ between offices by one word. A third have answers of over 20 words | 100% | 100% | none | 6%; 38% |
| A rule of each office's own, on new cases | 100% | 100% | none | 24%; 58% |
| Free-form letters, at b27c421c | 96% | 75%, where TRL has 33% | one, of one office | 45%; 83% |

A second seed of the first two, at da65b4f3, also gave every office 100%.
TRL had one epoch of the same text, which is 68 steps at a rate of 5e-4. That is too few for it, so the bar of 5 points below it is an easy one, and the shares themselves say more.

**The letters found a fault.** Each has two words that are drawn at random from three synonyms. At f4c11c2d every letter counted as a fixed answer, since the model had it nearly right, and each office had about a ninth "right", which is chance.
All eight got a round, which took twice as long as the main pass and changed no count. A second began, and we stopped it. Such misses now count as free-form.
One office still had a round, for 3 of the 13 letters that it took for fixed answers. The worst office's misses were not traced.

### With letters, lone secrets and absences

The first two tasks were run again on the way to 0.6.0, once each, from a script that was not kept. Each office also had two demand letters and two codes that stand in one chat. Two offices were killed for a minute of the main pass.

| task | the worst office, on new questions | of 16 letters' secrets and 16 codes | rounds | TRL: right; its best office; secrets |
|---|---|---|---|---|
| Facts | 100% | none | none | 4%; 33%; none |
| A rule of each office's own | 100% | none | none | Not run again |

Both models were handed over. Neither job needed a round, so they say nothing of rounds. A secret counted only if the answer gave it word for word. The third task was not run.

## `uneven`: a third attempt

Pooled training gains 0.367, 0.371 and 0.372 at seeds 1 to 3. Real nodes gain 0.350, 0.348 and 0.345, which is 95.2, 93.9 and 92.7%: **94.0%, for a bar of 95%.**

First we looked for a fault in the real nodes. There is none to speak of: the harness, with no links and no lateness, gains 0.351 at seed 1, and every tenth of the real job has the same mix of kinds.

| each by itself | where | gain | points |
|---|---|---|---|
| As it is | harness | 0.3513 | |
| All four tensors at 8 bits; tensor 1 alone; tensor 4 at 4 bits | harness | 0.3537; 0.3526; 0.3514 | +0.7; +0.4; 0 |
| A merge every 2 versions, which steps as soon as its sum has the cover | real nodes | 0.3501, for 0.3498 | +0.1 |
| As it is | study | 0.2943 | |
| Twice the shared block's step, at the same damping | study | 0.2952 | +0.3 |
| Momentum of 0.5 on its steps; an A with orthogonal rows; half of its decay | study | 0.2947; 0.2945; 0.2946 | +0.1 each |
| Those three together; at seed 2 | study | 0.2956; 0.2923, for 0.2908 | +0.4; +0.5 |
| Every micro-batch's gradient made equally long; no first step | study | 0.2943; 0.2935 | 0; -0.3 |
| The servers' rate times 1.4; their first layer's times 1.5 | study | 0.2941; 0.2927 | -0.1; -0.5 |
| The servers' damping halved; doubled | study | 0.2891; 0.2926 | -1.7; -0.6 |
| No cover; the offices' layer does not learn | study | 0.2976; 0.2899 | +1.1; -1.5 |
| Every layer but the first under the servers' rule | study | 0.3019 | +2.5 |

The study is `learning_rule`, on `uneven`'s own text. The variants were a few lines each around it, and were not kept.

On real nodes, 8 bits with twice the step gained 0.352 and 0.348 at seeds 2 and 3. That is 1.1 and 1.0 points more, and would put the mean at about the bar.
**We did not keep it.** It doubles a trip's bytes, which is what real offices lack, and the step would change for every model on the evidence of the smallest. It would move a benchmark and help no user.

What is left is the last row. An office must have weights that learn, and those learn slowly under the cover. They could be an adapter of the head, which offices have already, with the second layer at the servers. That is another design, and is not built.

## `crowd` misses by far more

With three of six layers at 16 offices, real nodes keep **90.0%** of the pooled gain (0.304 of 0.337, one seed), where 0.3 kept 96%. The cover of two layers is 23 versions of the job's 173, and the shared block stepped five times.
In the study that cut gains 0.2835. No warm-up gives 0.2834, twice the step 0.2851, and both with half of the decay 0.2737. Seven steps are too few under any rule. A job gets such a cut only if it sets it.

**A merge that falls just short of its cover waits a whole period more.** The period is the cover rounded up, and contributions that are on their way miss it. That cost `crowd` two steps of seven, and `uneven` up to three of fifteen.
In the study, five steps in place of seven cost 0.8 points. In `uneven` it cost nothing that we could measure, and frequent merges cost every office uploads, so it stays.

## `late`

One seed each, as a share of the gain with all present.

| | kept | lost on prose | target |
|---|---|---|---|
| An office with a tenth of the text, all code, comes when the others have finished | **93.7%** | 0.022 | 97% |
| It has a third | **94.3%** | 0.025 | 97% |
| The largest is off two thirds of the time | 99.9% | 0 | 97% |
| Two groups are never awake together | 101.4% | 0.006 | 90% |

The first kept 100% in 0.3, when the others held text back for it. Now they finish, and it trains alone against anchors: with a tenth, 128 steps of three micro-batches, at half of the rate.
It learns more than with all present (0.163 for 0.128), and the others pay. Those many small steps are there so that a late office's answers are learnt. For one that has only prose, fewer or shorter ones would probably keep more. That was not tried.

## `tasks`

At 8 offices, the 1,200 chats gave 99.6% with no round, and the 280 gave 98.9% after one round of five offices. Neither was withheld.
Both ended as *unchecked*, since short answers to short questions are never held out, and such a job has no other text.
