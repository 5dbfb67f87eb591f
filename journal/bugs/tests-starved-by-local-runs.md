# Tests timed out with 16 workers on four cores

**Showed as** five timeouts in one run. Four of the tests take 17 to 28 s alone, and a quarter of a core should have made that about 110 s, not over 300.

**Cause.** With `sched_autogroup_enabled`, Linux shares the cores between sessions first. Each local run, relay and SQLite keeper starts its own, while all 16 workers were in one.
The fifth test, a rolling upgrade, took 329 s alone on one core, since each new node imported torch beside a job in training. After its timeout, its nodes trained on for the rest of the run.

**A wrong guess.** The upgrade timer's `sync --file-system` seemed to wait for other tests' writes. It takes 0.16 s.

| change | before | after |
|---|---|---|
| A session for each worker, whose processes end if it crashes | | See below |
| The rolling upgrade forks its servers | 329 s on one core | 112 s on four, with 193 s of processor time |
| The search for a stale gradient begins at a seed that has one, in two tests | 52 s | 1 s |
| The timer's test wheels leave out unused packages | 28 s | 22 s |
| Compiling the source first. Not kept. | 5.9 s to import a server | 6.3 s |

These are single runs on a busy machine.

**Still open.** In the next whole run those five passed, and three others timed out while making progress: a comparison, `test_one_enrolment_serves_many_jobs`, and the upgrade from 0.1.0.
The first two take about a minute alone, and local runs no longer get more than their share. Three more workers ran beside the last two. The comparison's runs now share one fork server. The others need splitting.
