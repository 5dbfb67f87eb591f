# Landing version 0.2.0

## Why CI refused it

Twice, for one test each.

| test | cause | cure |
|---|---|---|
| `test_the_weights_and_the_audit_both_show_a_broken_ledger` | The test. A polling injector's kill could land before the office had applied anything, or after the last checkpoint. | The office kills itself at its first result, and that very micro-batch must count twice. |
| `test_a_job_that_diverges_stops_at_its_best_checkpoint` | The product: a resume lost the last score, and a finished leader kept its lease. | See [the lost score](bugs/last-score-lost.md) and [the lease](bugs/cancellation.md). |

## Other tests that could fail now and then

| cause | cure |
|---|---|
| Fixtures freed ports that another worker could take. | `tests/ports.py` keeps them bound. |
| Two runs could draw one block of loopback addresses. This was the product. | [It is claimed](bugs/runs-share-addresses.md). |
| A job could end before its planned faults had all begun. | Its offices crawl through their last micro-batches until they have. |
| Jobs whose exact result is checked gave up a late office. | They run with no deadlines, and so no longer show a deadline that fires wrongly. |
| A killed run's server outlived its office, and committed half a step. | All are frozen first. |
| `plan` compared two live timings, and a test assumed K = 10 where K is derived from timings. | A counting clock, and the derived K. |
| A short silence was also the handshake's deadline. | Only the channel has it. |
| A test read the user's cache of the detector. | It has its own. |
| A copy of a server's folder met pruning after a stop. This was the product. | See [its entry](bugs/pruning-after-a-stop.md). |
| The restore test's limit of 120 s covered two imports of torch in turn. A starved server was queued seven times as long as it ran. | Both servers have imported before the limit begins. Beside 14 busy loops on one core the old test ran out of time, and the new one used 26 s. |
| uvloop swallowed the timeout's signal, so a test that hung never ended. | Timeouts use a thread. |

[Replaced tests](replaced-tests.md) has the independent check of these and of every other changed test.

## What was kept, and what was taken back

All of 0.2.0 was kept as the base, at commit 74d567d, and no commit was reverted. [Its new promises](promises-0.2.md) were listed independently.

- Defaults that had not been scored, or kept under 95% of the gain, went back: one layer at the offices, four bits upwards, and a smaller rank and batch for large jobs. Most of the lead in speed on busy servers probably went with them. It has not been timed.
- Attachments are named and not learnt, as the release promised.

## Checks

**The main job,** once, at 380f2a8: pythia-14m on 300 opinions, 16 uneven offices with their names kept, on links of 20-50 Mbit/s, 80-300 ms and up to 1% loss under the stream shaper, three servers and etcd, by `init`, `invite`, `server`, `client` and `export`.
All 1,551 micro-batches were saved, and the audit held. In stock `transformers`, the loss on 61 other opinions went from 4.217 to 3.909.

**What the fixes cost** on that job by `splitlap run`, with SQLite, on 32 idle cores, alternately and three times each:

| commit | seconds | reported gain |
|---|---|---|
| 74d567d | 95.9, 90.8, 86.9 | 0.280, 0.281, 0.282 |
| 591172e | 92.5, 93.9, 84.0 | 0.281, 0.281, 0.277 |

That is no measurable cost. Both commits derive the same settings for this job, so it says nothing of the changed defaults, nor of etcd, many servers or lockstep.

**What the later fixes cost,** timed in the same way, with pythia-14m and two servers. Figures are tokens a second while training, and the reported last loss.

| commit | 250 opinions, 16 offices, shaped links | 5,000 short pairs, 8 offices, no shaper |
|---|---|---|
| 516f320 | 7,286, 8,039, 8,185; 3.589 to 3.591 | 3,040, 3,369, 3,278; 4.168 to 4.176 |
| d4653f2 | 8,221, 8,412, 8,597; 3.589 to 3.591 | 2,785, 2,580, 2,728; 4.170 to 4.181 |

With 400 offices, 16 one-core servers and the built-in model on shaped links, 516f320 trained 44,264, 45,681 and 44,525 tokens a second, and a4bbaf9 43,671, 46,178 and 44,329.
All six jobs saved all 25,280 micro-batches with no rollback, and their exports scored alike in stock `transformers` (0.521 to 0.535).

The overlapped arm of `links` (seed 1, 1.5M tokens), timed in the same way. Training is as quick, and it starts about 8 s later. Lockstep was not timed again.

