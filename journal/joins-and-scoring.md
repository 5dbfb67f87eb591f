# What a scoring may hold up

Figures are the simulator's, in single runs, unless they are said to be of the real size.

## A join

At the real size a killed server was back only after three minutes, since its regrouping waited for a scoring. That is the usual case and not bad luck: the generation after a death scores its start at once.

Four servers, 32 offices and scorings of about two minutes. One server is killed, and starts again 20 s later:

| | from its start to its joining | from the kill to the next score | trips in 300 s from the kill |
|---|---|---|---|
| The join waits for the scores | 110 s | 120 s | 484 |
| It waits 5 s, as a departure does (chosen) | 19 s | 182 s | 449 |

So this buys a prompt return, and **not throughput**: the part of the scoring that was done is done again.
A server should serve within a minute of its return.

One run of real processes, with offices slowed to score in about 27 s, killed a server during the base model's scoring. It joined before that had ended. The base was then scored afresh, and the audit was clean.

Not built:
- Cutting a scoring short only while few scores are in. Offices score side by side, so their scores come late and together, and the count says little of the work done.
- Finishing the older checkpoint's scoring in the next generation. That keeps only the scores that are in, for the same reason few.

Servers that came one by one could now cut every scoring short, and a ruined model would go unseen. So once scores have been owed for five minutes, a join waits as before.
It also waits where the scores hold up any checkpoint, since a drain would then stop training for nothing.

## Servers that missed the start

In one run at the real size the job began with 12 servers of 16, and the last two had loaded 80 s after the first. Their joining cost the tier 35 s.
The first idea was to wait longer for them. But their memory stayed at 1.1 to 1.2 GB, as during a probe of the model, for about 70 s after the job had been resolved. On the quickest server that stage took 15 s.
Two of the three sets of probes serve only to resolve the job, so a server now gives them up at the next layer once another has done that. By [their processor times](stop-and-start.md#loading) those two are 13 of 27 s.
The run was not repeated, and why those machines were so much slower is unknown.

## A stop

Seed 965 had a stop of over 55 s. The guess was a long last scoring. In fact one office was connected but hung, and owed nothing for which it could be cut off. Each round waits 10 s for it:
three rounds for the base model, one to catch up, and three for the last checkpoint.

An office answers in order, so one that has left three rounds unanswered cannot answer a fourth first. Its server now skips it until any answer comes, however late. That stop takes 29 s.
Cutting it off was rejected: while nobody trains, that happens after 10 s, so a short pause would cost the office its vote.

An office that always answers, but each time after over 10 s, still gets every round.

## Leaders that resigned

After a kill with 5,000 offices on four servers, two leaders resigned within 5 s. A leader stood down if most servers had not dialled it within a second, and survivors may be busy for longer with their offices' sessions.
That run was not repeated. In the simulator, all survivors but one pause at the kill. Each cell has the resignations, the regroupings and the longest gap in updates, with the leader killed and then a follower:

| | 4 servers, pauses of 2 and 4 s | 8 servers, pauses of 1.5 to 4.5 s |
|---|---|---|
| Before | 1, 2, 6.6 and 7.3 s | 2, 2, 11.0 and 11.9 s |
| Wait up to 6 s for a majority | 0, 2, 6.4 and **11.4 s** | 0, 2, 11.1 and 11.3 s |
| Once most are late, wait that long for all but one (chosen) | 0, 1, 7.3 and 7.7 s | 0, 1, 7.6 and 8.3 s |

The 6 s count from when the others last got through, so a leader that was cut off stands down as soon as before.
