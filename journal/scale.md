# Four hundred offices on sixteen servers

## Set-up

`benchmarks/jobs/{fleet,slow-shard,churn}.toml` on separate virtual machines (AMD EPYC, AVX-512):

- 16 machines of 2 cores, each with one `splitlap server` pinned to one core;
- 8 machines of 8 cores, which forked the `splitlap client` commands and were mostly 20-40% busy;
- one etcd member on another machine, over mutual TLS.

Each office's link went through the **stream shaper** on its own machine: 20-50 Mbit/s, 80-300 ms and
0-1% loss, which that shaper only imitates. Links between servers were the machines' own tunnels,
about 2 ms, and not shaped. A script outside the repository started the nodes and the faults.
The one-machine runs were not made.

Throughput is saved tokens over the time from the first update to the last. *Steady* runs from the
first commit to the last but one. Capacity is the loop of `benchmarks/capacity.py` on each server's
core, at the best of three pass sizes, summed. It was 1.4x stock `transformers` on one core.

**These machines are noisy.** One core's capacity was anywhere from 70 to 197 micro-batches a second,
and changed within minutes. Capacity was timed just after each run, with the offices quiet, so it
probably overstates what the cores could do during it. Like runs differ by up to 15%.

## Results

| `fleet`, 90 s | tokens/s | of capacity | target |
|---|---|---|---|
| Before this work, one run | 116,600 | 51% | |
| 400 offices, four runs | 155,600 (146,400-168,100) | 67% (63-69%) | 85%: **missed** |
| 1,000 offices, two runs | 157,200 and 160,000 | 68% and 66% | 85%: **missed** |
| Pipelined sync, `batch` 400, one run | 40,100 | 17% | async is 3.9x: met |
| One server, on eight machines | 9,300 (4,900-12,900) | | 16 give 16.7x: met |

Steady rates give 15.0x, which is the fairer figure, since one server takes long to fill its pipeline.
Against the fastest single machine it is 11.0x. No run dropped a stale step. The first update came
13-17 s after the commands started.

| `slow-shard`, 120 s, one run each | 128 tokens | 2 MiB tensors | target |
|---|---|---|---|
| Refused | 63,442 | 4,453 | above 0: met |
| Most held, of the budget | 99.3% | 99.1% | met |
| Worst growth of RSS, last third | 1.3% | 3.7% | met |
| Audit | clean | clean | met |
| Clean tokens/s, with the same budget | 102,700 | 143,100 | |
| With a slow server and the reconnection | 72,200 (70%) | 43,400 (30%) | 85%: **missed** |

| `churn`, run for 12 minutes | | target |
|---|---|---|
| Tokens/s | 150,600: 95% of a clean 90 s on the same machines | 80%: met |
| Updates resume after a server's kill | 1.0-1.3 s (four kills, each restarted at once) | 10 s: met |
| After the leader's kill | 4.7 s | 10 s: met |
| After the leader's pause | 7.9 s; **22.7 s before the first checkpoint** | 20 s: **missed** then |
| After a cut | not measured at this size | |
| Step, median and slowest 1% | 1.8 s and 11.4 s (clean: 1.9 s and 3.1 s) | |
| Largest server, each 3 minutes | 491, 496, 501, 506 MiB | |
| Largest server's folder, each 3 minutes | 10, 15, 20, 26 MiB | |

The leader's faults are from shorter runs. The audit of the 12 minutes held: 2.8 million events in 416
logs, 5 generations, 878,745 micro-batches saved. So did that of a `fleet` run.

Sampled offices stayed at 399 MiB, with the pages that they share. The servers' memory is not proven
flat: most gained 20-30 MiB, half of it by the first regrouping, and a few were still gaining 1-2 MiB a
minute at the end. The folder's growth is the event log. Checkpoints were pruned, but no log got
as far as its first rotation at 64 MiB.

## The steps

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

**Not kept.** Sending the gradient's norm with the new weights saves one exchange of three, but the
step takes 30 ms of a 350 ms version and forward passes fill that time. It was never timed alone.
Nice 10 about halved the dip when a server became slow, but any other program on the core would then
starve the passes. The nap cut the loop from 13% to 11% of the core, and added as much idle time.

**`links` is unharmed** by the seats, placement and polling. With 16 offices and two machines of 8
cores, four runs each: 17,100 tokens/s before (15,400-18,200) and 17,100 after (15,800-18,800).

## Why the misses

**85% of capacity.** On a server's one core, passes get 79%, the loop 13% (15-24% on the leader), other
threads 3%, and 5% is idle. So the ceiling is 79% before the codec, which capacity leaves out. The
loop's profile is flat. With 2 MiB tensors its share is 6-11%, and a clean run made 86% of capacity,
though its passes often need no refresh.

**`slow-shard`.** The reconnection is a firewall that forgets, so offices wait out 10 s of silence: 8% of
the run. With a quarter budget the rate follows the budget, and a sixteenth of that leaves with the
slow server. That makes a ceiling of 86%. The slow server was relieved in about 6 s, but the tier then
made 640 micro-batches a second and not 760. It still waits for that server's slice of every step, and
the leader's core was slow in this run. Which of the two mattered was not separated.

**With 2 MiB tensors the slow server was not relieved.** An office moves only when its trips are done,
and the 50 that the server had accepted needed 400 s. Twice its loop was also silent for 6 s, which
ended the generation, and the first time nothing had been saved yet. Leaving such a server out of the
next generation is the likely cure. It was not built.

**A tight budget delays checkpoints.** An evaluation gets a quarter of it and the next cut waits, so the
first commit came after 45-68 s and not 10, and the last evaluation took another 40-100 s.

**A pause before the first checkpoint.** The servers regrouped in 7 s, but a job with no checkpoint
gathers its offices again, presumably waiting for the paused server's. These runs predate f83d3ed, by
which an office avoids a silent server.
