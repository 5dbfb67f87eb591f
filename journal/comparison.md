# Timing the two modes fairly

Time to quality needs a held-out loss at every checkpoint, and one clock for both modes.

## Where the losses come from

The offices evaluate during a run, but seldom, since it takes link time from training. In a
70-second lockstep run they scored the base model and the last checkpoint and nothing between, so
their curve cannot show when a loss was first reached. Evaluating every checkpoint that way would
also weigh more on the faster mode. So `compare` keeps every checkpoint and scores it afterwards.
The price is disk, and a wait after the runs.

Seconds to score 4,096 tokens on 2 threads of a busy AMD EPYC, two tries each:

| tokens a forward pass | built-in model (3 layers, width 64) | pythia-14m |
|---|---|---|
| one micro-batch (64, 128) | 0.26, 0.25 | 2.05 to 2.44 (four tries) |
| 512 | 0.08, 0.08 | 1.87, 1.67 |

The losses agreed to seven digits. Passes are now 512 tokens.

## Scoring less

The 61 losses of a `links` comparison took over five minutes on 10 busy cores. Each was 32,768 tokens of
pythia-14m, 12 core-seconds. Only a third of that is the head's product, so the rest was tried first.
Milliseconds for the head of 512 tokens, on one core, best of four:

| way | ms |
|---|---|
| The product alone | 51 |
| With `logsumexp` (before) | 109 |
| With `log_softmax` | 166 |
| With `exp2` in place (chosen) | 80 |

That, and leaving out one row of logits that nothing used, gave about 9 core-seconds.

Threads seemed to scale: 3.1 s on one core, and 1.0 s on four. On another machine eight were no faster
than one, because they queued for the interpreter. Seconds for 4,096 tokens on its 8 cores, two tries:

| threads | rows of the head a piece | seconds | context switches |
|---|---|---|---|
| 1, on one core | 512 | 0.91, 0.73 | 29 |
| 8 | 512 | 0.71, 0.74 | 52,000 |
| 8 | 2,048 | 0.35, 0.33 | 17,000 |
| 4 of two cores each (chosen) | 2,048 | 0.26, 0.24 | 9,000 |

So a narrow model is scored on at most 8 cores. Processes would use more, and were not built.

Most of the work answered a question that nobody asks: a checkpoint matters only for its side of the
target. Bisection would not do, since the curves are not monotonic: one lockstep run went 3.9415, 3.9453,
3.9367. Instead a checkpoint reads 32 sequences at a time, and is compared with sync's last on the same
ones, until the side is clear. With every sequence's loss recorded for three `links` comparisons,
the rule was replayed on 300 orders of the text:

| stop at | of the full work | first good checkpoint wrong, of 1,800 curves |
|---|---|---|
| 3 standard errors | 36% | 7 |
| 4 (chosen) | 42% | 0 |

The price is a rougher plot far from the target: the median point is off by 0.003 nats, and one in
twenty by over 0.016, on curves that fall by 0.28.

## The clock

The first version (`0193f37`) started each mode in a child interpreter and kept its own record of
start times. A run already forks its nodes from a new interpreter and records its starts, so both
were removed. The model is fetched and checked before either mode starts. Otherwise sync, which goes
first, would alone pay for the download and for compiling the kernels.

## When async is short of the quality

Both exports must be at equal tokens, so that run has to end there. At first a copy of it resumed
(`fec9534`), and its second start-up counted. That once made the demo print 2.38x beside a throughput of 8.4x.

| option | against it |
|---|---|
| Subtract the second start-up | Reports a time that nobody observed. |
| Always run to twice the tokens, and export the middle | Async's summary, data order and schedule would no longer be those of the user's job. |
| Run again from the start, to twice the tokens (chosen) | The command takes one more async run. |

The second run's checkpoints count only beyond equal tokens, or async would get two tries at them and
sync one. It runs without a look at its loss, because scoring would take its cores.

## The demo

Two runs on 2 cores of a machine that was busy with other work, with the stream shaper:

| time to quality, sync | async | speed-up | throughput | gain kept |
|---|---|---|---|---|
| 60.2 s | 15.6 s | 3.85x | 9.5x | 99.8% |
| 70.3 s | 11.9 s | 5.88x | 12.0x | 100.3% |

The second took 118 s in all. About half of async's time is start-up, so the speed-up moves with
the machine's load. Throughput is above the window of 6 because lockstep waits for the farthest
office in every version (254 ms, against 84 to 98 ms for the other three), while async lets the near
ones do more.

## Fairness when the job is derived

Left alone, each mode would derive its own cut, rank and merges from timings that differ a little between runs, and the ratio would
mix those with overlap. The scorer also built its model from the job as written, with one layer and rank 16.

| who chooses | against it |
|---|---|
| Each mode, for itself | Two different models are compared. |
| Async | It must then run first, but a limit in seconds is sync's. And lockstep would run on a cut made for its rival. |
| A timing before both | A third measurement, unlike either run's. |
| Sync, for both (chosen) | Async may be slower than `run` would make it. The error favours the baseline. |

These were weighed on paper. Batch, window, rate and bits stay each mode's own. A cut for each office carries that office's window, so it is not passed on.

The same reading found that a resume which changed the mode kept the derived window. Lockstep then ran pipelined, or overlap with one trip in flight.

The demo with these defaults, on four shared cores: 5.08x to quality, 13.5x the throughput and 99.7% of the gain, in 125 s.

## Ranges and sweeps

The same `compare` gave 4.1x and then 2.8x, so a study repeats it over seeds. Seeds are the outer loop, so that a slow hour does not fall on one value.
The values of a key share each seed's sync run, which is most of the time. A seed that never reaches the quality blanks the median:
leaving it out would show only the runs that went well.

## Folders of release 0.2.0

The same `compare` command, on a folder that the release's own code had finished, exited 2 and said to remove `sync`. The release recorded
512 tokens and 4,096 MiB for two keys that are now left unset. Two places compared a recorded job with today's, and each allowed for only one
of the keys. The second would have deleted `async-extended`. Both now use one function, and that folder's gains come out again to within 2e-6 nats.
