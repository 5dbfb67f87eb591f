# Tests that were replaced or changed while fixing 0.2.0

The independent check of the tests read every edit since commit 74d567d to a test that already existed, and to the
simulator. Edits that only follow a new signature or add a check are left out.

| Test | Why it changed | Verdict |
|---|---|---|
| `test_a_disk_that_hangs_stops_neither_training_nor_saving` | Repair now copies to every server after a stop, so it was switched off. | Weaker. Repair runs again, its copies are marked, and any other download fails the test. |
| `test_a_job_that_diverges_stops_at_its_best_checkpoint` | It asserted that later checkpoints are dropped, which was the bug. Its rate was also made constant. | The assertions are stricter, but the workload was easier. Three of its four cases have their old workload again. See below for the fourth. |
| `test_a_run_that_is_killed_and_resumed_ends_with_the_tensors...` | A server that outlives its office rightly commits half a step, so all processes now stop together, with no deadlines. | Weaker: nothing showed that a killed run takes its nodes with it. `test_a_run_that_alone_is_killed...` now does, with the usual deadlines. |
| `test_a_job_saves_every_micro_batch_and_learns` | K follows measured timings, so 10 was not the job's bound. | Right, but it allowed any K. A case with K = 10 and a cap of 32 were added. |
| `test_a_job_does_not_end_far_above_its_best`, `test_a_score_is_not_set_against_one_on_text...` | A rise must now exceed 2 / sqrt(tokens), so their scores have 256 tokens. | The rule is weaker on purpose: 0.3 nats on 24 tokens no longer ends a job. The first has 8-token cases again, in which 0.45 does. |
| `test_the_whole_blocks_norm_clips_every_servers_part`, `test_an_overflowed_gradient...` | They asserted that an overflow is skipped in silence. | Right, but no tier met an infinity any more. `test_an_overflow_in_one_servers_part...` was added. |
| `test_a_running_office_follows_a_restored_job` | Its backup skips `.*.draft` files, which can vanish during the copy. | Same fault and assertions. A plain `cp -r` just after a stop may still report such a file. |
| `test_recipe.py`: two removed, two rewritten | They asserted batches that grow for speed, and unscored bits and ranks. | As strict. The new ones pin exact batches in both modes. |
| `test_only_a_coarse_output...`, `test_cut.py` | 4 bits now need cancelling, and the cut `auto` must be asked for. | As strict. Both sides of each rule are asserted. |
| `test_a_holder_repairs_its_damaged_copy` | `tend` is gone. | As strict, with `test_a_server_finds_and_replaces_a_damaged_copy_by_itself`. |
| `test_a_knock_finds_the_closed_door` | A bare socket no longer passes. | Stricter. |
| `test_an_office_joins_every_server...`, `test_a_revoked_server_neither_joins_nor_answers` | They asserted that any server's list replaces the office's. | As strict, with `test_revoked_servers.py`. |
| `test_another_clusters_folder...`, `test_the_largest_commit_record...` | The first asserted a takeover. The second had short names. | Stricter. |
| `test_mail.py`, `test_pdf.py`, `test_word.py` | Attachments, empty pages and pages with an unread style sheet are named and not learnt. A page with a thin drawn line is read and named. | As strict. |
| `test_system_faults.py` | Offices crawl at the end until every fault has begun, and the broken ledger's kill comes on an event. | As strict: the same faults, and none can be missed. |
| The sync tests in `test_system_mathematics.py` and `test_system_epochs.py` | No office is given up for a busy machine's delay. | Accepted. They inject no fault. |
| `wire_helpers.py` | The guard against hangs is 280 s, and a handshake has no deadline. | Accepted. The test of a mute link keeps its 60 s. |
| The simulator's office | Its version counts every change of its weights. | Stricter. |

## SOAP at rate 5, with a falling rate

This workload has no fixed ending. In 17 runs on two cores, 14 of them four at a time, the last checkpoint was 0.05 to
0.30 nats above the best. Seven ended as diverged, five as complete with the best handed over, and five as complete with
the last handed over, since the rise was within chance (0.07). So it cannot assert "diverged". That case keeps the
constant rate, and `test_a_blow_up_that_a_falling_rate_mends_in_part...` has the old workload. It now also asserts that
only a rise within chance is handed over, that the export is of that checkpoint, and that the audit is clean.

## Made steadier

- `test_screening.py` and `test_operator_can_read.py` drew the codec's rotations and random labels with no seed.
- `tests/lab/test_run.py` gave a whole run 60 s to start training. Only pytest's limit applies now.
