# A server held copies of weights outside its budget

**Found by** the independent stress test: a copy of the shared block for each late office that scored, and K copies of the server's weights without the refresh.

**Cause.** Each order to score was encoded whole, with the block in it. The last K versions were kept whether or not a trip had used them.

**Fix.** The orders share one payload, which is spliced in as they are sent (`wire/spliced.py`). Weights are kept only back to the oldest open trip.

**Cost.** Without the refresh, a server refuses a lent backward pass that is older than all its own trips. That was not timed.

**Second fix.** A trip that did take K versions still kept K copies. Now only the versions that open trips ran on are kept, the budget sets room aside for them, and no forward pass begins that would need one more.
A lender refuses a backward pass on a version that it has not kept. With room for a single old copy, a slow office holds up the others' forward passes: in one of 136 simulated jobs with such small budgets, a trip waited 28 s.

**Tests.** `tests/server/test_scoring_memory.py`, and the three tests of weights without the refresh in `tests/protocol/test_sick_servers.py`.

**Third fix.** Blocks and their news were encoded once for each cut, and only the last ten were remembered. With more cuts than that, nearly every office had its own copy: 319 MiB for a block of 1 MiB, 400 offices and 16 cuts.
They are now spliced as the orders are, and that cache is gone.

**Measured** before the third fix, with one cut: a real server with a budget of 32 MiB and a block of 1.5 MiB took in 213 late light offices in 135 s, on links of 0.5 Mbit/s. Its anonymous memory went from 463 MiB to a peak of 507, and it reported 31 held.

The independent retest let more offices join one real server late, with `adapter = "full"`. Each row is one run, in MiB. "Before" is the peak of 10 s with four offices, which had nearly filled the budget.

| late offices | block | budget | reported | anonymous memory, before and at its peak | with a probe of malloc |
|---|---|---|---|---|---|
| 300 | 1.5 | 32 | 31 | 444 to 555 | |
| 300 | 6 | 96 | 95 | 734 to 977. It fell as low as 548, and was 668 with all in. | |
| 300 | 1.5 | 32 | 31 | 459 to 515 | in use 235 to 255, free 100 to 145 |
| 150 | 6 | 96 | 95 | 813 to 959 | in use 340 to at most 393, free 330 to 456 |

Live bytes, sampled every 12 s, rose by less than the budget. Blocks that were being sent took at most 7.5 and 51 MiB, so offices have no copy each. A connected office costs about 0.1 MiB. The kernel's socket buffers were not measured, nor was 0.3.0.

**Still open.** The process grew by more than its budget in every run. Part of that was [an old generation](old-generations-stayed-in-memory.md), which is now freed. Freed heap, which `keep_freed_memory` keeps, remains.

## What the 111 MiB were

One real server with a budget of 32 MiB took in 300 late light offices, with LoRA on a model of width 256. In one run its anonymous memory rose by 84 MiB, while what it held rose by 17. `malloc_trim` gave back 10. That leaves 0.19 MiB for each office, and the growth stopped once all were in.
In a second run, under `tracemalloc`, Python's own allocations were 16 MiB of 67, with 219 offices in. So most is native, and comes with the connection. By the code, each has two TLS memory buffers that keep their largest size, 64 and 32 KiB, besides OpenSSL's own state. Those were not measured apart.
So no copy escapes the budget, and the manual's 0.1 MiB an office was too low. It now says 0.2. At that rate 300 offices are 57 of the 111 MiB. The run with whole layers was not repeated.

**Not done.** Feeding those buffers a record at a time might spare a quarter of that, at a cost on every read. With 400 offices on 16 servers, it would be about 1 MiB a server.

## Against what `plan` lists

`plan` adds the model, the adapter's copies and the connections to the budget. One server of `benchmarks.many_offices` took in 400 light offices that were all started at once, with a model of width 256. One run each, in MiB of resident memory, sampled five times a second.

| | budget | offices in | peak | `plan`, at that budget |
|---|---|---|---|---|
| LoRA at rank 16 | 32 | 400, in 92 s | 578 | 670 |
| Whole layers | 96 | 343, when the run was ended after 180 s on two crowded cores | 644 | 899 |

`plan` refuses both budgets as too small for so many anchors, so its figures are those for 48 and 123, less the difference. These runs ended with the arrivals, and trained little. The main job's servers peaked at 16.8 GiB through all their faults, where it lists 22 to 24.