| commit | tokens a second | seconds in all | reported last loss |
|---|---|---|---|
| 74d567d | 15,417, 15,401, 15,126 | 131, 124, 124 | 3.809 to 3.811 |
| 8a68185 | 15,059, 14,811, 15,628 | 138, 140, 129 | 3.805 |

**Prose against the release,** by the independent test of the model, at 3c78b36, one run each in stock `transformers`: a gain of 0.255 with 16 offices and 0.252 with 100, where the release had 0.155 and 0.132, and plain LoRA 0.199.

**On a GPU,** an H200 with torch 2.11, only the nine tests of the codec's payloads have run, and they passed. The other 40 stopped at a package that was missing there, so no server has run on one.

**The upgrade.** `tests/system/test_system_upgrade.py` has the release's own programs leave a run and a cluster half done. This code finishes, audits and exports both.

**The tests, with 16 workers on 4 cores.** Five runs on the way. The first, before the cures, failed two tests and the second one, all in the table above. The third was void, since its source changed under it. The last two, at 591172e, each failed only one test whose stand-in lacked a new argument.
Of three at 52bc0f6, one passed, one ran into the office fuzz test's guard of 120 s, and a full disk voided the third. All three at a06ce34 passed, in 12 to 13 minutes each. So did `make test` on 2 cores, in 22 minutes.
One more, at 6409681, failed only at that guard again. Its log shows no hang: the job ended after 119 s. Alone on one core the test takes 24 to 28 s. Its limit is unchanged.

## The figures, taken again

[The earlier ones](figures-before-the-fixes.md) were from 74d567d. `benchmarks/` ran unchanged.

**`links` in both modes,** seed 1 at 9381c45, one after the other on 8 cores of a machine whose load was 38 and 63 as they began. Overlapped trained 12,442 tokens a second and lockstep 1,377, and they gained 0.3714 and 0.3721.
Lockstep took 983 s to quality at this seed before the fixes, and once 626 s with an earlier recipe. Against that last time the lead would be 4.3x, under the target.

**`waits`** had 3 cores where it had 8 before, at a load of 25 to 31, so the two tables do not show what the fixes cost. **`faulty`'s six honest arms,** seed 1 at 7285e09 on 1 or 3 such cores, declined no trip and shortened 1 to 8 each.

**On an idle machine of 32 cores,** c8301f4 and 7285e09 took turns at seeds 1, 2 and 3, with eight jobs side by side on their own cores. With all cores busy, jobs took about twice the time that we had planned for,
so many were cut off: at 240 s for c8301f4, and 700 s for 7285e09. The first turn of 7285e09 began while 61 processes of the turn before were still there. Every job that ended had a clean audit.

| gains in nats, by seed | 7285e09 | its baseline | c8301f4 |
|---|---|---|---|
| `crowd`, 16 offices | 0.2965, 0.2948, 0.2929 | pooled: 0.3092, 0.3144, 0.3060 | |
| in lockstep | 0.2926, 0.2946, 0.2910 | the same | |
| 100 offices | 0.2942, 0.3005, 0.2927 | pooled: 0.3133, 0.3108, 0.3107 | 0.3026, 0.3030, 0.2997 |
| its seconds, on 6 cores | 208, 188, 201 | | 219, 184, 195 |
| 400 offices | 0.2798, 0.2922, 0.2838 | cut off | |
| `uneven`, of the pooled gain; in lockstep | 99.5, 99.3, 97.6%; 99.1, 99.2, 97.4% | | |
| `late`, of the gain with all present: a tenth; a third; the largest | -, 98.9, 99.5%; -, -, 97.7%; 99.8, 99.7, 100.1% | | |
| `links`, overlapped: tokens a second; seconds in all | 6,490, 7,308, 7,034; 287, 244, 260 | | cut off in all three |

**What the latest fixes cost.** `crowd` at 100 offices is as quick, but **gained less at each seed, by 0.8 to 2.8%,** and now just misses its target. Repeats of one seed had earlier differed by about a point.
Both commits made 170 versions, with contributions equally late. We found no cause in the changes to the recipe and the optimizer, and had no time to bisect.
Run again alternately on an idle machine at one seed, c8301f4 gained 0.2978, 0.3006 and 0.2998, and 78056ff 0.2922, 0.2950 and 0.2920, with the same recipe. So the 2.5% is no noise.
Both train on as many tokens, within 0.1%. They hold out and order documents differently, and contributions were a version later at 78056ff in those runs. Neither was tested as the cause.
`links` was then timed alone, on 8 cores of an idle machine, alternately. c8301f4 trained 8,182, 9,224 and 9,462 tokens a second, and 2ce0378 8,576, 8,316 and 8,846. The median is 7% lower, within the old range.

