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

## The clock

The first version (`0193f37`) started each mode in a child interpreter and kept its own record of
start times. A run already forks its nodes from a new interpreter and records its starts, so both
were removed. The model is fetched and checked before either mode starts. Otherwise sync, which goes
first, would alone pay for the download and for compiling the kernels.

## When async is short of the quality

Both exports must be at equal tokens, so a copy of the async run resumes. The second start-up is
counted, although an unbroken run would not have paid it: subtracting it would mean reporting a time
that nobody observed. It cost 6 s on the built-in model, which is large beside a demo and small
beside a job of minutes. The copy runs to twice the tokens without a look at its loss, because
scoring at the same time would take its cores. Scoring stops at the first checkpoint that is good enough.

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
