# One sick server held up the tier

**The problem.** Only a follower that twice fell silent for 6 s sat out. Crashes and shorter freezes counted for nothing, and a new leader forgot the rest.

The figures are single runs of 60 offices and 8 servers of a tiny model, on a busy machine. Goodput is saved tokens a second, over those before the first fault.

| one of eight | release 0.2.0 | now | by which rule |
|---|---|---|---|
| Is killed 3 s after each join, for 90 s | 0.17 | 0.78 | Strikes. It failed three times as a member. |
| Is frozen 5 s in every 8, for 96 s | 0.42 | 0.87 | Time waited. It was drained out after its second freeze, with nothing undone. |
| The same, as the leader | Not run | 0.86 | It timed its own pauses, and handed over. |
| Is frozen 5 s in every 8, or 8 in 30, right after that crash loop | | 1.00, 1.01 | Each freeze begins its term again, so it never rejoined. |

`protocol/probation.py` has the rules. These were the choices.

- **Whom to blame for a crash.** Not the first link that breaks: a healthy member closes its own as soon as an exchange fails. A crash is a new process that joins, when the last did not say that it was leaving.
- **How much waiting is too much.** A fixed sum would put out a healthy server in the end. One of n servers does 1/n of the work, so that share of the time is forgiven, and at least a twentieth.
  One silence counts for 6 s at most, so a single pause of a whole machine puts nobody out.
- **What counts as a silence.** Over 1.5 s, with a heartbeat every 0.5 s. With 10,000 offices the leader's bookkeeping takes 0.9 s at a time, so a lower limit would blame healthy servers.
  A server that freezes for less, however often, is left to the rule for slow ones.
- **The leader.** It blames itself when it has not run, or when most are silent at once. It does not if another server has lately sat out, or a stall that comes with leading would pass the lead round for ever.
- **Where the records live.** In every server's memory, sent with the heartbeats, in times relative to now. The registry would need a stored format and clocks that agree, to save two strikes after a restart of all.
- **A planned restart ends a term,** so that the operator need not wait half an hour for a mended server.

**What the simulator found.** A member that froze before its first report was never blamed, since the leader knew only of those that it had heard. One failed 10 times in 450 s.
And a server that was stopped between two generations had nobody to tell, so its restart counted as a crash. Processes are now forgotten whenever a generation ends in good order.
Such a stop still does not end a term.