400 offices had gained 0.289 to 0.299 before the fixes. Against the pooled gains of the 100 offices' text they would now keep 89.3, 94.0 and 91.3%, for a target of 91%.
The arms with no figure were cut off or never reached.

## Running the first cases on this code

An independent rerun of all 123, at 2a70cfd to fed3185, had 120 hold. The case of [a revoked server](bugs/revoked-server.md) with no other, and [`client_block`](bugs/too-few-updates.md), fail, and both are known issues. One of the two for [merges that multiply](bugs/merge-multiplies.md) has no verdict, since the factor that it fits no longer exists.

The last rerun, at 78056ff, had 118 hold, counting [`recital`](bugs/names-recited.md), which ran apart at 6409681. The lone revoked server and [restarts every 25 s](bugs/job-never-ends.md) fail, and are known issues.
`client_block` fails too: 96 offices gained 0.110 nats, but its one-office control gained 0.058, under the 0.1 that it demands.
The merges' case has no verdict as before, nor has that of [an adapter beside its base](bugs/adapter-beside-base.md), which stops at the refusal that is its fix. A rerun an hour before gave the same, except that `recital` ran out of its 30 minutes on crowded cores.
[`poor_link`](bugs/one-office-holds-up-the-rest.md) held, after failing twice on three cores at c8301f4.

Many need their set-up mended, and each bug's file says what it gave. The usual causes:

- Pseudonyms replace their marker words. Give `--keep-names`, or `local.pseudonymise = false`.
- etcd over `http://` is refused beyond loopback, so rigs with network namespaces need certificates. `cluster.json` has a checksum.
- An export of pairs must be asked through its chat template.
- Inviting a name again needs `--replace`, and revoking a server may need `--erased` or `--now`.
- The default optimizer still learns at the rates that were meant to ruin a model, so the cases of [a lost score](bugs/last-score-lost.md) and of [scores that do not compare](bugs/scores-that-do-not-compare.md) need Adam at a higher one. The [two bad offices](bugs/two-bad-offices.md) must be made to send NaN, and the [cut-off follower](bugs/cut-off-follower-ignores-revoke.md) needs four servers.

## The last check

Each part was done independently, on one machine. Losses are those of stock `transformers` on unseen text.

| part | commits | result |
|---|---|---|
| The record against the promises: 400 offices, 16 servers and the built-in model under faults, twice | 470a195, 28dd164 | All 23,037 steps were saved once. The loss fell from 6.50 to 3.93. |
| The same with pythia-14m and a few offices, with stops and recoveries, twice | 28dd164, 2ce0378 | Nothing was lost or applied twice. The loss fell from 4.41 to 3.47 and 3.51. |
| A cluster that 23ec46a left a third done, upgraded by the changelog, on etcd with and without TLS | 3bccb8d, 682545c | All four jobs saved 679 of 679, audited clean and exported (4.023 to 3.94). Only the servers that moved to TLS needed new invites. |
| The main job from a wheel, with the sources hidden: 16 offices behind a shaping proxy | 470a195 | 547 of 547, a clean audit, and 4.023 to 3.813. |
| `make demo`, and the README's `run` and `compare`, in a fresh clone | 3bcd55f to 28dd164 | All passed. |

The servers' weights were computed again for about 65% of the large runs' steps. Three checkpoints were first off by 0.15 to 0.19 of a trip, against a limit of 0.15, and by at most 0.07 once the checker's fit had 30 rounds for 8.
The cores were saturated, so times of recovery were not judged, and the memory budget was never strained. The systemd units were not run.
It found [a rule's date that was replaced](bugs/born-before-a-date.md), [an unexplained wait](bugs/resumed-job-gathers-unexplained.md) and [a recovery that checks too little](bugs/recover-trusts-servers-that-cannot-be-asked.md).

Leads that nobody followed: a `stop` that was accepted but not yet obeyed was lost with etcd, once. By reading, a step back deletes a `stop` given to a complete job, and a `resume` on an old snapshot may lift a hold that only a stopped server knows.
