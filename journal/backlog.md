# How much work a server takes on, and whose

## The problem

Three misses had one cause: a server accepted whatever its byte budget allowed, and served it in order of arrival.

- With 2 MiB tensors a server held 50 trips, or 40 s of work. At a tenth of its speed that was 400 s, and
  its offices could not move until their trips were done.
- In `links` with 2 cores a server, 60 of 96 trips stood waiting for a seat. Every office had six in that queue,
  so each got a sixteenth, and the largest got 33% of its data share.
- After a rollback, the last of 400 offices waited 8 s for its first forward pass, behind the others' whole windows.

## A limit in seconds

Dropping a slow server's trips would free its offices at once, but the promise *accepted* forbids it. So a
server now accepts less (`admission.Workload`). From its measured pace and its offices' round trips, it gives credit for
what the links hold plus 3 s of work, and runs forward passes for what one round trip holds plus one version's seats.
Neither limit binds on a server that has time to spare. `fleet` still has every window full: its queue is under 2 s.

The second limit matters because a trip ages only after its forward pass. A queue in front of that pass can be served
in any order at no cost in staleness.

`links` with 2 cores a server, 200,000 tokens, seed 1, one run each. The largest office holds 20% of the data.

| | trips/s | commonest age | the largest office's trips, of 1,562 |
|---|---|---|---|
| Order of arrival (a9cc157) | 71.4 | 4 | 104 |
| Waits in inverse proportion to work left (16d7b71) | 70.6 | 5 | 125 |
| And the limits (cfb75b9) | 70.4 | 3 | 147 |

The order alone did little, since a gradient at half of K must go first whoever owns it, and most were that old.
Strict priority for the office furthest behind had been tried before (`data-plan.md`). It can starve the others, and
the rule of wait times work left cannot.

## Nobody waits for what a slow server has accepted

Even eight trips at 10 s each stopped 400 offices for 45 s. We blamed the overdue checkpoint, which drained the tier
before its cut. It now closes the version short instead. In the simulator (12 offices, one of 3 servers at a thirtieth
of its speed) that took the job only from 306 s to 277, and the others still stood idle for most of a minute at a time. The
larger cause was the data plan: the trapped offices were furthest behind, so they held its clock. With a slow
server's offices left out of the clock, the job took 189 s.

## Who gets scarce credit

The simulator: 100 offices at skew 0.7 on 4 servers, three seeds (`benchmarks/studies/credit_order.py` in 75bb433).
"Worst" is the least share that an office gets of its data share, when a token limit ends the job. "Mix" is
the number of different offices in a batch of 100, over an epoch.

| first in line | worst, tight budget | worst, busy servers | mix, busy servers | an epoch of pipelined sync |
|---|---|---|---|---|
| Least in flight, then furthest behind (fec9534) | 15, 9, 17% | 28, 22, 27% | 64 | 71, 98, 70 s |
| Furthest behind, a window at a time (75bb433) | 75, 51, 75% | 74, 74, 74% | 26 | 66, 94, 67 s |
| **Furthest behind, counting the credit that it has** (1e76f9c) | 87, 54, 84% | 80, 79, 84% | 66 | 64, 90, 66 s |

We had expected a trade between fairness and mixing. There is none: the second order mixes badly only because an
office stays furthest behind until its trips finish. An overlapped epoch on busy servers took 315 to 324 s under all three.

## A checkpoint's traffic

The budget first left it out. With a full layer of a 1.3B model that is not small: each of 25 offices sent 25 MB at the
same moment, up to eight were decoded at once to 200 MB each, and each office's queue held its own copy of the answer.

Charging every session for it in advance would have taken more than the whole budget of `slow-shard`. Leaving a
contribution unread until there is room would block the gradients behind it, which hold that room. So a contribution
has credit like a trip: `Cut` fixes what it covers, and `Collect` asks for it. One is decoded at a time, and the
shared block is encoded once for all queues.

An office that still owes its last contribution is not waited for again. With K = 1, where each checkpoint is a
barrier, an office paused between cuts held up the others for 9 s before that rule and 3.6 s after. One that stops at
the cut itself still costs its deadline, which was 10 to 17 s with tensors of 16 tokens.

## Evaluations

The next cut used to wait for an evaluation, so that both halves were scored at one checkpoint. After a power loss,
nothing was saved for 27 s. Now both sides keep the weights that they began with, and an evaluation
[outlasts commits](bugs/sample-speaks-for-the-job.md). A job's first cut waits up to 15 s for the base model's score.
