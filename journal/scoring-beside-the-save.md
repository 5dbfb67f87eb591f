# Scoring beside the save, and what else a round waits for

## The problem

In [the main job](where-the-time-goes.md) a `stop` took 114 to 182 s: a drain, then a checkpoint of 26 to 50 s, then a scoring of 40 to 100 s. Every round of answers ends in the same way, with a check in place of the scoring.
The save needs the links and the disks, and the scoring needs the cores. And the weights to score exist as soon as the barrier's step and merge are over, long before the optimizer's state has been gathered and stored.

## The options

| option | verdict |
|---|---|
| Commit the weights first, and the optimizer's state later | A new kind of checkpoint, which every reader and every recovery would have to know. |
| Each server guesses the leader's order, and keeps the scores until it comes | A server runs one scoring at a time, and the leader may first want the base scored. |
| Score before the barrier | Those are other weights than the ones handed over. |
| **The leader gives its usual order early, and sets the scores aside until the commit** | Chosen. The history never hears of a checkpoint that was not committed, so no rule of the verdict, of a rollback or of a resume changes. |

It does so when training was at rest at the barrier, and the job is stopping, has had all of its text, or is about to check for a round. A wrong guess costs one needless scoring. A server begins once the barrier's merge is done.

## What it gains

In the simulator, with passes of 2 s on four lanes and steps of 3 s, on four servers. Seconds, with `Leader._score_ahead` switched off and on:

| a save takes | no time | 15 s | 30 s |
|---|---|---|---|
| A stop, with 100 offices that score three micro-batches each | 58; 56 | 73; 56 | 90; 58 |
| A job of 40 offices with two rounds | 467; 473 | 500; 465 | 553; 474 |

So a save that is shorter than the scoring costs nothing. The simulator's save takes no core, though, and a real one is slower beside passes.
On sixteen Zen 4 servers, the stop of a slice with 300 offices left took 101 s, 76 of them to score at the slowest server. Its checkpoints took 58 s to store. The earlier 182 s on such machines had 400 offices and two checkpoints, so the two do not compare closely.

**In the next run it gained nothing: that stop took 206 s.** A quarter of the offices had just come back. Three small scorings, of 47, 11 and 1 offices, ran one after the other for 94 s, and the last scoring began only 51 s after the commit.
By the rules they were the checks of offices that had arrived, which `Evaluator.advance` begins even during a stop, although the last scoring counts the same answers. Leaving those out during a stop should mend it, and was not tried.

**A check sent prose too.** It was a whole scoring for each office with chats, whose losses the leader threw away. Only the held-out chats count, so it now sends just those and the taught ones. The counts are the same.
At its defaults the main job scores about 1,000 held-out micro-batches, nearly all prose. That is 25 to 40 s of each check, by arithmetic.

**The weights to score** were copied twice at every commit, on the event loop, and kept for good. That stopped a server's loop for 3 s of a profile's 177. They are now copied once, on a thread, at a scoring's first pass, and let go at its end: 0.45 GB less between scorings at rank 128.

## A round's step

A round's version took 13 s for one or two trips, on sixteen servers at rank 128. We had blamed the exchange and SOAP. The logs and each machine's counters show this:

| part | seconds | cause |
|---|---|---|
| Anchors | 3.3, and 4.6 to 6.3 at the pupil's server | Each server runs three, and a short round allows them no lag. They fill the cores. |
| Adding them to the sum | 0.5 to 1.7 | Each weighted gradient was a new tensor of 0.4 GB, and all waited for the last server's page faults. It is now weighted in place. |
| Summing, and sending the changes | 3.1 to 3.6, and 1.5 to 3.5 | **One server's link was full.** Two steps at the stop, just before, had needed 1.15 s for the first and 1.0 for the second. The wire needs 0.8 for each. |
| Coding, SOAP and adding | 0.4 | |

**The full link.** Once a job has ended, every server fetches every kept checkpoint. All thirteen that lacked one asked the same holder, the first by name, and 15 GB went through one gigabit. The job had been resumed by then, but they went on to the next checkpoint.
So one server or another sent 140 MB a second for five minutes, through the round, its save and the verdict. Each now asks a holder at random, and starts no more of those copies once the job goes on.

| not done | why |
|---|---|
| Leaving servers with no sum out of the exchange | Nearly all have anchors, so nearly all have a sum. |
| SOAP and the coding on more cores | They are 0.4 s of 13. |
| Half as many anchors | By arithmetic a round would be a fifth shorter. But they already look at each of 400 offices only once in 25 steps, and one more round would undo the gain. No job that fits one machine can tell. |
| Anchors that lag by a step, beside the exchange | About a third shorter, by arithmetic. They are heavy, and [a lag leaves a fifth of the room](deferred-steps.md#the-cause) before a step overshoots. |

## What stands in the way

| | what binds |
|---|---|
| A round's step | Three anchors and the pupil's trips on one server's cores, and then 1.6 s on the wire: about 8 s on the quicker machines. |
| `stop` in a minute | The drain took 25 s, and the scoring kept the usual server's cores busy for 33 s. One whose host took half of its time needed 84 s, and held-out passes are not lent. |
| The first update in a minute | The job was decided after 65 s, for offices that shared machines. An office by itself needs about 20 processor seconds: 8 for its imports, 2 to hash the model, 7 to time itself and 3 to load. A server needs 35. Its check and its probe now use all of its cores, which on three took them from 10.5 and 2.8 s to 7.4 and 2.1, in one run each. On sixteen servers the usual probe went from 6 to 2.5 s, and the check hardly moved. But the two slowest, whose hosts took their time, ended the check 11 and 27 s later than the slowest had before, perhaps since threads wait for each other. Offices were last in both runs. |
| A server's memory | By count: 4 GB of graphs, up to 3.6 of checkpoints, 1.6 of the model, and some 16 copies of the adapter at 0.43 each, for the versions that a lag keeps, the teachers, the salvage and the gradients under way. |
