# A planned stop undid the whole tier's work

**The problem.** SIGTERM cancelled a server at once, and `revoke` cut its links. The others took either for a crash, and went back to the last checkpoint.

The figures are single runs of 60 offices and 8 servers of a tiny model, on five cores of a busy machine. Each server gets SIGTERM in turn, 25 s apart.
Goodput is saved tokens a second, over those of the same run before the first fault.

| | rollbacks | regroupings | trips done again | goodput |
|---|---|---|---|---|
| Release 0.2.0 | 8 | 7 | 5,459 | 0.36 |
| Drain and commit first | 0 | 15 | 0 | 0.77 |
| And joins wait after any regrouping | 0 | 8 | 0 | 0.91 |
| Joins wait only after a planned stop, as now | 0 | 8 | 0 | 0.87 |

**The drain** is the one that a join already used. The server says `Leaving`, and exits when its generation is over. `revoke` asks the server to do the same before
it changes the roster. Draining after the revocation was rejected: a revoked server would go on getting tensors, and its copy must not count towards a commit.

**A wrong guess** was that this would be enough. A restart is two regroupings, and each costs about 3 s, in which every office reconnects. That is 6 s in 25.

**After a planned stop, joins now wait** for as long as the newcomers would need to repay a regrouping: 5 s, times the members, over the newcomers, and 30 s at most.
So the next server's departure takes the last one back, and a tier that has been steady lets a newcomer in at once. Counting from the newcomer's arrival would delay every join.
At first every new generation began that wait. A short job then ended without its third server, and a server that had crashed stayed out for no gain.
The price is up to 30 s of one server's work. These servers do not limit the job, so the run does not show it. If they did, it would be about an eighth of 14 s for each restart, against the 3 s saved.
It gains nothing where restarts are over 30 s apart. Keeping offices connected would lower the cost of every regrouping, and `REGROUP_SECONDS` should then fall with it.

**Scoring.** A regrouping waits for a scoring under way, which takes about 100 s at full size, and systemd kills after 90. So one for a departure waits 5 s, and leaves the rest to the next
generation, as a crash would. It still waits where the scores hold up any checkpoint, as when a resumed job's start is scored again.

**Giving up.** The server goes after 80 s in any case. If copies have been lacking for 10 s and no other server is starting, it goes then, or shutting a cluster down would take 80 s a server.

Five servers that grew to eight, of which two were then revoked, lost no trip. One of those two was a member, and its removal cost 3.9 s.
