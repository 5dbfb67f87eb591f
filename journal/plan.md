# Forecasting a job

## The problem

An operator has to know before inviting 400 offices whether a job takes days or weeks, and what to
buy. The aim is a forecast within 20% of real runs. The first `plan` met that where links limit, but
was off by -80% to +123% where servers do. Those runs shared a busy machine, and differed from each
other by a factor of 2.6, so they could not say how much of that was the model's fault.

## The options

| option | result |
|---|---|
| A formula: the slowest of four stages | Not built. It cannot give a lockstep version's length, in which a large office makes several trips while the others wait. |
| A queueing model with its own copy of the rules (fec9534) | The figures above. It lacked the refresh's preparing pass, let five trips out where K = 5 lets six, and had to follow each change of the scheduler by hand. |
| A short real run | Not built. One machine cannot hold 400 offices and 16 servers at their real speeds. |
| The real `Client`, `Shard` and `Leader` on the simulator's clock, with timed passes | Built. It has no rules of its own. |

The simulator's own shells were no use, since they carry symbols, checks and random times. Checkpoints
and scoring stay formulas, because a job of over 40,000 trips is run in miniature and scaled up. For
400 offices on 16 servers that takes 12 to 42 s a mode, against 9 s before.

## Getting there

`benchmarks/studies/plan_check.py` on idle 8-core virtual machines. Each figure is one plan's time
against one run's.

| step | case | lockstep | overlapped |
|---|---|---|---|
| The real rules, but the shard was not told its pace, which limits credit | servers | +43, +40% | +37, +52% |
| | lanes | +59, +64% | +59, +85% |
| With the pace | servers | -12% | -1% |
| | lanes | -6, -4% | +6, +18% |
| | graphs | -13, -24% | -33% |
| Passes timed on the cores that a server gets, which may share a physical core | graphs | +26, +25% | -1, -9% |
| The first scoring no longer counted, as it comes before the first update; a newer scheduler too | graphs | -4, +3, +7% | +6, +10, +4% |

