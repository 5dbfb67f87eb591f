# Why deep cuts left the lanes idle

## The problem

With `client_layers = "auto"`, the [whole main job](real-size.md#the-whole-job-with-deep-cuts) made 13.2 trips a second where `plan` had 28 or more, and its lanes were 68% busy.
In a profile, the thread that steps spent half of its time in the exchange. So we blamed the exchange, and **that was only the second cause.**

## What the logs showed

**The lag was mostly off.** In 21 of the 29 versions with all 16 servers, the batch was exactly 128 and every lag was 0. The leader allowed a lag only while it judged the servers to be the limit.
That judgement took the slowest of 400 offices, each by its last report, which often covers one trip and whatever else the office did meanwhile. We did not keep those reports, so which office tipped it is unknown.
All the while nearly every trip was told `Busy`, and spent 17 to 25 s in its server. The same switch ended reserved slots, so trips also ran their forward pass twice. `plan` could not show it, since its offices sent no reports.

| seconds from a version's close, at the slowest server | lag off, so the lanes idle | lag on |
|---|---|---|
| The server block is stepped | 0.4 to 1.2 | 1.1 to 4.8, with its wait for the last merge |
| The shared block is merged and coded | 1.3 to 2.9 | 3.8 to 11.8 |
| The next version closes | 9 to 14 | 5 to 12, with 128 to 310 trips |

**With busy lanes, a step and a merge take longer than a version should.** They ran in turn on one thread, and no version closed before both were over. At 28 trips a second a version lasts 4.6 s.

| MB that each server receives for a version | | floor at 1 Gbit/s |
|---|---|---|
| The server block's gradients and changes | 11 | 0.09 s |
| The shared block's | 42 | 0.34 s |
| The sums of A, for a salvage | 21 | 0.17 s |

`benchmarks/studies/busy_steps.py` runs one server's real part of all that over TLS, beside real lanes, on five cores. It takes 1.1 to 1.4 s there, of which 0.7 s is the exchange, 0.25 s the coding and 0.1 s SOAP.
So one machine does **not** reproduce the real seconds. The rest is presumably the tunnels, which share the busy cores, and the hosts' stealing: one server was the last in most merges.

**The ceiling.** A mean trip cost 0.82 s of a server with its second forward pass, and so about 0.57 s without. That is 28 trips a second for those cuts and machines.

## What each change gains

Single slices of `cut_pace.py`: `plan`'s model with those servers' unequal speeds, 400 offices and a mean cut of 16. It already has the shorter queues of 9084d8ac. Busy lanes make a step 3.5 times as long there, or 7 times in the second column.

| trips a second, and lanes busy | | with the slower steps |
|---|---|---|
| No lag, and no reserved slots | 12.1, 56% | |
| **The lag always on** | 25.3, 88% | 21.1, 70% |
| **And merges beside the steps** | 25.8, 92% | 27.8, 93%, with a merge in every second version |
| **And `merge_every` = 2** | 28.4, 93% | |

So the lag is nearly all of it, and the second thread matters only where steps are slow. We had not expected slower steps to give the quicker job: they put merges off, and merges are most of the traffic.

On [real machines](real-size.md#with-the-lag-always-on-and-merges-beside-the-steps) the first two, with the shorter gradients below, made 26.6 trips a second. At least 94% of each server's trips kept their graph, and the mean lag was 1.2.
A step took 1.0 to 2.4 s. Merges were in their timed phases for 60% of the time, and so came 25 times in 55 versions. That is the second column's case, and `merge_every` = 2 should add little there.

## A lag that stays on

A median of the reports would have mended this one case. But an exact tier gives only about 60% of its capacity, so the rule also compared the wrong numbers, and its two errors cost very different amounts:

| the model, with one layer | exact | lag on | its mean |
|---|---|---|---|
| Four offices are the limit of two quick servers | 15.2 | 15.6 | 0.17 |
| Ten offices that spend their lead on 16 servers | 11.9 | 22.1 | 0.75 |

Servers with time to spare hardly lag anyway, so the switch is gone. A generation's first version may now lag too. A small batch on slow links may pay for a lag that it does not need; that was not scored.

## Merges beside the steps

A merge has its own thread, and its own connection to each server. Under a lag the leader starts none while the last is running, unless it is a cut, so a tier finds its own period.
Merging less often on the one thread was not built: by the real times, two steps and a merge take about 11 s, which allows 23 trips a second.

Servers also run shared layers, and a lent pass must find the same weights everywhere. So the `Close` says which merge the next version's passes use, and never a server's own progress.
That is at most one merge behind. Where `max_lag` is already K, passes wait for the merge as before. Serving those layers two versions later changed a gain from 0.1744 to 0.1742.

## How seldom to merge

Gains are from `learning_rule.py`: pythia-14m at rank 4 on 3.1M tokens of opinions, five of six layers at most offices, 3 to 7 versions late, and a rate of 1.2e-3.

| versions to a merge | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Trips a second in the model | 25.8 | 28.4 | 29.7 | 31.0 |
| MB of contributions and news for a trip | 13.5 | 9.5 | 6.6 | 4.4 |
| Gain in 1,536 versions of 2,048 tokens, two seeds | 0.2274, 0.2273 | 0.2303, 0.2281 | 0.2285, 0.2275 | |
| Gain in 384 versions of 8,192, one seed | 0.1839 | 0.1808 | 0.1744 | |

After the third row we had written a rule that gave the main job 4. The last row stopped that. By the root of the job's tokens, merges of 4.6 roots lost nothing, and 9 lost 1.7 points, or about a tenth of the tokens.
So where A learns, a merge covers the 4 roots that the recipe would give a batch without its cap, and at most 4 versions. The main job gets 2. That scaling is a guess from one small model, and phi-1_5 was not scored here.

Leaving A out of what offices download was not built. News already lack it, and whole blocks are only 1.2 of those 9.5 MB. A is half of the other 4.0 MB, the contributions, and must travel there.

## Gradients without their zeros

A pass's gradient was padded to both blocks, so at the deepest cut 54 MB of zeros were made, measured, copied and added for every trip. It now has only the layers that the pass ran.
Timed alone on one core, that work went from 155 ms to under 1.

## What is left: idle cores under busy lanes

In that real run, most servers' processes used 4.4 to 6.0 of their 8 cores. Lanes were inside a kernel for only about half of their time, and the rest was spread over small calls that must take the interpreter back.
The event loop's TLS and copies held the interpreter nearly as long as the four lanes did. Our own machine hands it over far sooner, and has 2 to 5% idle cores. So we made each product sleep twenty times first, which leaves 1.9 of 6 cores idle.

| products a second, on six cores | with the sleeps | without |
|---|---|---|
| Three lanes | 136, and 130 in another run | 204 |
| One more helping thread than cores; two more (34972f3c) | 132; 129 | 203; 199 |
| Two more with long time slices; at idle priority | 129; 126 | 185; 190 |
| Five lanes | 161 | |

A queueing model had promised 22% from more helping threads. They gave nothing, and we do not know why. More lanes do gain, but each adds to the budget and to a trip's time,
and the last office now binds the job. So that is the next thing to try on real machines, for servers whose offices have deep cuts.
