# Why an assistant half-learnt its offices' facts

**Problem.** On SmolLM2-135M-Instruct, with every office present and at defaults, eight offices each taught a few facts in 20 wordings, among notes. Most got under half of them right.
Three passes helped little, and nor did Adam. So the recipe had a fault of its own.

**Method.** `python -m benchmarks.harness.facts DIR CORPUS` writes such a job: 480 chats, 64 notes, and five unseen wordings of each fact. `python -m benchmarks.harness DIR MODEL` trains it in one process, with the product's offices, codec and steps, in about 119 versions of four micro-batches.
The first two parts ran before rounds and the frozen layer, with each constant patched by hand. **Every figure is one run.** An office has three facts, so one fact is 33 points of its score.

## The cause

| SmolLM2, each change by itself | answers, %: mean | worst | prose's gain |
|---|---|---|---|
| Defaults; another seed | 71; 74 | 40; 53 | 0.103; 0.108 |
| No rehearsal; nor any codec | 68; 72 | 33; 53 | 0.108; 0.108 |
| No damping | 70 | 33 | 0.113 |
| No answer weights | 68 | 47 | 0.110 |
| Momentum 0.9 | 30 | 0 | 0.085 |
| A batch of 2 | 83 | 67 | 0.144 |
| LoRA's A three times as large | 83 | 67 | 0.142 |
| **No notes** | **100** | **100** | -0.028 |
| **No shorter step for few tokens or padding** | **100** | **100** | 0.107 |
| Adam at 1e-3; that with no shorter step, and a decay | 22; 91 | 7; 60 | 0.024; 0.041 |
| Plain `peft` LoRA on the pooled text: 1e-3, 68 steps of eight examples | 28 | 0 | |

Once any batch has had prose, a batch of chats alone steps at 0.21 of the rate. That rule [keeps one-word answers from ruining pythia-14m's prose](bugs/merge-multiplies.md). Padding shortens Adam's steps as much, which is why Adam failed too.

We had also suspected that a step mixes too few offices. It mixes four.

## The cure

These offices are equally large, and all shuffle by the job's seed, so they send their prose at the same moments. The rows marked † give each its own order, which is more like real offices, and harder: most chats then share a step with prose.
That alone gave 73% and 0.125. We did not keep it, since it would change what a stored micro-batch's number means, and unequal offices have other orders anyway.

| † answers' mean, and prose's gain | size of its weights | as it was | no rule for few tokens | the rate 2.5 times as high |
|---|---|---|---|---|
| pythia-14m | 0.027 | 69, 0.017 | 83, **-0.074** | |
| pythia-70m | 0.031 | 36, 0.084 | 100, **0.049** | 75, **0.007** |
| distilgpt2 | 0.13 | 12, 0.216 | 11, 0.225 | 15, 0.254 (4 times) |
| SmolLM2 | 0.19 | 73, 0.125 | 79, 0.137; with padding's gone too, 84, 0.152 | 78, 0.158 |

So the rule protects the Pythias, and only harms the other two. Their matrices are four and six times as large, so a step of one length changes them that much less. phi-1_5's are 0.031.

| option | verdict |
|---|---|
| Delete the rule | On real nodes with rounds, pythia-14m got every answer either way, and its prose ended at -0.38 where the rule left -0.05. Nothing held a pupil's own prose yet. |
| Divide each sum by the job's mean tokens † | The best prose on SmolLM2 (0.196), with 78% of the answers. On pythia-14m, -0.24 and 57%. |
| **Wrong guess:** scale the whole rate by the weights' size. It was built. | With chats it looked right: † 92% and 0.162 at five times. On 140,000 tokens of prose alone, SmolLM2 gained 0.290, 0.290 and **0.231** at 1, 2.3 and 4.7 times the rate. distilgpt2 gained 0.386 and 0.422 at 1 and 3.3, and pythia-70m 0.207 and 0.168 at 1 and 2.3. |
| Scale LoRA's A instead † | 78% and 0.166 at six times. Offices draw A from the seed, so it would be a new format. |
| **Shorten a step on few tokens by that much less** | Chosen. `train.weight_scale` is the weights' size over 0.04, and no step passes the rate. Full batches of prose, the lag's bound, the Pythias and phi-1_5 are as they were. |

| `splitlap run` with rounds and the frozen layer, asked in stock `transformers` | every office's answers | prose's gain | micro-batches | seconds, on busy cores |
|---|---|---|---|---|
| SmolLM2, `weight_scale = 1` | 100%, after rounds | 0.098 | 1,146 | 2,256 |
| Derived | 100%, with no round | 0.108 | 475 | 357 |
| Derived, on new facts: `--seed 3 --offices 7 --facts 4 --notes 12` | 100%, after rounds | 0.108 | 820 | 1,156 |

With a lag of 2 forced on this short job, one pass in one process gave 42% of the answers and 0.029, and 3% and 0.024 without the scale. Such a job depends on its rounds.

The line at 0.04 lies between the two groups of models, and nothing in between was tried. Nor was any model above 135M.

One pass still leaves answers wrong wherever they share their steps with prose: with five times the notes, the Pythias gave 12 to 32% under every rule here. [Rounds](rounds.md) are for that.