An office's passes took about 4 ms a trip more in a run than in a loop, which became a constant. Four
cases were then added, which nothing was tuned to. [The docs](../docs/job-file.md#planning) have all ten, at 8b010f8.
An earlier round, on slightly older code, gave -14 to -25% for large-trips, -7 to -18% for many, and -7 to +9% for deep.

## A correction that lost

The plan is about a tenth too hopeful, in small and large trips alike. Part of that is the check,
which puts every node on one machine: with four other cores kept busy, the plan for large-trips rose by 8 to 22%
in lockstep and 2 to 8% overlapped. A factor of 1.1 on the server's passes was tried (14e4d70), in %:

| case | lockstep | overlapped |
|---|---|---|
| servers | -22, -7, -25 | -30, -1, -16 |
| uneven | -29, -14, -9 | -20, -30, +15 |
| graphs | +22, +20, +3 | +21, +24, +12 |
| many | -3, -6, -6 | +25, +16, -16 |
| large-trips | -5, -10, -4 | +3, -13, +9 |
| full | -21, -8, -6 | -28, -31, +2 |
| narrow-links (new) | -14, -13, -13 | -21, -15, -20 |
| three-lanes (new) | -1, -10, -9 | +19, +14, -8 |

On the six cases that both rounds have, it moved the mean error from -11% to -5%, but 12 of 36 were
beyond 20%, against 6. So it was taken out. The rounds were not alternated, and the spread is mostly
the machines': in two plans of one job, minutes apart, a trip took 40 and 60 ms. Timing for longer
should narrow that, and was not tried.

## Wrong guesses

- Held-out scoring looked too small to model with care. The first model charged every office the
  job's eight held-out micro-batches, though small offices have fewer, which put traffic about 25%
  too high. It also left out the first scoring's time on a slow link.
- At 1.3B parameters, spacing the scorings by link time alone gave the smallest of 400 offices 125 GB
  to send. The leader spaces them by their whole duration, which the servers' queue sets.

## Planning a job that is resolved

Once a job's unset keys were derived, the plan described a job that nobody would run: one layer, rank 16, a window of 6, and the
client block sent only at checkpoints. It now builds the offices' profiles from the links and two timings, and calls the servers' own
`choose_cut` and `resolve` for each mode. With a cut for each office it times their mean, and scales each office's passes and bytes from it.

A lane kept its layers when it was given a job with another cut, which only the plan does. That was found by reading, not by a test.

**Merges' traffic.** Counting the bytes that the model sent was tried first. In a miniature a small office makes all its trips in its first
window and is never sent a block, so the count depended on the miniature's size. It is now worked out from the number of merges.

**The miniature's size.** 400 offices, 16 busy servers, a billion tokens, made-up timings:

| trips modelled | overlapped, s | lockstep, s | merges as counted, GB, overlapped | processor seconds a mode |
|---|---|---|---|---|
| 40,000 (before) | 128,695 | 229,114 | 979 | 105 |
| 10,000 (chosen) | 129,591 | 235,378 | 955 | 28 to 34 |
| 5,000 | 131,621 | 241,067 | 905 | 12 to 15 |

With quick servers the count was 502 GB at 10,000 trips and 385 at 5,000.

**Shorter deadlines** are a formula, since three more runs of the model would more than double the wait. Each office gets what its own pace allows, and busy servers give all the
same share of their text. Serving all alike was tried, on the evidence of four offices whose largest was held to one server. With eight and both servers full it
said that four would be cut short, where the model said eight. The formula is hopeful where a few offices share servers unevenly: 65% against 59% for those four.

**Pseudonyms** are added whole, as an upper bound. That is exact where the largest office also sets the job's end.

Checked against runs on four cores that other work kept full, so only cases that links limit. The plan's error:

| case | lockstep | overlapped | traffic |
|---|---|---|---|
| `upload` | +4% | -4% | -14% |
| `round-trips` | +16% | -3% | -13, -17% |
| `narrow-links` | -8% | **-39%**, of 10 s | -16, -19% |

The traffic that is missing, about 2 MB in each, is close to what the offices send to time their links, which the plan leaves out.

## The simulator in place of the model

The plan's model is 270 lines beside a simulator that drives the same rules. Both were given the same made-up timings, with no graphs and no time for a step:

| | the model, s | the simulator, s |
|---|---|---|
| 8 offices, limited by links | 40.0 | 38.5 |
| By two servers | 255.6 | 247.0 |
| By two servers of four lanes | 68.4 | 91.1 |
| 100 offices, four servers | 308.9 | 317.9 |

They agree in three cases of four, and the simulator took at most 45% longer to run. But it has one size for all tensors, one time for both passes, and none for a
step or for an office's own cut, all of which a real plan needs. Adding them would move most of those lines and not remove them, so the model stays.

## Larger machines, and a lone pass

`plan` refused more cores than it had. It now scales its timings in proportion, and gives the larger server its own count of lanes. Fitting a serial share from two timings was not built: on two cores that share is mostly noise.
Nothing has checked the scaling against a larger machine.

The model also gave a pass one lane's cores even when it ran alone, which was unfair to lockstep. A lone pass is now timed too, and the passes under way share the cores.

An office's trial held a whole window of graphs beside the loaded server. With one graph, and the heap trimmed between the timings, phi-1_5's plan peaks at 5,106 MiB on two cores, from 10,004.

The main job's billion tokens on phi-1_5, with offices of 4 cores and the largest at 28 Mbit/s. **All are scaled from two cores,** one run each:

| | layers | hours | bottleneck | servers busy |
|---|---|---|---|---|
| 16 x 8 cores, overlapped | 1 to 19 | 15.1 | servers | 80% |
| Lockstep | 1 | 31.6 | versions | 66% |
| Lockstep with `"auto"` | 1 to 19 | 62.0 | versions | 15% |
| 16 x 32 cores with 16 GiB of budget, overlapped | 1 | 10.3 | the largest office's upload | 49% |

So overlap is **2.1 times** as quick as lockstep at its best, against a target of 4, and much of that is the deep cuts. A plan made beside other work gave 18.1 and 33.8 hours.
These take a trip at one layer to cost a server 0.60 s. The real tier's took 1.0 to 1.3 s, on older code, so the hours may be far too hopeful.

`"auto"` makes lockstep twice as slow, since its rule does not know that servers then stand idle while offices compute. Lockstep gets it only if the job asks.

## Against the real size

`plan` gave the main job 28 to 45 trips a second with deep cuts, and [100 machines made 13.2](real-size.md#the-whole-job-with-deep-cuts). Their logs gave these reasons, largest first.

1. **The leader had turned the lag off** in most versions, since the offices' reports made them look like the limit. That halved the pace. The model's offices sent no reports, so it could not see this. With reports, one of two cases fell to 11.0.
2. **The timing machine's cores were quicker.** Scaled from three of them, a server's trip with 16 layers at its office took 0.24 s. The rented servers' passes took about 0.46.
3. **Contributions and news cost a server nothing.** They were in the ratios between offices, but not in the total. Charging them took 26.2 to 24.1, beyond what a first form charged. That form skipped whatever arrived between two passes, which a test on paper caught.
4. **A step and a merge took 5 to 10 s beside full lanes,** against 1.8 on an idle tier. The model now has that factor, of 3.5. It was not measured again once merges ran beside steps.
5. **The slice held a regrouping.** With all sixteen servers in, it made 14.5.

The model now also has unequal servers, servers that measure their own pace, and offices that move. `cut_pace.py` gives it each run's measured pass times:

| steady stretches, trips/s | real | model | lanes busy, real; model | the model's limit |
|---|---|---|---|---|
| The release | 4.39 | 4.2 | 50%; 47% | versions |
| One layer | 13.2 | 12.9 | | servers |
| Deep cuts with the lag off | 12.9 | 11.2 | 68% over the slice; 60% | versions |
| Deep cuts with the lag on, on other machines | 26.6 | 24 to 31 | 100%; 94 to 97% | servers |

The first three were known when the model was changed, so they are a fit. For the last, 24 to 26 was worked out beforehand with the earlier servers, and 31 afterwards with more equal ones and cuts half a layer deeper.
With that run's own cuts, passes had to be 15% longer than assumed to give its 0.57 s a trip, and so its pace.

The second reason cannot be mended from another machine. `plan` still gives 13 hours from those three cores, where the tier's real pace came to 20. It now calls a scaled time "at best", and says how far off one has been.
A server is also timed with all its lanes busy, by the same code in `plan` and in a job. The rented ones then reported 0.047 and 0.051 s a layer, which is what their passes took.

**Moves stay out of the miniature.** With them an epoch of 50,000 trips made 21.7 trips a second, and 25.6 in its middle. Near an end the loads drift apart, and each move holds the data plan's clock for half a minute, which scaling turns into hours.

## Chats, absences, a stated GPU, and what machines need

The main job has chats and absent offices, and `plan` knew of neither. It also could not say what to rent.

| | how it is counted | left out |
|---|---|---|
| Absences | Anchors lengthen every pass by the leader's own `passes_a_version`. The job is also no shorter than its slowest office's time over its share of presence. | Offices that come and go in the model. Its miniature would scale each gap up with it. |
| A round | The model runs again on the chats alone, at the round's batch and lag, with anchors for all other text. It used to take lockstep's pace. | Who needs one, its regrouping and its scoring. |
| A GPU | The stated speed, or the loop's time for a trip if that is longer. Steps take only their exchange. | Everything that only a GPU can show. |
| Needs | The timed process, the budget and the adapter's copies, by arithmetic. Traffic is the model's. | The detector of names, and the installed program. |

On two cores of a busy machine, phi-1_5 with a billion tokens, 3% chats and a quarter away took 6 minutes and 8.9 GB to plan. It gave 38.6 hours at rank 128, 77 minutes a round, and 21 GB and 4 TB each way for a server. That is 14 trips a second. Sixteen real servers made 11 between their regroupings, so it was a quarter too hopeful, against a target of a fifth. Four of them lost nearly half of their time to their hosts.

## One estimate

`recipe.py` and `cuts.py` each had a formula for a trip's time. `pace.py` is now the only one: the recipe's, with the cut's terms for merges, which are 0 at the shallowest cut. We had feared that joining them would move every job's window.
Of 300 drawn jobs, 22 changed, by one or two trips of window or by which offices predict rows. Most of that is the time for coding predicted rows, which the window had left out. The model is too slow to run for each rank and cut, so it stays, for `plan` and as the formula's check:

| `tests/planning/test_pace.py` | the formula's pace, over the model's |
|---|---|
| The servers bind, at two layers and at four | 0.85, 0.84 |
| The largest office's cores bind; lockstep; a link binds | 0.72; 0.70; 0.63 |

The second row is what the formula keeps in hand, since real links never run at their bound. From sixteen real servers' own timings it gave 12.6 trips a second, where they made 14.8.

## Why it was a quarter too hopeful

We had blamed the hosts. But on four real servers' own machines, just after a slice, three plans gave 2,081 to 2,195 tokens a second where the slice made 1,700. A fourth, at a noisy moment, gave 1,040.

| a version's work at a server, at rank 128: seconds of one crowded core | 16 servers | 4 | what `plan` had |
|---|---|---|---|
| The optimizer | 0.6 | 2.6 | Its time on eight threads, as if it were one's |
| Coding and renewing the whole block | 2.1 | 1.6 | nothing |
| Adding eight trips' gradients | 0.6 | 0.5 | nothing |
| Sending and receiving, by arithmetic | 1.2 | 1.0 | nothing |

All are now timed on one core. By arithmetic that lengthens those four servers' version by 5 to 8%. One plan since, on a machine like those of a slower tier of sixteen, gave 4,298 tokens a second. The tier made 3,170 in its 92 calm seconds, so that was **35% too hopeful, and the target is still missed.** The plan takes all servers to be like the one that it times.
Its two modes timed the same trip at 1.81 and 1.41 s, so one plan's noise is about as large as that error. It also leaves out cores that stand idle inside passes while the server's other threads have the interpreter.

A trip of feedback is charged 0.45 of a trip for its pass on the starting model, and its finely coded tensors. That share is a forward pass's, and no job of feedback was timed against its plan.

## Timed on sixteen machines

After [the third table's run](where-the-time-goes.md#the-third-table), each server's machine planned the job. Twelve had finished when they were given back. They gave 10.7 to 19.5 trips a second, and 17.0 in the middle. The tier had made 10.8, and 12.6 in its calmest 80 s.

| cause | measured | now |
|---|---|---|
| Passes were timed for 3 s, which is two trips on each lane | A rehearsed chat comes once in 32 trips, and took 3 to 5% of real lanes' time. Most plans met none, nor any slow spell of their host. A few met one, and were far too gloomy | The job's usual passes are timed eight times on each lane, or for 30 s |
| Lanes stall while the tier's threads have the interpreter | 11 to 16% of the cores, in [three runs](idle-cores.md) | 12%, where lanes are threads beside an exchange |
| Slow servers stood idle | 7% of the lanes' time | [Mended in the tier](slow-for-a-while.md) |

Four more machines then planned it with both changes (0b9bb825), beside [the fourth table's](where-the-time-goes.md#the-fourth-table) and of their kind, before that tier's pace was known.

| | four plans | the tier | too hopeful by |
|---|---|---|---|
| Overlapped, trips a second | 8.6 to 9.5 | 8.1 | **6 to 18%, within the fifth** |
| Without the 12%, by arithmetic | 9.7 to 10.8 | | 20 to 34% |
| Lockstep | 5.5 to 8.8 | 4.8 | 14 to 83% |
| A server's memory, GiB | 21.7 and 23.7, in the two that finished | 16.4, and 19.8 in the third table's run | It is an upper bound |

That is one check. The tier had a later commit, whose lanes stall for only 6%, and its other threads took 8% of the cores where the plan counts about 4. So the sum is about right, and its parts no longer are.
**Lockstep is still far too hopeful.** Its versions wait for the slowest server, real ones differed twofold, and the plan takes all to be like the one that it times. So it understates what overlap gains.
