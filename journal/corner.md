# `corner` against the release

## The problem

`corner` had been timed only with random weights, so nobody knew whether lanes and lags learn as much in the same time.
And on a Zen 3, with only AVX2, 81419f9 made about 0.1 trips a second, where the release had made 0.39 on another machine.

## Method

`splitlap run` on `benchmarks/jobs/corner.toml`, with one server of 8 cores and six offices on 5 more, of a busy AMD EPYC virtual machine. "Now" is 2eb058a, and the release is 85adabe.
The text is court opinions, less every twentieth. The export's gain is on the same 16 rows of 512 tokens from those, in stock transformers and peft in bf16, where the base scores 3.266.
The job's own gain is the fall in the held-out loss that it reports, on six rows. The pace is that of `benchmarks/slices.py`. Tokens include the trips that ended after the limit.

To hold a run to AVX2 we set `ATEN_CPU_CAPABILITY`, `ONEDNN_MAX_CPU_ISA` and `MKL_ENABLE_INSTRUCTIONS`, and made torch's tests for bf16 and VNNI say no in every process.

Each row is **one run**, and each passed its audit. A scorer used three of the offices' cores for part of every run but the first: mostly during start-up, but also while the two rows with a `max_lag` of 1 trained.

| job | code | rate | batch | `max_lag` | trips/s | tokens | export's gain | job's own gain |
|---|---|---|---|---|---|---|---|---|
| Defaults, 120 s | Release | 2.7e-3 | 7 | | 0.99 | 64,512 | 0.218 | 0.307 |
| | Now | 2.6e-3 | 6 | 0 | 1.09 | 73,699 | 0.231 | 0.325 |
| A set rate, and `steady_boost` 1 | Now | 1.2e-3 | 6 | 2 | 1.08 | 72,675 | 0.188 | 0.261 |
| Batch 2, AVX2, 90 s | Release | 2.1e-3 | 2 | | 0.267 | 15,360 | 0.150 | 0.208 |
| | Now | 2.0e-3 | 2 | 1, derived | 0.265 | 17,379 | **0.124** | 0.178 |
| Batch 2, 45 s | Now | 2.6e-3 | 2 | 0, derived | 0.70 | 22,499 | 0.171 | 0.236 |
| | Now | 2.9e-3 | 2 | 1, set | 0.68 | 21,987 | 0.094 | 0.136 |

## What it shows

- **At defaults it learns as much.** The pace is 10% higher and the gain 6%, which single runs cannot tell from noise.
- **The slowdown under AVX2 did not appear.** Both slices had 23 trips. The first scoring ended 11 s after the first trip came in, and the release's 15 s.
  But the whole command took 232 s against 202: the first update came at 85 s against 72, and four more trips had to end after the limit.
- **A derived lag of 1 learnt 18% less than the release, from 13% more tokens.** The last two rows point to the lag as the cause. They also differ in the derived rate and window (4 and 3), and that lag is above what the recipe allows.
  [version-waits.md](version-waits.md) means short jobs to stay exact, but the rule looks only at the rate, and this job of 16 versions got one low enough for a lag.
- **On one server a lag bought no speed** in any of the three comparisons. The row with a lag of 2 does not separate the cost of its lag from that of its rate.

