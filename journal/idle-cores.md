# Idle cores under busy lanes

## The question that needs separate machines

In [the main job](where-the-time-goes.md) a server's cores were 11 to 16% idle while every lane was in a pass, and one machine's lanes show no such thing. What do the lanes wait for?
That needs real servers beside a real exchange and real offices, but not all of them: four servers, and three machines for 100 offices.

## What they wait for

At rank 128 the four servers' cores were 10 to 15% idle. Threads' states and the GIL's own fields were sampled from outside, for 30 to 40 s at a time.

- For 7 to 11% of the time, at most three of a server's eight computing threads could run. Those stalls were short, some six a second, and in them about two of the four lanes slept on the GIL's locks.
- The GIL was held for 32 to 35% of the time. Holds of over 2 ms were only 2% of it: binding a pass's weights, freeing a version's, and waits inside the allocator.
- In half of the stalls the GIL was free, and its last holder had often gone to sleep. So the time is lost in handing it over, which a lane does at every call of a kernel or of torch.

## What did not help

Each was switched on in the running servers for 0.7 s at a time, in turn, 20 or 32 times. Means of the four servers. The kernels' loops have a standard error of about 25.

| | idle | kernels' loops a second |
|---|---|---|
| As it is, in the first series; in the second | 12.2%; 13.8% | 997 |
| Helpers under SCHED_IDLE, so that a waking thread never queues behind one | 11.3% | |
| Helpers at nice 5; at 19 | 12.9%; 15.4% | |
| A long time slice for helpers; a short one for the others | 13.3%; 14.2% | |
| Two spare helpers | 15.7% | 951 |
| Three, under SCHED_IDLE | 12.7% | 978 |
| A switch interval of 0.2 ms, in place of 5 | 12.4% | 1,008 |

SCHED_IDLE cut a lane's wait for a core from 12% of its time to 3%, and changed nothing else. So our guess, that the GIL's next holder queues behind a helper, was wrong or is not enough.
Keeping the cores from halting with idle spinners halved the pace, since the crew yields to them, and so showed nothing.

## Taking turns

A layer has about ten long calls, to our kernels, and many more short ones to torch: views, new tensors, autograd's records. Each of those lets go of the GIL too. So two lanes that are between kernels at the same time put each other to sleep at every call.
We had thought that only a whole layer in one call could mend that. But the short calls cost nothing if no other lane wants the GIL just then.

So a lane that comes out of a kernel first waits for its *turn*, in `team.c`, and works on the others' loops meanwhile. The turn lasts until its next kernel. It is only advice, and expires by itself: a lane in a long call to torch holds nobody up, and nothing can deadlock. No result changes.

A small model makes the same hand-overs several times as often, so one machine shows them. `benchmarks.studies.lane_pace`, with its tokens set by hand. Each row's variants ran side by side on a quiet machine, or in turn on a busy one.

| ms a trip; idle cores | no turns | turns of 0.3 ms | **1 ms** | 10 ms |
|---|---|---|---|---|
| 30 random layers of width 576, 256 tokens, 4 lanes on 8 quiet cores | 269, 300; 23% | 245, 254; 17% | 201, 217; 9% | |
| SmolLM2-135M, 128 tokens, 2 lanes on 2 busy cores | 344, 214, 280; 11% | | 253, 181, 256; 2% | 249, 218, 232; 1% |
| phi-1_5's shape at rank 128 beside steps, 4 lanes on 8 quiet cores (`busy_steps`) | 3,791, 3,933; 1% | 3,552, 3,877; 1% | 3,641, 3,866; 1% | |
| Five such layers, 2 lanes on 2 busy cores | 650, 754; 0% | | 677, 651; 0% | |

Four more runs of the first and third rows passed their time limit, and printed nothing. The third row is also three times as slow as the main job's servers, and we did not find out why.
So a small model gains a tenth to a third. The main job's shape has no idle cores on one machine, and those rows show only that it loses nothing. A longer turn leaves still less idle, but a lane that spins does not count as idle, and it was no quicker.

On sixteen Zen 4 servers at rank 128, the cores were then 5.9% idle in training, against 11% on other such machines before, and 16% on Zen 5. The pace was 1.6 times the limit, against 2.2.
Those are single runs with other changes between them, and spinning counts as work. So they do not say what the turns gain by themselves.

## The exchange's own hand-overs

Python's TLS gives one record of 16 KiB a call, so a step of rank 128 lets go of the GIL 13,000 times and a checkpoint 46,000. On a server of the main job a record took about 0.1 ms, several times what it takes alone.
On one machine that did not show. An exchange of 100 MB each way took 0.3 s alone and 0.4 to 0.9 s beside two lanes, slept only about 130 times, and spent the difference in waiting for a core.
Records of our own, of a megabyte and under a key from the TLS session, would make an eighth of the calls. They were not built: that is a second secure channel, for a gain that we could not measure. Lowering the lanes' priority [had lost before](scale.md).

## What stands in the way

The event loop, the exchange and the threads that save take no turns. A process for each lane, with the weights and the crew in shared memory, would free the lanes of them too, and was not built.
The main job's cores are threads, and an idle one leaves its sibling more. So the gain there is less than the idle share.
