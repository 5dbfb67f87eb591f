# The first consent sized the job, and a job that all declined never ended

**Found by** the independent review, and the check of its leads.

**How it showed.** Of four offices with `require_consent`, the smallest accepted first. The job began at once, was sized for that office alone, and could end without the others. A job that every office declined stayed "running".

**Cause.** An office that had yet to consent was taken to have refused. And only a leader ended jobs, but none leads before an office has joined.

**Fix.** An undecided office is awaited like a late one, and counted in the job's size. People consent over days, so the gathering also lasts until as many are ready as undecided, or a grace has passed with no arrival.
A gathering with declines and no office ends the job as incomplete: after `gather_seconds` if all have refused, and otherwise after the grace. `resume` offers it again.

**Not chosen.** Asking an undecided office for its size, which reads its files without consent. Gathering until all have consented, since one of 400 would hold up the rest for a week. At first a tie waited too, and the retest found that one office of two then kept the other from starting.

**Cost.** An office that never consents delays the ending by its grace, unless it is dismissed. If most never do, they delay the start by a grace too. A server's restart renews its own count of the gathering's wait.

**Left.** An office that has not come is still taken to be like those that have, so a late one that is far larger leaves the job sized too small.
To see what sizing it again could gain, an office with 95% of the text came late, on real nodes with pythia-14m. Each row is one run, and each gave all 72 of its answers.

| | rank | batch | rate | gain on prose |
|---|---|---|---|---|
| On time | 64 | 6 | 0.0019 | 0.228 |
| Late | 16 | 1 | 0.0018 | 0.192 |
| Late, with the right batch from the start, and the keys that follow from it | 16 | 6 | 0.003 | 0.208 |

So it would win back under half. The rank cannot change once a step is saved, and the job file promises that derived keys stay. It was not built.

**Tests.** `tests/operator/test_declines.py`.
