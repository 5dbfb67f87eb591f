# The figures before the fixes

`docs/benchmarks.md` had these from commit 74d567d or shortly before, and their runs are in [main-job.md](main-job.md) and the pages that they link.
They are single runs unless seeds are given, and those in bold missed their target. [landing.md](landing.md#the-figures-taken-again) has those that were taken again.

Older still is `wide` on release 0.1, on separate machines with 400 offices and 16 servers, one run each: an epoch took 249 s against lockstep's 567, which is 2.3x.
The largest office's uplink was 91% full, and a quarter of the epoch was start-up and the last scoring.

## What is learnt

pythia-14m, and means of three seeds unless a row says otherwise. *Pooled* is unsplit training on all the text with the same recipe. Seeds differ by up to three points.

| | overlapped | lockstep | target |
|---|---|---|---|
| `crowd` (three of six layers at the offices), of the pooled gain: 16 offices | 95.9% | **94.7%** | 95% |
| 100 offices | 97.6% | | 95% |
| 400 offices | 94.3% | | 91% |
| 100 offices, with the servers' layers frozen | **88.2%** | | 90% |
| 100 offices, on a model with random weights | 95.7% | | 90% |
| `uneven` (prose, code and German; skew 1.2), of the pooled gain; no kind under 93% | 97.9% | 97.9% | 95% |
| `late`, of the gain with all present: an office with a tenth of the text comes late | 99.2% | | 97% |
| with a third | **96.9%** | | 97% |
| the largest is off two thirds of the time. In these three no kind of text lost over 0.014 nats | 99.7% | | 97% |
| two groups are never awake together | 94.2% | | 90% |
| time to quality with a tenth of 100 offices asleep and one that never comes. Two of the seeds took 1.25x, mostly for the wait at the start | 1.17x | | at most 1.2x |
| `faulty`, of the gain with that office absent, over its kinds: 32 offices | 99.2 to 102.6% | | 97% |
| 400 offices, one seed | 99.0 to 103.8% | | 97% |
| `delay` (SmolLM2-135M, K = 16, median ages of 11 to 13), of lockstep's gain | 99.8% | | 98% |
| `deadline`: gain on the largest office's German, cut to 11 to 24% of it, over that when all are paced by it. Code and prose gain 2.6x and 2.9x | 1.12x | | 1x |
| By `init`, `server` and `client` on two machines, of the pooled gain: 100 offices and 1.8M tokens, a large one late and one faulty; one job | 95.7% | | |

`crowd` uses the stream shaper, and `late` and `faulty` none. Links do not change what lockstep learns, so some of its runs had none.

In `faulty`, one office sends one of the seven kinds of nonsense in [local runs](../docs/local-runs.md), with an even share of the text or a fifth of it. It was always named. No honest office was named,
with `uneven`'s text or with one-word answers.

**A deep cut can lose far more on a model that has barely been pretrained.** One of width 512, with three of its four layers at 400 offices, kept **70-76%** of the pooled gain, in three jobs under faults
that also had a tenth of their text withdrawn. Widened to 2,048, with up to five of six layers at 32 offices, it kept **62%** in one such job. In one process at rank 64 the narrower keeps 85%, where pythia-70m keeps 96% and SmolLM2-135M 99% with half of their layers there
([journal](shared-block-rule.md#the-step-at-a-high-rank)). So the default is one layer.

## Guards

pythia-14m, 16 offices and two servers on one machine. Servers have 3 cores of 8.

| | measured | target |
|---|---|---|
| `links`, three seeds: time to quality over lockstep (122 s against 1,115) | 9.2x | 5x |
| gain kept at equal tokens | 99.6% | 98% |
| stale drops | 0.2 to 0.5% | under 1% |

The three lockstep runs of `links` shared a machine, which flatters the lead. Against lockstep's quickest run, of 626 s, it is 5.1x.

The rest use the built-in model of width 128, with 400 offices and 16 one-core servers on seven machines, under the stream shaper.

| | measured | target |
|---|---|---|
| updates resume after a server's kill | 1.5 s | 10 s |
| after the leader's, with 2 MiB tensors and 4 servers: before the first save, and after | 3.2 s, 3.8 s | 10 s |
| `soak` for an hour with 2 MiB tensors and 12 rollbacks (32 offices and 3 servers on three cores): a server's peak | 639 MiB | 850 MiB |
| its growth after minute 20, which was one step; and the same on one core | **3.5%**; **4.1%** | 3% |

The [journal](scale.md#the-guards-of-02) has every run.

## `waits`: everything besides training

Seconds on 8 cores of a shared machine, with pythia-14m unless a row says otherwise. The [journal](waits.md) has an earlier version's figures for 400 offices and a gigabyte of text.

| | usual size | ten times it |
|---|---|---|
| `plan` for 16 and 160 offices | 47 | 135 |
| `preview` of 2 and 20 MB, names kept | 6 | 21 |
| `check` of the same | 7 | 14 |
| `preview` and `check` of 40 kB, with pseudonyms | 21, 19 | |
| `run` until training begins at 16 offices, new and resumed | 17, 8 | |
| `export` of pythia-14m and SmolLM2-135M, as an adapter | 5 | 7 |
| merged | 7 | 9 |