So no lag is now derived for one server, and at most one for every 64 versions. That is a judgement: a lag of 2 [cost 5% over 128 versions](long-jobs.md#ages), which a large tier repays. These jobs were not run again.
A job that starts on one server stays exact when more are added, until `train.max_lag` is set.

## Wrong guesses, and what was not run

- We expected a low `learning_rate` alone to give a lag of 2. By the recipe's arithmetic, 1.2e-3 gets a `steady_boost` of 2 here, and so a lag of 1.
- We expected a batch of 2 always to get a lag. The derived rate moved between 2.0e-3 and 2.9e-3, across the rule's threshold, and differed even between the two jobs of 45 s.
- Not run: a real Zen 3, 81419f9 itself, 24 offices, two servers, and the release at a batch of 2 with AVX-512. So this does not show that e93fc32 cured the Zen 3's slowness.

## Repeats with real weights

Single runs could not tell a gain from noise, so the release and d87dd111 ("Now") took turns on the same 8 cores, with AVX-512 and bf16:

    python -m benchmarks corner --corpus opinions.jsonl.gz --out DIR --seed N \
        --set local.servers=1 --set local.server_cores=5 --set local.clients=4

The release ran under the benchmarks of 061cd83. Each job trained for 120 s at a batch of 2, and Now derived a lag of 0. All eight passed their audits.
The scenario's own scoring in fp32 was too slow, so each export was scored between runs on the same 24 held-out rows of 512 tokens, in stock transformers and peft in bf16. The base scores 3.250.
The rows are in the order of running.

| seed | code | rate | trips/s | lanes busy | tokens | export's gain | job's own gain | first update, s | whole command, s | server, MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Release | 2.2e-3 | 0.493 | 85% | 33,280 | 0.202 | 0.271 | 88 | not kept | 5,929 |
| 1 | Now | 1.7e-3 | 0.626 | 77% | 44,013 | 0.215 | 0.303 | 67 | 218 | 4,860 |
| 2 | Release | 1.9e-3 | 0.452 | 91% | 29,696 | 0.189 | 0.248 | 76 | 220 | 6,027 |
| 2 | Now | 1.6e-3 | 0.268 | 65% | 20,992 | 0.152 | 0.208 | 91 | 280 | 4,778 |
| 3 | Release | 2.2e-3 | 0.257 | 93% | 18,432 | 0.160 | 0.205 | 135 | 281 | 5,979 |
| 3 | Now | 1.9e-3 | 0.434 | 72% | 31,744 | 0.202 | 0.266 | 83 | 247 | 4,883 |
| 4 | Release | 1.9e-3 | 0.429 | 91% | 28,672 | 0.202 | 0.245 | 84 | 228 | 6,006 |
| 4 | Now | 1.6e-3 | 0.421 | 80% | 31,744 | 0.192 | 0.247 | 80 | 242 | 4,706 |

Three other busy processes shared the offices' cores throughout the first row, which is why there is a fourth pair. Its benchmark was stopped after the job had ended, and its audit was repeated by hand.
In the other rows, a sample every 10 s found no other program running on these cores. But the machine's other 24 were crowded, with a 15-minute load average of 97 near the end.

- **On one small server, neither a higher pace nor more learning shows.** The median pace is 0.43 against the release's 0.44, and the median gain 0.197 against 0.195.
- **Each version's pace varied about twofold**, so the 10% of the single runs above is neither confirmed nor refuted. The two slowest runs came one after the other, which points to the machine, but that was not tested.
- **Now trained on 17% more tokens in all, for the same gain.** Tokens include trips that ended after the limit. Its derived rate was lower in every pair; we did not test whether that is the cause.
- **A server needs 20% less memory.**

## Two servers on a quiet machine, with random weights

The whole scenario (two servers of 8 cores, 24 offices, a batch of 4) ran with `--set model.name=random` on an AMD EPYC virtual machine of 32 cores that ran nothing else, and could not get the real weights.
The release (as 061cd83) and d87dd111 took turns, all at seed 1. All six passed their audits. The pace is the plain one, which both print.

| turn | code | trips/s | slice, s | trips saved | lanes busy | mean age | highest age | first update, s | whole command, s | server, MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Release | 0.396 | 81 | 52 | 91% | 0.00 | 0 | 100 | 276 | 9,387 |
| 1 | Now | 0.701 | 108 | 100 | 85% | 1.04 | 3 | 74 | 251 | 5,127 |
| 2 | Release | 0.420 | 95 | 55 | 79% | 0.05 | 1 | 85 | 269 | 9,462 |
| 2 | Now | 0.764 | 123 | 113 | 97% | 1.77 | 2 | 79 | 249 | 6,024 |
| 3 | Release | 0.406 | 89 | 56 | 65% | 0.00 | 0 | 90 | 276 | 10,032 |
| 3 | Now | 0.822 | 119 | 121 | 99% | 1.96 | 6 | 83 | 250 | 6,086 |

- **The median pace is 1.88 times the release's**, 0.764 against 0.406, and the ranges are far apart. A server needs 36% less memory.
- **This is pace, not learning.** Now's gradients were one to two versions old on average, and the release's were fresh. Random weights cannot show what that costs, and a lag cost much in the short jobs above.
  These jobs had only 25 to 30 versions, so we had expected no lag. Their derived settings were not kept.
- Not run: two servers with real weights. Not recorded: whether this processor has AVX-512.

## Why those jobs had a lag

Servers are timed only when the cut is open. Untimed ones are taken to keep up with the offices, so a job with `max_seconds` expected far more versions than it made.
Two jobs with real weights then ran side by side, each with two servers of 5 cores, 8 offices and a batch of 4. Each is one audited run of 31 versions, with the job's own held-out loss.

| `max_lag` | trips/s | lanes busy | job's own gain |
|---|---|---|---|
| 1, derived | 0.898 | 85% | 0.224 |
| 0 | 0.877 | 70% | 0.257 |

The lag bought 2% of the pace, and cost 13% of the gain. So for the lag alone, an untimed version now counts as 10 s.
Timing the servers of every job with a limit would be more exact, but would also change its batch, rate and window, which have not been scored that way. The alternating runs above were not repeated.
