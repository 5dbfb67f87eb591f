# Four hundred offices on sixteen servers

The newest runs are in [the last section](#the-guards-of-02).

## The figures of release 0.1

At 4b3b054, with `python -m benchmarks.apart`, on 16 machines for servers and six for offices, as under [Set-up](#set-up). Their hosts were busy: the release's own capacity
had been 400,000 on them that morning. So compare only within this section. Every audit was clean, and no step was dropped as stale.

| `fleet`, 90 s | tokens/s | capacity just after | share | target |
|---|---|---|---|---|
| 400 offices | 216,900; 230,100; 213,100 | 297,800; 326,200; 315,000 | 73%, 71%, 68% | 85%: **missed** |
| The release (be18ce3), in turn with those | 205,800; 218,700; 204,700 | 320,700; 301,300; 315,900 | 64%, 73%, 65% | |
| 1,000 offices, one run | 192,600 | 286,100 | 67% | 85%: **missed** |
| One server, one run | 8,570 | 13,700, just before | 62% | 16 give 25x: met |
| Pipelined sync, one run | 41,500 | | | async is 5.2x: met |

Each run made 4 to 5% more than the release's after it. The shares overlap, since capacity swings by as much from minute to minute. Capacity is 1.5 times that of stock `transformers`.
The 25x flatters: that server's core had 77% of the mean capacity, and it carries all 400 offices' connections. An office's three passes took 5.7 ms at the median, against 7.0.

**The ceiling is about 75%.** `perf` on every server's core, in three runs of 27 s shortly before that commit:

| share of the core | |
|---|---|
| The loop: messages, TLS, rules and log (12 to 15% on the leader) | 9% |
| The step and the registry | 3% |
| The machines' network tunnels | 2% |
| The codec | 2% |
| Idle | 1 to 2% |

That leaves 82% for passes, so 85% is out of reach even if they cost no more than capacity's. They hold 5 to 7 micro-batches, which costs about 6% more than 16, and filling and draining take 2 to 3% of the run.
Larger passes turn their gain into idle time ([pass-size.md](pass-size.md)). Quicker passes raise capacity too ([native-layers.md](native-layers.md)).

## Earlier figures

`python -m benchmarks.apart` runs a scenario on separate machines, so these can be repeated. The machines and links are as under
[Set-up](#set-up), with six for offices, which were at most 56% busy. They are a new set, on which the release itself is twice as quick as
it was on the old ones. So compare only within this section. Every audit was clean, and no step was dropped as stale.

| `fleet`, 90 s, at c2a5b1c | tokens/s | capacity just after | share | target |
|---|---|---|---|---|
| 400 offices | 292,800; 284,800; 288,100 | 386,400; 398,200; 401,000 | 76%, 72%, 72% | 85%: **missed** |
| The release (eeb21a4), in turn with those | 287,000; 281,300; 284,300 | 400,000, timed once | 70-72% | |
| 1,000 offices, one run | 279,000 | 387,800 | 72% | 85%: **missed** |
| One server, one run | 17,400 | 29,300 | 59% | 16 give 16.6x: met |
| Pipelined sync, one run | 45,200 | | | async is 6.4x: met |

That is 1.5% over the release, which is within the noise. Capacity is 1.5 times that of stock `transformers`. An hour and a half earlier the same machines were a tenth
quicker: 314,200 of 432,100 at 8bf4007. The 16.6x flatters, since one server carries all 400 offices' connections and contributions. We did not
profile that run. Servers spend 92% of their time inside passes, counting the loop's interruptions, and a trip takes 6.0-6.5 ms there against capacity's 5.2.

| `slow-shard`, 120 s | 128 tokens | 2 MiB tensors | target |
|---|---|---|---|
| Of the clean throughput, in three pairs up to b3899f3 | 87%, 89%, **83%** | 92%, 89%, 90% | 85% |
| The same, with the leader chosen as the slow server, at 1a67355 | 83%, 84% | not run | **missed** |
| Clean and slowed tokens/s, at b3899f3 | 177,100; 147,200 | 333,300; 298,800 | |
| Refused | 148,547 | 5,732 | above 0: met |
| Most held, of the budget | 99.98% | 95.8% | met |
| Worst growth of RSS, last third | 1.0% | 6.3% | met |
| Least saved by an office, of the median | 94% | 83% | |

In the run with 83%, the slow server happened to be the leader. See [slow-server.md](slow-server.md).

| `churn`, 6 minutes, one run each at b3899f3 | clean | churn | target |
|---|---|---|---|
| Tokens/s | 308,500 | 282,500: 92% | 80%: met |
| Updates resume after a server's kill, the worse of two | | 1.1 s | 10 s: met |
| A step, from first accepted to applied at its office: median | 0.87 s | 0.91 s | |
| The slowest 1% of steps take over | 1.35 s | 13.8 s | |

The slowest steps are those that a rollback undid: both kills fell just before a commit. From its last acceptance to the server's applying it,
99% of steps took under 1.2 s. This runner cannot cut a server off, so the leader's pause and cut were not retaken.

The rest of this page is the work that led to the release, on the old machines.

## Set-up

`benchmarks/jobs/{fleet,slow-shard,churn}.toml` on two sets of separate virtual machines (AMD EPYC, AVX-512):

- 16 machines of 2 cores, each with one `splitlap server` pinned to one core;
- 5 or 6 machines of 8 cores, which forked the `splitlap client` commands and were 10-65% busy;
- one etcd member on another machine, over mutual TLS.

Each office's link went through the **stream shaper** on its own machine: 20-50 Mbit/s, 80-300 ms and
0-1% loss, which that shaper only imitates. Links between servers were the machines' own tunnels,
about 2 ms, and not shaped. A script outside the repository started the nodes and the faults.

Throughput is saved tokens over the time from the first update to the last. *Steady* runs from the
first commit to the last but one. Capacity is the loop of `benchmarks/capacity.py` on each server's
core, at the best of three pass sizes, summed, and timed just after each run with the offices quiet.

**These machines are noisy.** A core's speed changes by a factor of two within seconds, and the tier's
capacity was anywhere from 205,000 to 241,000 tokens a second. So the share of capacity varies more than the
throughput does.

## Results then

At fd0a0e5. The release (fec9534) and the first three new runs alternated on one set of machines.

| `fleet`, 90 s | tokens/s | of capacity | target |
|---|---|---|---|
| The release | 125,300; 142,900; 139,000 | 61%, 68%, 66% | |
| 400 offices | 157,500; 154,300; 160,200 | 68%, 73%, 68% | 85%: **missed** |
| The same, on the other set | 162,600 | 77% | |
| 1,000 offices, one run | 155,000 | 68% | 85%: **missed** |
| Pipelined sync, one run at 2465f97 | 41,100 | 18% | async is 3.8x: met |
| One server, one run at 2465f97 | 8,700 | 75% | 16 give 18.0x: met |

That is 16% more throughput than the release. The 18.0x flatters: that server's core had four fifths of the
mean capacity, and against an average core it would be about 15x. No run dropped a stale step. The release's
loop for capacity does not keep freed memory and the new one does, which may be why it measured 208,000 on average and not 226,000.

| `slow-shard`, 120 s, one run each | 128 tokens | 2 MiB tensors | target |
|---|---|---|---|
| Refused | 70,749 | 3,124 | above 0: met |
| Most held, of the budget | 99.97% | 98.2% | met |
| Worst growth of RSS, last third | 0.8% | 3.4% | met |
| Audit of the logs | clean | clean | met |
| Clean tokens/s, with the same budget | 117,500 | 157,800 | |
| With a slow server and the reconnection | 94,000 (80%) | 120,900 (77%) | 85%: **missed** |

Clean runs at 2465f97 made 118,200 and 187,000, against which the 77% would be 65%.
The release had 70% and 30%, but its slow server was stopped in turns of 20 ms and not 200, so those do not compare exactly.

| `churn`, 6 minutes, one run | | target |
|---|---|---|
| Tokens/s | 153,300: 94% of a clean 90 s on the same machines | 80%: met |
| Updates resume after a server's kill | 1.3 s and 1.2 s (each restarted at once) | 10 s: met |
| From a server's accepting a step to applying it: median, slowest 1% | 1.6 s, 2.8 s (clean: 1.6 s, 2.5 s) | |
| Worst growth of RSS, last third | 1.3% | |
| Audit of the logs | clean: 1.5 million events, 3 generations | |

That row of times leaves out the wait of a step that was rolled back and then went to another server.
The leader's faults are in [fault-check.md](fault-check.md).

### On one machine

`python -m benchmarks fleet` at 746184b, with the packet shaper, on 32 virtual cores. One run of each arm, all audits clean.

| | tokens/s | | target |
|---|---|---|---|
| Capacity | 176,100 | 1.43x stock `transformers` | met |
| 400 offices | 108,300 | 61% of capacity | 85%: **missed** |
| 1,000 offices | 79,100 | 45% | 85%: **missed** |
| One server | 8,500 | 16 give 12.7x | 13x: **missed** |
| Pipelined sync | 20,900 | async is 5.2x | met |

An office computes for about 10 ms a micro-batch, as long as a server does, since it always starts with a cold
cache. With its loop and the shaper, that should nearly fill the other 16 cores. These cores also slow each other,
and capacity is timed with half of them idle. Light programs of others ran beside these arms.
A first run with 1,000 offices was thrown away: another program left one server about 5% of its core, its loop fell
silent for 6 s, and the tier regrouped again and again without leaving it out.

## From 65% to 70%

The loop woke five times for each micro-batch, and its profile was flat: it is slow because each pass empties the cache.
So the aim was fewer wake-ups, not quicker code. On two servers with 50 offices, one run each:

| | the loop's time, over the passes' |
|---|---|
| The release | 17.6% |
| One write for a turn's messages, and heartbeats that travel with them (a161c53) | 15.7% |
| And the loop held during a backward pass (47c7855) | 9.7% |
| And during every pass | 8.8% |

**On sixteen servers that gained nothing.** All that it saved became idle time. A trace of every pass showed why:
a version's seats were given out at its start, by each server's recent pace. Then cores changed speed, and the
servers ended their backward passes after 177 ms (first), 299 ms (median) and 404 ms (last). All waited for the last.
Now a server asks for a pass and a half at a time (6ca62e3), and those times are 226, 276 and 331 ms.

Runs of 24-35 s. The share of time in backward passes does not depend on a core's speed, so it is the better guide.
It does not compare with the release's, whose backward passes include the loop's interruptions.

| | micro-batches/s | in backward passes |
|---|---|---|
| The release | 1,011 | |
| The held loop, kept memory and even passes | 983; 1,013; 996 | 55% |
| And at most 16 seats at a time | 1,122 | 59% |
| That, with every pass held and no ask under 5 | 1,027 | 57% |
| At most 12 seats, and no ask under 4 | 1,188 | 59% |
| **At most 12 seats, and a step of two exchanges: kept** | 1,263; 1,116 | 61% |
| That, with no ask under 4 | 1,204 | 61% |
| The last, with 16 seats | 1,162 | 60% |
| With 12 again, and the compute thread at nice 5 | 1,148 | 61% |
| The kept one, with every pass held until another server speaks (f0773b7) | 1,161; 1,114 | 62% |

Holding every pass delays the leader's seats by a pass. Waking for other servers cures that, but gains about 1% for
a second way to watch sockets. The trials with a smallest ask and with nice were edits, not commits.

**A slow server.** With 2 MiB tensors it took six more trips after the reconnection, at 13 s each, and the tier stood still for
35 s and 37 s while it drained. Now it gets no credit (4f51ff2): 59,600 tokens/s became 122,600. Dropping what it had
accepted would be quicker still, and would break a promise. With small tensors, leaving it out stopped all admission for
13 s, because the regrouping waited for an evaluation. Now training goes on meanwhile (7a4c57c): 83,200 became 94,900.

**BBR's pacing.** Under the packet shaper, BBR's estimate for some offices' 20-50 Mbit/s links sank to 0.15-0.7 Mbit/s, their own
average. A channel now starts BBR afresh when it paces below half of what the link has shown (dfd1423). With 8 offices at
180-300 ms, the median from tensor 1 to tensor 2 fell from 347 ms to 298, and throughput rose 6%, in one run each. With 16 it rose 3%
and 14%. Without the test against the link's rate, `wire`'s slow links lost 7%. With it they lost 2%, as did runs in which it never acted.

## Why the misses

**85% of capacity.** `perf` on all sixteen servers' cores, during one run and then during the loop for capacity:

| share of the core | run | capacity |
|---|---|---|
| The layers' kernels (`narrow.c`) | 41.4% | 55.9% |
| The rest of the passes, with the codec's 2% | 44.5% | 43.8% |
| The loop (about 15% on the leader) | 9.2% | |
| Other threads: the step, the registry | 4.3% | 0.3% |
| Idle | 0.5% | |

Both do the same work in those kernels, so the tier ran at 74% of what its cores could do at that moment. Passes have
86% of the core, and that is the ceiling even if they cost no more than capacity's. They cost 16% more: the codec, five
or six micro-batches in a backward pass and not eight, and the loop's interruptions of forward passes. Filling and draining take
another 2-3% of 90 s. A server this small needs its loop on another core, or in native code.

**`slow-shard`.** The reconnection is a firewall that forgets, so offices wait out 10 s of silence: 8% of
the run. With a quarter budget the rate follows the budget, and a sixteenth of that leaves with the
slow server. That makes a ceiling of 86%. With small tensors the tier also ran at half speed for 6 s until that server was
judged slow, then at 80-100% for 25 s until it sat out, and the regrouping cost 4 s. With 2 MiB tensors it was never
left out, and the healthy servers' pace for a trip was 0.8-1.0 s, where it was 0.65-0.8 s in the quicker clean run.

**A tight budget delays the first checkpoint.** It must hold the base model's score, and an evaluation gets a quarter of the
budget. So the first commit came after 43-64 s and not 10, and the last evaluation took another 40-65 s.

## Earlier steps, which led to the release

Single runs of 35-40 s on two sets of machines, in thousands of steady tokens a second. Compare within
a column, and distrust anything under 5%. All rows but the first and last have the step of two
exchanges, and the runs of 138 (passes of 4), 139, 131, 117 and 125 have the glibc setting.

| | set A | set B | kept |
|---|---|---|---|
| At the start | 105 | 106 | |
| Seats by speed, and a step of two exchanges | 120 | | seats |
| And the compute thread at nice 10 | 127 | 116 | no |
| And etcd connections kept alive | 138 | | yes |
| That, with glibc told to keep freed memory | 137 | | no |
| That, with passes of 4 | 138 | | no |
| Offices by speed, passes of 8, compute thread as `SCHED_BATCH`, no nice | | 139 | yes |
| That, with every thread as `SCHED_BATCH` | | 131 | no |
| That, at nice 10 or with neither | | 117, 125 | no |
| The kept ones, a fairer pace, and no poll for a tensor during a pass | 147 | | yes |
| That, without `SCHED_BATCH` | 141 | | |
| That, with both `SCHED_BATCH` and nice 10 | 152 | | no |
| That, with both and passes of 16 | 132 | | no |
| The final code, with a loop that naps for 20 ms during a pass | 133 | | no |

**Seats.** They went in proportion to each server's backlog (the parent of 0ab54cb). The slowest server
has the longest backlog, and every version waited for it: quick servers idled a third of the time.
Now a seat goes to the server that would finish it first, and offices are spread by speed too.

**Passes of 8.** A pass of 16 is as quick on local tensors, but it is two thirds of a server's share of a
version. It also cost 80 MiB more.

**etcd.** A TLS handshake for each call took about 3% of a server's core. Without that change, a full
run made 143,300 tokens/s.

**A slow server was never noticed.** Busy time was counted at the end of a pass. A pass of 2 s made
the server look idle in every other report, so it was never slow twice in a row, and the tier fell to
12% of capacity. Passes under way now count. The first repair then took healthy leaders for slow
ones, which spoils the 131, 117 and 125 above: their pace was all their forward passes over one
backward pass. Each kind of pass now counts for its share of a trip.

**Not kept.** Nice 10 about halved the dip when a server became slow, but any other program on the core would
then starve the passes. The nap cut the loop from 13% to 11% of the core, and added as much idle time.
The step of two exchanges and the glibc setting were left out then, and came back with the work above.

**`links` is unharmed** by the seats, placement and polling. With 16 offices and two machines of 8
cores, four runs each: 17,100 tokens/s before (15,400-18,200) and 17,100 after (15,800-18,800).

## After the new recipe

`fleet` for 60 s under the stream shaper, beside release 0.1 on the same machines. Servers have one core each, eight to a machine, and so share its network tunnel. One run each.

| tokens/s | release 0.1 | now | |
|---|---|---|---|
| 400 offices, 8 servers on one machine | 45,100 | 41,300 | 91% |
| 400 offices, 16 servers on two | 137,000 | 43,200 | **32%** |
| 1,000 offices, 16 servers on two | 122,400 | 76,100 | **62%** |
| 400 offices, one server, on the first row's slower machine | | 2,800 | |

With sixteen, a server computed for a third of the time. We first blamed the merges, since nearly every trip now has its own contribution. A profile showed the stepping thread waiting in the exchange for over half
of the time, and up to a tenth of a pipe's bytes were sent twice. The recipe chooses rank 64 and a batch of 216, where the release had 16 and 400. So seven times the bytes cross for each trip, all at once.

These runs took 25 to 30 s, without scoring. The figure is the steady rate of one machine's eight servers.

| | trips/s | busy | ms a trip |
|---|---|---|---|
| Release 0.1, half of its run above | 565 | 89% | 13.4 |
| Now | 148 | 33% | 18.0 |
| A merge every tenth version | 169 | 31% | 17.1 |
| **16 bits between servers for small blocks too** | 272 | 67% | 20.8 |
| That, at the release's rank | 398 | 77% | 16.2 |

**The guard of 80% is still missed, at 48%.** Most of what is left is the recipe's price: at width 128 a rank of 64 is much of a pass, and a smaller batch means more steps. Both are there to learn more from a token,
which this scenario does not measure. The thousand offices were not run again with 16 bits. Nor did each server have a machine, as it has in the scenario.

`slow-shard` kept 79.8% with eight servers, where the slow one's own share is 10% and not 5. It had accepted 65 trips, and took 36 s to end them, during which the tier ran at two thirds of its speed.

## The guards of 0.2

Sixteen one-core servers, four to a machine of five cores, so that its tunnel had one to itself. Offices had three machines of eight cores, of which the busiest was 81 to 99% busy.
The release ran on the same machines, with its runner changed to put four servers on each. One run each. Every run that was audited was clean.

Two designs went after `fleet`'s loss.

**The pair joins the weight.** At width 128 and rank 64, LoRA's two products cost as much as the frozen one. Adding the pair to the weight once a pass makes a token cost what it does at rank 0,
but the backward pass then needs that weight's whole gradient. Microseconds for 768 tokens through a matrix of 128 × 512, forward, and forward with backward:

| | rank 16 | rank 64 |
|---|---|---|
| Apart, in `narrow.c` | 585, 1,323 | 805, 1,986 |
| Merged, in `narrow.c` | 500, 1,611 | 554, 1,800 |

Each call takes the way with fewer products. That saves a sixth of a trip's projections, where we had reckoned on a third. Merging in plain torch gained nothing with the backward pass (1,646 against 1,555, at 128 × 384).
It was not timed alone in a whole job.

**A larger batch for more servers.** With the merged weights, in runs of 15 to 27 s:

| batch, versions a merge | trips/s | busy |
|---|---|---|
| 216, 1 | 1,130 | 74% |
| 216, 8 | 1,190 | 74% |
| 400, 4 | 1,460 | 88% |
| The release: 400, and rank 16 | 1,860 | 91% |

So a version takes 0.5 ms a trip and 74 ms besides, where the recipe allowed 12. It now counts 5 ms for each other server, and lets a version last three times that, up to three times the best batch.
Rarer merges gained about 5%, and were left alone, since they cost learning.

| | tokens/s | of the release's | held-out loss, from 6.46 |
|---|---|---|---|
| 400 offices, 90 s: the release | 233,100 | | 2.41 |
| now, with a batch of 394 | 177,200 | **76%** | 2.33 |
| 1,000 offices, 45 s: the release | 209,100 | | 2.97 |
| now, with a batch of 540 | 126,900 | **61%** | 4.10 |
| with no limit on the batch's growth: 1,236 | 166,500 | 80% | 4.80 |

The last row all but meets the guard, and learns least, so we kept the limit. **The ceiling is about 78%:** a trip takes 9.7 ms of a server at rank 64, against the release's 8.0, and servers are busy 86% of the time against 91%.
With 400 offices the fewer tokens still teach more. With 1,000, in 45 s, they teach much less.
One server was not run again, so the 15x above is the last figure for sixteen over one.

**Why the thousand learnt less.** We first blamed SOAP's slow start on random weights, and its 91 versions. Jobs of three or four offices with the same rank and rate, one run each, say otherwise:

| tokens a version | versions | merges | loss, from 6.46 | with the server's damping capped at 4,096 tokens |
|---|---|---|---|---|
| 2,048, with the release's Adam and rank | 100 | every third version | 2.94 | |
| 2,048 | 100 | every third version | 2.71 | |
| 2,048 | 100 | at checkpoints only | 3.02 | |
| 35,000 | 100 | every third version | 2.93 | 2.65 |
| 69,000, as with the thousand | 90 | at checkpoints only | 3.85 | 3.19 |

So a larger batch learnt less in each version. Damping reads a gradient's variance over the steps as one token's noise, and so multiplies it by the batch's tokens. Far from the optimum that variance is mostly the gradient's own drift,
and a large batch overstates the curvature. The shared block's damping also grows with its age, so we think that it learnt little there. The cap was an edit, and is no default: it was not tried on a pretrained model, where too little damping diverges.
Pretrained models then lost too, and the damping is [now capped](recipe.md#damping-at-a-large-batch) at 16,384 tokens.

`slow-shard` made 72,200 tokens/s against a clean 87,400, or 83%, and held at most 99.99% of its budget. The slow server sat out after 12 s. That budget halves the throughput, where it had cost the release two fifths:
nearly every trip then has its own contribution. `churn` for 150 s made 146,800, or 83% of `fleet`'s run, and updates resumed 1.5 s after a server's kill.
`slow-shard` with 2 MiB tensors, and the leader's pause and cut, were not run at this size.
