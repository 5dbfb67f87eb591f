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
