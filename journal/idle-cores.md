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

## What stands in the way

Only fewer hand-overs can mend it: a whole layer in one call, or a process for each lane with the weights and the crew in shared memory. Neither was built.
These cores are threads, and an idle one leaves its sibling more. So the gain is less than the idle share, and was not measured.
