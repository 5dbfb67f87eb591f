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

**Still open.** In the next whole run those five passed, but nine others failed, all in its last third, when every worker was running whole jobs. Those no longer get more than their share, so the sessions may only have moved the timeouts.
Three more workers ran beside all but the first two, so this run was the harsher one.

| test | failure | since |
|---|---|---|
| A comparison | Timeout | Its runs share one fork server. |
| Lagging gradients | [An office took 12 s to restart](an-office-waits-at-a-server-that-sits-out.md). | The count allows for that. |
| Many jobs on one enrolment, the upgrade from 0.1.0, quarters, a large job's deaths, specialists, and seeded faults with etcd | Timeouts | Nothing. They need splitting. |
| A job that diverges | One office connected after checkpoint 24. The servers had resumed from the best, 20. | Nothing. The test counts offices too. |

## Traced, at 219e251

`tests/system` alone, so that all 16 workers ran whole jobs on four cores, took 12 minutes in one run: 113 passed and two reached pytest's limit of 300 s.
The upgrade from 0.1.0 took 236 s, a large job's deaths 219, the seeded faults with etcd 218, the specialists up to 148 and the diverging jobs up to 159.

The two were the cases of `test_the_model_that_is_handed_over_gives_every_offices_answer`, and neither hung. Their servers' logs show 1 to 2 micro-batches a second until the text ran out, at about 230 and 250 s.
The first then scored for a minute and finished, and the second was still in that last minute.
