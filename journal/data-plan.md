# The data plan

## The problem

Offices differ a hundredfold in data, and in kind of text. If each trains as fast as its link allows, the
small ones run dry early. The job then ends on the largest one's text, and the model forgets the rest.

The plan has one clock: the share of its work that the furthest-behind office has left, or of `max_tokens` or
`max_seconds` if that is less. A large office gets no credit that would put it more than a tenth of its work left, its window and two
micro-batches ahead of that clock (`Session.allowed_by_plan`). One with under half of the largest's work has that much less lead, and at least one micro-batch.

## What it keeps

`python -m benchmarks uneven --corpus CORPUS --out DIR --set local.server_cores=3`: pythia-14m, 16 offices, skew 1.2,
one epoch of 0.5M tokens. Two offices hold prose (52%), four code (26%) and ten German (21%). Each run had an
8-core AMD EPYC virtual machine to itself, so servers had 3 cores and not the scenario's 8. Links went through the packet shaper
unless marked.

Pooled training gains 0.276 nats. Figures are shares of that, by kind of text as a mean of three seeds. At fd0a0e5:

| mode | seeds 1, 2, 3 | mean | prose | code | German | seconds |
|---|---|---|---|---|---|---|
| async | 96.1, 94.6, 96.5 | **95.7%** | 103 | 101 | 90 | 99, 171, 178 |
| lockstep; seed 3 with no shaper | 96.7, 96.6, 98.7 | **97.3%** | 103 | 102 | 93 | 494, 793 |

Both modes meet the targets of 95% overall and 80% for each kind, async narrowly: its second seed is under 95%. The worst kind in any
of these runs kept 88%. Every run passed its audit, and none dropped a micro-batch as stale.

## The options

These runs are from before the servers' queues were limited and ordered (`backlog.md`), which left the shares as they were. The other leads were edits of one line.

| mode | an office may lead by | seeds 1, 2, 3 | mean | prose | code | German | seconds |
|---|---|---|---|---|---|---|---|
| async | anything (no plan) | 56.9, 42.4, 49.9 | 49.7% | 108 | -3 | 30 | 103, 175, 179 |
| async | **its window + 2** | 95.3, 94.9, 97.1 | **95.8%** | 105 | 101 | 89 | 106, 168, 167 |
| async | 2 | 98.8, 98.6, 100.0 | 99.2% | 103 | 105 | 96 | 285, 539, 589 |
| lockstep, no shaper | anything | 61.2, 56.2, 54.9 | 57.4% | 113 | 22 | 34 | |
| lockstep, no shaper | its window + 2 | 96.9, 95.5, 98.5 | 97.0% | 103 | 101 | 92 | |
| lockstep | **its window + 2** | 97.0, 96.3 | **96.7%** | 103 | 105 | 91 | 780, 1,218 |

Lockstep's third seed was stopped at 25 minutes. The plan about doubles the gain and costs no time, since the largest office sets the end either way.

We suspected the codec for the German that is still lost. A bf16 wire gave back only 0.6 points in each mode.
The cause is the lead: the smallest office has about 48 micro-batches, so eight let it finish a sixth early. A lead
of 2 recovers nearly all, but it also caps the largest office's window and triples the time.

## A lead in proportion

With one lead for all, the `crowd` scenario's 100 offices filled their windows as soon as they had the block. Merges that should have had 44 micro-batches had 271 and 423: a
fifth of the job in two steps. We had blamed the learning rule for this, and found it only by listing the merges' sizes. The plan now carries the largest office's work.

| pythia-14m, seed 1 | window | gain | versions from a pass to its merge | stale drops | seconds |
|---|---|---|---|---|---|
| One lead for all | 10 | 0.296 | 11.8 | 177 | 64 |
| **In proportion** | 10 | 0.303 | 4.8 | 0 | 85 |
| One lead for all | 6 | 0.297 | 8.3 | 18 | 70 |
| **In proportion** | 6 | 0.305 | 3.9 | 0 | 85 |
| Servers frozen, one lead for all | 3 | 0.198 | 5.5 | 2 | 138 |
| **In proportion** | 3 | 0.209 | 3.1 | 0 | 109 |

Pooled training gains 0.307, or 0.239 with frozen servers. The runs had different machines and company, so the seconds are rough.

## Large offices under a token limit

`links` stops after a third of the data, so no office nears its end and the plan holds nobody back. At first every office
kept six trips in flight. The target is that each gets half of the lesser of its data share and what its link allows.
The largest holds 20% of the data, and got about a sixteenth whenever waiting for processors outweighed the round trip.

| worst office, on 8 cores | in order of arrival | furthest behind first |
|---|---|---|
| as `links`, 3 cores a server; the offices share 2 | 32, 31, 31% | 33% (seed 2) |
| 1 core a server, seed 2 | 31% | 41% |
| 32 tokens a micro-batch, 2 cores a server | 38, 59, 65% | 44, 59, 60% |
| round trips four times as long, seeds 1 and 2 | 52, 54% | |

All but the first cell are shortened runs, each on a different machine. "Furthest behind first" ordered both forward passes and seats by the plan, until a gradient's age
reached 0.7 K. Ordering only the forward passes gave 34% in the second row. Order helps only where the server's queue
is long, and it met the target in no case that had missed, so it was not kept. `backlog.md` has the rule that replaced both.
