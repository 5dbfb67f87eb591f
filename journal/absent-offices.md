# Late and absent offices

## The problem

Five offices of prose, and a sixth with a tenth of the text (code) that came when they were done: the release's export kept none of its gain on prose.
In the lab a reserve of half the absent office's work mended that. Smaller reserves, scaling the step alone, a stale mean gradient, an anchor, and blending or averaging weights all lost.
But it holds half of the job for one small office that never comes, and at 400 offices one always does.

## The cap

Two caps were built. Both count an office that has never come as average. The test is `late`'s `asleep` on pythia-14m: one small office in a hundred stays away.

| cap on the reserve | held for 1 in 100 | result |
|---|---|---|
| Eight times the awaited share (b8ea92c) | 8% | 99.5, 99.9 and 97.9% of the gain, but quality came 2.78x and 2.52x later than with everyone there, and once never. |
| Half the square of the share, in sixteenths (160c565) | 1.3% | Chosen. [Benchmarks](../docs/benchmarks.md) has its runs. |

My wrong guess was that 8% of the text would hardly be missed. The likely cause is that those tokens are the ones at the lowest rate, which settle the model. It
reached its quality only when the grace ran out. Both caps give the whole half at 16 offices, where the lab's smaller reserves lost.

Neither can tell a large office that has never come from a small one. Among 100 offices such a one is mixed with only 1.3% of the others' text.

That case was run by the deployment route: pythia-14m, 100 offices and 2.2M tokens, names kept, with one faulty office. The second largest, with 6% of the text, first connected when the others
were down to their reserve of 1%. In stock `transformers` the base scored 3.9981, the export 3.7598, and pooled training on the honest offices' text 3.7454: 94.3% of its gain. `crowd` keeps 94.1% with everyone
on time. All the text was of one kind, so this does not show what such an office would do with another.

It was run again with the final rule, on two 8-core machines: two servers and 30 small offices on one, and 70 offices on the other, behind 180 ms and 0.5% loss, each capped at 20 to 50 Mbit/s. The job file named only the model.
The fifth largest office sent a fixed direction from its first trip, and was paused and told why. The second largest started when the others were down to their reserve. The job saved 1,792,455 tokens in three minutes, which is all that
the honest offices had. On 75 other opinions the export gained 0.280, and pooled training on that text 0.292: 95.7%. Its logs were not audited.

## Three seeds of the final rule

pythia-14m, with the share of the gain with all present.

| | seeds 1, 2, 3 |
|---|---|
| A late tenth | 99.0, 99.6, 98.9% |
| A late third | 96.7, 96.2, 97.7%: the mean misses 97% by a tenth of a point |
| The largest off two thirds of the time | 99.5, 99.8, 99.7% |
| Two groups | 94.4, 94.1, 94.0% |
| `asleep`: seconds to quality, and those with all present | 126 and 102; 130 and 103; 125 and 122 |
| the same from the start of training | 90 and 84; 93 and 85; 90 and 94 |

The late third first kept 92.6%, for a reason that had nothing to do with the reserve: the job was sized without that office, and got half the rank (see `recipe.md`). What it still loses is
nearly all prose, which is half of the last steps' text and two thirds of the job's. A reserve above a half was not tried.

In `asleep` training is at most 9% longer. The rest is the start, which waits `gather_seconds` for the office that never comes: 10 in that scenario, and 60 by default, which a job of two minutes would feel.
Seed 3's run with all present started 10 s slower than the others, beside another job. Three earlier pairs on crowded cores gave 0.86x, 0.76x and 1.14x, which says more about the crowding.

## Where it lives

The first idea was a floor under the data plan's clock. That fails for an office that has come back, whose place is counted from when it rejoined, and the clock
cannot rise again once it has reached 0. So the reserve is a count of micro-batches in each session. An office that is down to it counts as having no work, so the tier goes idle and saves at once.
When the reserve falls, it takes a new place at the clock.

## Clocks

- Absence was saved only with checkpoints, and an idle tier makes none, so each restart renewed the grace. A time of day would have been simpler, but one server whose clock is months ahead would then
  end every grace. The counters stay, and an idle tier commits them at doubling intervals, up to a tenth of the grace.
- Coming back no longer renews the grace. Saving a step does.
- `max_seconds` first counted only while an office with work left was there. A test showed a job of 60 s waiting days for an absent office after the others had finished. It now counts while any office is connected.

## The loss curve

The pooled loss of whoever was online rose from 3.21 to 3.29 when two offices left. Each office now has a ratio to the curve, from when it last scored, and a point is the offices' loss over their ratios.
Thinning by halves had kept none of the first 17,756 of 20,000 points; it now drops the point that leaves the smallest gap.

On phi-1_5 an evaluation costs about 35 s of a server. Cheaper ones, of a few offices' first 256 labelled tokens, [gave wrong answers](bugs/sample-speaks-for-the-job.md), and are gone.
Held-out tensors go at 8 bits. On 1,024 tokens that moved the loss by 0.0004 and 0.001 (pythia-14m, cuts of 1 and 3), 0.00003 (pythia-160m) and 0.005 (SmolLM2-135M, a cut of 15).

Giving up on a slow office's score first starved that office for good, since nothing looked at its credit again. The simulator's referee found it with the first test that was written for it.
