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

## The second check: commits f351233 to 3c78b36, and 2cbbb6a

The simulator and its referee did not change.

| Test | Why it changed | Verdict |
|---|---|---|
| `test_tight_budget.py` | Scoring by a sample is gone, and its bound of 8 s on the first save went with it. | Weaker: that save came after 14.9 s. The bound is back, and [the product meets it](bugs/first-save-waits-for-base.md). |
| `test_system_specialists.py` | It was put in lockstep, and then gained a packed case, both with a fixed merge period. | Weaker: no case had the default period. The first workload is back as a third case, with the same bar. |
| `test_a_server_that_lost_its_disk...` | Two deadlines of 5 and 6 s became 60 s. | Weaker. The real ones are back. It now starts as a server does, which tries again, so a busy machine cannot fail it. |
| `test_a_job_that_diverges_stops_at_its_best_checkpoint` | SOAP at 5 ended below its best, and at 100 too near the limit. SOAP at 1,000 and Adam at a million took their places. | Right, with the same assertions. SOAP at 100 is now a case of `test_a_blow_up_that_a_falling_rate...`. No test has SOAP at a constant 5. |
| `test_few_sit_out...` | If d cannot reach c, now c sits out and not d. | Right. The old tie went by name, and kept the server that could not be reached. |
| `test_apart.py` | pytest's limit is 900 s. | Accepted. It guards against hangs, and the job's faults and assertions are the same. |
| `test_the_caller_gets_its_own_network_back_unchanged` | Files that earlier tests left may close meanwhile. | Accepted. Leaks are now found by name and not by number. It would miss a lab that closed a caller's file. |
| `test_restore.py` | Its servers import torch before the story's limit starts. | As strict: the same limit, fault and assertions. |
| `test_plan.py` | The plan counts what times a link, so one link has 19 ms and is not timed, and one test subtracts 12 probes. | Right, with the same tolerances. The former xfail expected 2 MiB for tensors of one byte, which no office sends. Its successor is within 1%, both ways. |
| `test_protocol_conduct.py` | The line removed in 81277f3 was an xfail mark. | Stricter. It now also asserts that it saw a pass. |
| `test_offices_that_were_away_do_not_take_the_base...` | Seven of twelve score, where a sample of four did. | Right. There are no samples, and four that were alone gave no verdict in the old code either. |
| The other tests of scores | Brief scores are gone, and absent offices are taken to gain in proportion. | As strict. |
| `test_base_identity.py`, a former xfail | It expected the old weights' output. Now the pass must fail. | As strict: no wrong output counts, at an office or a server. |
| The former xfails of older pairs, renamed files, PDF filters and the first server's disk | Fixed. | As strict or stricter, each with its old case. |
| `test_holding_up.py`, an xfail | It tries two start times. | Stricter. The bug is still open. |
| `test_optimizer.py`, `test_codec.py`, `test_rehearsal.py`, `test_replica.py`, `test_recovery.py`, `test_office_client.py` | A shorter own step, a mask in tensor 1, sums for each layer, a fuller backup, and a process that keeps its number. | As strict. Each pins the new exact value. |

Of the new tests, none is triggered by a delay or depends on unseeded numbers. `test_every_point_of_the_curve...` could
have passed with an empty curve, and now cannot.

The specialists' packed case failed during this check, and was left as it is. On one core, with a bar of 80:

| an office's own step, as a share of the rate | right, % |
|---|---|
| 0.05, before 3bd03d6 | 100, 100, 100, 100 |
| 0.015 | 100, 100, 100, 100 |
| 0.005, from 3bd03d6 | **50**, **25**, 100, **75**, 80 |

The cause turned out to be [the order of the trips](bugs/short-job-learns-in-runs.md).

## The third check: from 7984953

The simulator and its referee did not change.

| Test | Why it changed | Verdict |
|---|---|---|
| Short system jobs with several offices | No edit, but they now derive a window of 2 or 3, where they had 4 to 6. | Weaker. The window is 6 again for the rogues, the full server, the diverging jobs and three cases of `test_a_job_saves_every_micro_batch...`, which then reach K = 10. The jobs with kills, pauses and hung disks are long enough to keep theirs. |
| The three tests that need a ruin | Adam's rate went from 5 to 20, and SOAP's from 1,000 to 100,000, held constant. | Right: the old rates no longer ruin every run. With a window of 6, Adam at 20 ended 0.53 to 0.74 above its best in five runs, against a bar of 0.15. Both old rates are now cases of the next test. |
| `test_a_blow_up_that_a_falling_rate...` | No edit, but an office's own steps are shorter. | Empty: SOAP at 100 ended 0.22 below its start, so nothing blew up. In one run each it now ends 1.15 above at 10,000, 0.33 at 100,000 and 0.37 with Adam at 5. At 1,000 it ends below. |
| `test_sharing.py` | The modelled rival takes seconds to refill the queue, and half is due after 30 s, not 20. | Weaker, and accepted on the [real links' figures](bugs/starved-uploads.md). The rule holds for a rival that takes 30% of the link in a look. At 60%, or with the old model's queue that never empties, the office leaves it nothing. No real upload was seen to do that, but several at once were not tried. |
| `test_the_first_save_does_not_wait_long...` | The second check moved the 10 to 20 s from the save to the score. | Stricter. The silent office is still awaited, and the save must come within 8 s. |
| `test_optimizer.py` | The shorter own step. | Stricter, with no absolute tolerance. |
| `test_a_damaged_copy_of_the_registry...`, `test_a_bad_payload...`, `test_no_text_is_called_held_out...`, `test_a_last_checkpoint_that_nobody...`, `test_protocol_mutations.py` | A hold after damage, a measured time in the hello, a digest in the export, a wait of 60 s, and a renamed function. | As strict. |
| The former xfails of verdicts, a first trip's hang, long added documents and a covered word | Fixed. | As strict or stricter. That of offices that come back gained the steps that its story needs, and the opposite case. |

`test_offices_score_the_kept_best_again...` needed its checkpoints 0.03 apart, and its last two were 0.04 apart, so one slow score
could fail it. They are now 0.12 to 0.5 apart, and every repeated score is checked. The heap's strict xfail is steady: 38 of its 64 seeds
fail, the same in four runs, and one is enough.
In `test_moved_etcd.py` most tests gave a real etcd 2 s to answer, which a busy disk can miss. They now give it 60 s.

## The fourth check: from 8a68185 to a06ce34

| Test | Why it changed | Verdict |
|---|---|---|
| `test_no_loss_of_scores_frees...` | It demanded that every checkpoint handed over stays, which was the unbounded growth. | Outdated, but too loose: it passed if too many were freed. Three must now remain, and the first and last may not go. A new test covers the oldest, whose protection could be removed with no seed failing. |
| `test_a_server_listens_beside_an_empty_etcd...` | The renewal has its own task. | Right, and it fails without the renewal. It no longer checked that the text is the same, and does again. |
| Two tests in `test_machines.py` | A caller must now know the invite. | As strict: the revoked caller knows it, so only the revocation refuses it. |
| `test_packed_neighbours.py` | Few chats are now packed loosely. | As strict, on the same tight packing. |
| `test_changes_between_runs.py`, `test_upkeep.py`, `test_format_2_recovered.py`, `test_system_rogues.py` | A stub, a thread and two imports. | As strict. |
| The former xfails of a negated rare answer, a replaced record and a bare label | Fixed. | As strict or stricter. |

Can the bound on held checkpoints lose a best model? Random histories were run with seven offices, of which two disagree with the rest.
In 2,500, the best of those that most had chosen was always kept. In 24 of 1,500, the kept ones were at some point worse for most offices than without the bound.
In the two that were traced, a stop had handed over a checkpoint that only the two had scored, and their own scores freed it, as the manual says.

`test_lost_checkpoints.py` left the leader 5 s for a census and 10 s before a second search, and now no deadline passes.
`test_reasons.py` compared everything that was logged, and now only its own logger's lines.

## The fifth check: from 3c144b8 to 9c74344

No test was removed.

| Test | Why it changed | Verdict |
|---|---|---|
| `test_a_run_scores_nothing_that_its_starting_model...` | Its second job had a line that the first never taught, which is now rightly scored. | Outdated, but the new one was weaker: it passed if only unchanged documents were known again. Both documents are regrouped again, and it now fails then. |
| `test_the_size_is_estimated_before...` | A size is now micro-batches and tokens. | As strict. It now checks the tokens too. |
| `test_introduction.py`, the fixture of `test_earlier_jobs.py` | The same pair, and a new argument. | As strict. |
| `test_a_part_of_a_file_that_can_no_longer_be_read...[filter]` | Its filter had no criterion, so its rows were hidden by hand. | The old workbook was wrong. The assertions are the same, and a new test has the old workbook. |

The tests of 0034e04 were run on a06ce34's source, without the new argument. The three cases of added text, the new system prompt and
the notice fail there, each for its own reason. The edited paragraph and the common exchange pass: they guard against a fix that goes too far.

The xfail `test_a_backup_outwaits...` replaced `time.sleep` for every thread, so any other thread's sleep made it pass, and so fail the suite.
That was reproduced, and it now replaces only the recovery's clock. The new tests of recovery give the same results with leases that end at once.

## Since 0.3.0

The independent test of the fixes read these differences. Of the first six rows, it found that a change to `test_a_file_is_not_withdrawn_as_it_is_being_saved` hid a regression, and that `test_kills_wipes_and_edits...` was weaker in part. The first is 0.3.0's again, and the second runs all its seeds without a reread, and asserts the exact set of files.

The independent tests of each group of fixes read the later rows. They found them as strict, but where a row says otherwise.

| test | why it changed | what replaces it |
|---|---|---|
| `test_a_moved_file_is_withdrawn_though_a_larger_one_takes_its_place`, `test_a_file_that_leaves_a_folder_before_that_is_excluded_stays` | Expected failures that now pass | The same, unmarked |
| `test_a_moved_file_is_named_once_if_a_larger_one_takes_its_place` | It asserted that the sealed file is only named, the opposite of that expected failure. Its assertion is reversed. | `test_a_running_office_sees_a_move_though_a_larger_file_takes_its_place` |
| `test_a_file_is_not_withdrawn_as_it_is_being_saved` | Its save replaced all the text while a sealed file changed, which now counts as a move that leaves a stub. | The same assertion, with a save that keeps the line and adds one |
| `test_kills_wipes_and_edits_in_mid_preparation_lose_and_repeat_nothing`, odd seeds | It required that a restart takes edits unasked. | The same assertions with `reread="changes"`; without it, `test_the_rest_of_a_reading_takes_nothing_that_was_filed_later` and `test_folder_histories.py` |
| `test_an_office_reports_only_the_kind_of_what_stopped_it` | A full disk no longer ends the client | The same assertions, with the run ended at its first pause, and `test_a_client_outlasts_a_disk_that_is_full_as_it_sets_up` |
| `test_the_revocation_list_is_in_the_only_encoding...`, and the stand-in channel of `test_own_tensors.py` | They follow new signatures | The same assertions |
| `test_breaking_a_rule_is_caught` of the life cycle | New events redrew every story. Three searches stopped at seeds that fail with no rule broken. | The same mutations, eleven from a later seed that fails only with it. The seeds that failed anyway showed a bug, and are a test of its fix. Three mutations run with that fix's rule off, since it covers them. |
| `test_a_salvages_lines_end_a_log_only_if_they_leave_no_gap` | Its log had no `resume`, which now marks one that was emptied. | The same assertions, with a log that begins as a real one does |
| `test_every_promise_holds_under_random_faults` of loans; `test_an_office_whose_preparation_hangs_uses_up_its_grace`; `test_a_job_trains_through_a_broken_release_to_a_sound_one` | 0.3.0 had loosened them | Their earlier seeds, grace and assertion. The loans' scenarios are 0.3.0's. |
| `test_each_micro_batch_counts_once_while_lenders_are_paused_cut_off_and_killed` | 0.3.0 had spared the leader, and cut the notes to 16 | 50 notes, and a second case that strikes only the leader |
| `test_nothing_is_lent_or_settled_where_moves_can_even_the_load` | 0.3.0 had cut it to 200 trips | Not restored: the whole job lends 7 of its 240 passes, as its last trips are accepted. |
| The starts of `--deaths` and `--membership` | 0.3.0 had put their faults later | They stay so. What they skip is two expected failures in `test_open_limits.py`. |
| The expected failures for a second office, `roster.json` and `memfd_create` | They pass | Unmarked. The first has real installations in place of a mock. |
| Four expected failures in `test_copies_of_tests.py`, `test_rows_as_meant.py` and `test_new_text.py` | They pass | The same, unmarked |
| `test_shifts.py` | Shifts are gone | `test_crew.py` has its tests of outcomes, with the restarts' twelve seeds again. Their grace stays 14 turns, which is the default at two turns a day. Eight tests of the blend, the rates and who is in which shift went with those rules. **Looser:** a finished group that never returns to score no longer puts the model in doubt, and `test_however_little...` has other draws. |
| Two tests of the cut rate in `test_absent_offices.py`, and of a crash in the blend in `test_system_shifts.py` | Neither exists | The test of answers now demands a handover with no doubt |
| `with_known_gradients` | 0.3.0 had switched absences off in it | It runs with them on |
| `test_salvage.py`, `test_verdicts.py`, `test_anchors.py` | Turns replace shifts in their set-up | The same assertions, but three tests of anchors are rewritten for each office's own |
| `test_only_the_lost_servers_offices_dial_again` | It took a move that evens the load for a redial | It checks a moved office's connection as it moves |
| The simulator's limit on a drain | It was off during a balance | It is off while an ending waits for the other group's scores |
| `test_no_gradient_of_a_is_applied_more_than_k...` | One step of B is kept in hand for the end | **Looser:** at K = 10 it asks 10 steps of B, and not 12. Ages and cover are as before. |
| `test_folder_histories.py` | A later job that begins in an outage now awaits the share | Its model expects all of that text, with the same seeds |
| `test_system_lag.py`, `test_a_small_office_that_never_comes...`, the life cycle's referee | They follow the fixes | The reference steps with all its weight, the reserve is 0, and no checkpoint worse than the base is the best |
| The cases of "Bundle 2001" and "orla venn wrote:" | 0.3.0 had inverted them | They assert again that the line is dropped |
| 0.2.0's expected failures of pseudonyms and files | 0.3.0 had deleted them | They are back by kind in `test_still_wrong.py` and `test_unsettled_files.py`, or pass |
| `test_an_office_consents_to_a_job_and_again...` | It asserted that a job ends while a consent is lacking | It asserts that the job waits, and then completes. |
| `test_all_decline.py` | The expected failure passes | `test_declines.py` |
| The simulator's `--membership`, and `test_nothing_is_called_saved_in_an_outage...` | An outage now pauses training, so that no revoked office trains on | **Looser by design:** training is required in its first 10 s and within 20 s of its end. Nothing may be undone, and no office be kept 16 s into it. |
| `test_a_drain_whose_checkpoint_cannot_be_saved_is_given_up` | It required a rollback | No rollback, a gap of under 10 s, and a join once there is room |
| Six expected failures of revocations and sick servers | They pass | Five are unmarked. That of a server which nobody can tell allows it 12 s. The `story` fixture lifts that limit, which the simulator checks. |
| `test_a_dealt_run_sees...`, `test_open_screens.py` | The expected failures pass | The first sets its file's time ahead, which is an easier case. The second has a real capped model. |
| `test_a_disk_that_hangs_stops_neither_training_nor_saving` | It failed a full run, and 1 of 25 under load. It forbade "regrouping" at the end by searching the whole log, where an office that calls before its server is ready has that word. | The same search, from the office's first training on. |
| `test_a_resume_that_overtakes_a_stop_is_not_lost` | It hung in a full run: it awaited a regrouping, which a lifted stop no longer needs | The same assertions, after a regrouping or six more checkpoints. |
| `test_a_model_with_no_balance_gives_every_offices_answer...` | Its successor had scoring on, so no job of turns ran without it. | `test_a_job_that_nobody_scores...` has its workload and answers again. It does not ask for the doubt, which came from the blend that is gone. |
| The uncapped case of `test_open_screens.py` | It was the control of a stand-in for the model, which a real one replaced. | `test_screening.py` has wrong labels without a cap. |
| Two tests of a style sheet's counters | Their sheets never incremented a counter, so a browser shows 0. | The same assertions, with resets and increments |
| `test_reread_histories.py`, three tests of `test_rereading.py`, one of `test_office_commands.py` | They required that an office with no record adds nothing, which lost its text. | **Looser by design:** a passage may come twice across a lost record, or if it was learnt in part. Every new passage must now be added, and no learnt one held out. The case with a manifest keeps its old assertion under `max_epochs`, and is an expected failure without. |
| `test_deal.py`, `test_folder_histories.py` | A run withdraws where it refused to resume. The client tries the rest twice. | The refusal is asserted for a deal with no `sources.json`. The model tries twice, in eight more histories. |
| Six expected failures of rereads and exclusions | They pass | Unmarked. Two now pause between their steps, and their cases with no pause stay expected failures. |
| The expected failure of a replaced invite, and two assertions of `test_new_etcd.py` | Those pinned the bug: an invite's key was its member's, and an older folder only warned. | Both are reversed. `test_a_replaced_invite_is_shut_out...` has a real etcd. |
| The expected failures of a registry that takes no writes, and of `status` in a regrouping | The first asked a function that the fix does not use. The second passes. | `test_a_leader_that_cannot_commit_makes_way_only_if_another_could`, and the second unmarked |
| Three expected failures of `test_tiny_laggard.py`, and that of an unscored model | They pass | Unmarked. The scene now also gives the three offices their missed turn. |
| The expected failure of skewed clocks, and the life cycle's simulator | The first was arithmetic alone | `test_registry_clock.py` has a real etcd. The simulator has the same draws. **Looser:** its registries' clocks are only a second apart. |
| `test_anchors.py` | Anchors may take more of the budget, so that each office has some. | The new rule's exact bound, up to a quarter, and a test of the sixteenth where that suffices |
| The expected failure of checkpoints beside a poor link | It counted time with nothing to save: 72 of the last drain's 102 s. So it would still fail. | Every gap, from when the checkpoint was due and had work, at two speeds |
| The expected failure in `test_system_dealt_text.py` | It passes | **An easier case:** the run is held until it has seen the exclusion. |
| The expected failures of a tight bound, a very small pilot and seed 182 | They pass | Unmarked |
| `test_an_ending_names_an_office...` | A limit now waits for that office's first step. | The same assertions, with that wait off |
| `test_a_cell_is_read_through_its_format` | It asserted that a fraction is read as 1.5. | 1 1/2, as it shows |
| `test_a_micro_batch_has_the_same_weight_in_a_version_of_any_size[adam]` | Adam's first step ignores a gradient's size. | **Narrower:** it measures in mid-job, with the same sizes and tolerance. |
| `test_a_first_turn_ends_with_anchors...` | Anchors are renewed after each turn, now that the offices' layers move. | **Reversed by design:** it demands later recalls, where it forbade them: one for each office and turn at most. |
| The expected failure `test_the_offices_layers_learn_from_a_laggard` | Its flag is gone. | **Looser:** a test and an expected failure of the leader's order alone |
| `test_a_slight_rise_from_before_a_laggards_first_step...` | Its fix left a late office out of a complete model, and was undone. | **Looser:** an expected failure again |
| The expected failure `test_a_late_offices_long_chats_fit` | It passes for an invited office. | A unit test, a whole job, and an expected failure with many offices |
| `test_the_caller_gets_its_own_network_back_unchanged` | It failed a full run, as `contention.py` listed the process's threads at that moment. | The same assertions, without the two paths that only that file opens |
| `altered_nodes.py`'s known gradients | The step has new keywords. | As strict: it passes them on. |
| `test_handover.py`'s comparison of verdicts | A verdict has a further field. | As strict: it compares the same four. |
| Two tests of the undone rule for plain SGD | The rule broke the recorded weights. | Deleted with it. Its expected failure is back. |
| `test_trip_lengths.py`, `test_system_long_chats.py` | The offices no longer set the longest trip. | **Reversed by design:** an outlier is learnt, where it was skipped. |
| `test_cut.py`'s facts | They name phi's 2,048 positions. | The same assertions on an easier input. A new test has the shallower cut of a longer model. |
| `test_a_pilots_doubt_stands...` | A doubt now needs a score behind it, or it withheld sound models. | **Looser by design** |
| The expected failure of the bound on held checkpoints | Its assertion passes. | A stricter test, and an expected failure that asks for more |
| The known gradients, and the canary's wiretap | An office can trace a graph again, and blocks are sent spliced. | As strict: the tap still has every byte. |
| `test_generations_leak_no_members...` | `resume` now asks the servers, so it runs off their loop. | **Slightly looser:** the bounded pool that answers it is not counted. |
| The expected failure in `test_bequests_in_an_outage.py` | The copy is now made before the outage. | **Reversed by design:** nothing is handed on during one, and the spare is asserted. |
| `test_the_offices_layers_are_guarded_for_a_pilot...` | A connected pilot renews its anchors. | Its pilot is now switched off. **Reversed by design** for a connected one. |
| `test_few_pairs_still_reach_many_steps...` | Few chats fill 128 micro-batches. | A stricter floor. Tight packing is asked for only from 256, on three times the chats. |
| `test_a_recovery_restores_a_decline...` | It was split. | As strict |
| The simulator's absences | Servers keep spares. | It checks them too. They are copied at once, so jobs without any are rarer. |
| The expected failure `test_the_batch_suits_a_large_office_that_comes_late` | The batch changes in the stored job. | As strict, with `test_sizing.py` and `test_system_resizing.py` |
| `test_uncommitted_copies.py`, and a test of a lone office's wrong labels | Their fixes could lose a saved copy, and declined honest text. | Undone with them. The expected failures are as they were. |
| The expected failure `test_one_epoch_of_a_hundred_chats...` | With looser packing, 204 chats gave 2 to 12 of 12 answers, so it did not fail every time. | 108 chats gave 1 in each of five runs. |
| `test_an_office_that_is_nearly_done_finishes_first...` | Its rule stalled the others, and is gone. | **Looser:** the pilot's anchors are checked in 80 versions, where it was 190. |
| `..._joins_at_half_time_weigh_more` | A small office now goes last. | **Slightly looser:** larger offices, and the last 50 trips are unchecked. The small one has its own test. |
| `test_limit_at_night.py` | Its fix let a tiny office train on without end, and was undone. | An expected failure |
| `test_a_detector_that_nobody_supplies...` | It saw the machine's own cache, which may hold the detector. | The same assertion, with an empty cache |
| The expected failures of mail that is quoted in part, and of a grid's empty box | They pass. | The same assertions, and more cases of the grid |
| `test_limit_at_night.py` | Fixed for offices with under a sixteenth of the text. | The same two cases, which pass, two more, and an expected failure for a larger office |
| The expected failures of a ruin with scoring off, or with the offices away | They pass. | The same assertions. The second's history names its `checkers`. |
| The expected failure `test_a_registry_that_takes_no_servers_writes_is_ridden_out` | It was deleted with no fix, as the independent check found. | Restored as it was |
| `test_a_server_whose_disk_proves_full_only_after_its_return...` | The server must return before its save is late. | It crashes, where it restarted, and only that failure is allowed. Checked independently. |
| The life cycle's referee | It follows the new rules. | As strict or stricter, by an independent reading |
| The stand-ins in `test_system_disks.py` and `test_lost_checkpoints.py` | A commit says whether its checkpoint holds a sum. | The same faults and assertions |
| Three tests of drawn lines, links and the not sign | They depended on the machine's fonts. | The same assertions, with a pinned font or a stored PDF |
| `test_with_no_server_up...` | `check` now waits for restarting servers. | The same assertions, with that wait set to 0 |
| Three cases of a cited name, a car's model and a cell's name | Their new rules let real names and dockets stay, and were undone or narrowed. | **Looser:** expected failures |
| `test_only_the_server_blocks_gradient_grows...` | Its deep cut now raises weights of 3 and 6. | Weights of 2, 4 and 12, at the same tolerance. Not checked independently. |

## Since 0.4.0

An independent test read these differences. Checked at `cb1e0511`, against `e79c7379`. "Old test" means that it was run on the new code. The other rows were judged by reading.

No promise gained an exception. *Fresh* and *accepted* now also cover anchors. The existing exception to *complete*, for client halves that wait, now also applies to a stopped SGD job.

| test | why it changed | check |
|---|---|---|
| `test_spreading` | It now uses a one-layer model, so that no scoring is under way at the stop. | **Looser:** it hides a failure. Two old tests fail with "a drain took 30 s". The earlier code fails alike if stopped at another moment. |
| `test_protocol_scenarios`, moving offices | It keeps the one-layer model. | The same workload as before. The old test passes, so that is not needed. |
| `test_crew`, restarts between turns | Training no longer waits for lost anchors. | **Looser:** if both servers restart, any doubt passes, though only one seed of six has one. One restart now relies on spare anchors. The old test fails 8 of 12 seeds. |
| `test_crew`, a first turn with lost anchors | The same. | **Looser:** on purpose. It now requires that the turn starts at once, and that the anchors come back. |
| `test_crew`, a very small pilot | The same. | **Looser:** its outage fell from 150 s to 5 s. With 150 s the model is now withheld, which this test no longer covers. |
| `test_crew`, two groups | The notice names offices that have not checked the model. | **Looser:** it takes the expected names from the result. Five of six old cases still pass. |
| `test_crew`, servers of the last release | A score can now clear a turn without anchors. | **Looser:** on purpose. It requires a doubt only if the model really forgets. |
| `test_crew`, no room for anchors | The old budget no longer leads to a doubt. | The same check, at a budget of 5 trips instead of 8. |
| `test_crew`, a finished group | The limit is now the start of the next turn. | About as strict. The old test passes. |
| `test_crew`, a latecomer's weight and a small office going last | Rounds replace both rules. | Deleted with the rules. Rounds mend only chats. |
| `test_crew`, recalls and guards; `test_opposition`; `test_roll_call`; one of `test_open_limits` | Anchors no longer age, slow the offices' layers or run inside a step. | Deleted with that code. An expected failure now passes, and anchors that are too old are caught. |
| `test_tiny_laggard` | Any clear rise counts as forgetting, unless the office counts its answers. | **Looser:** three cases against false doubts are gone or inverted. So is an expected failure whose known issue is still open. This withholds more models, not fewer. |
| `test_membership` | The servers come in another order. | As strict: the same servers. |
| `test_anchors`, `test_laggards_in_a_row` | Anchors were rebuilt. | As strict, with new checks of age and lag. **Looser:** on purpose, they may take an eighth of the budget, not a sixteenth. |
| `test_merge_leak`, `test_upkeep`, `test_new_etcd` | SGD's merges wait, and revocations are kept and passed on. | Stricter: two expected failures now pass. `revoke` keeps trying where it gave up. |
| `test_system_membership` | A stopped SGD job keeps client halves in a waiting sum. | As strict: weights and sum must hold each micro-batch once. The old test fails, since it ignores that sum. |
| `test_system_mathematics` | SGD's merges wait for cover. | **Looser:** SGD's comparison with unsplit training turns that wait off. `test_cover` checks the wait alone. |
| `test_system_shifts`, `test_system_turns` | Anchors are sent while teaching, not recalled. | As strict on answers, and stricter on age. Shifts now look for the second group's anchors, not the first's. |
| `test_system_bequests`, `test_death_after_a_pilot` | Anchors need a frozen layer, and so a deeper model. | As strict or stricter. The server leaves once it has eight anchors. |
| `test_system_long_chats`, `test_system_specialists` | Rounds are off where one pass is measured, and one test exports the last checkpoint. | As strict. The old long-chat test fails only as rounds add to its count. |
| `test_system_small_table` | Rounds teach the table. | Stricter: an expected failure must now pass. |
| Simulator's referee | Jobs have rounds, and can end as incomplete for an absent office's wrong answers. | **Looser:** only in jobs with chats, for drains, stalls, endings and doubts. The new rounds scenario checks those waits and endings. Stricter on anchors. |
| Simulator's default model | It has a frozen first layer, as new jobs do. | Few seeds now have one layer. With the old model, 344 seeds pass. |
| Other changed tests | Names, mocks and imports follow the code. | As strict. |

These changed after that check. A second tester read their diffs at b3cae5ef. It found `test_spreading`, `test_reasons` and `test_scoring_memory` as strict, and these **looser:** `test_crew`'s restarts and very small pilot (expected failures where cases passed), its `versions` fixture (held means ordered, not drawn), and `test_system_answer_verdict` (the state is no longer asserted).

| test | what it is now |
|---|---|
| `test_spreading` | It keeps its original one-layer job. The stop that meets a scoring is an expected failure. |
| `test_protocol_scenarios`, moving offices | It has the default model, as before. |
| `test_crew`, restarts between turns, and a very small pilot | No doubt is allowed at any seed, and the outage of 150 s is back. Seed 11 and that outage are expected failures. |
| `test_crew`, two groups | The expected notices are written out. |
| `test_tiny_laggard` | It is 0.4.0's again, with its expected failure. |
| `test_system_answer_verdict` (new in this release) | Its model could learn both offices' wordings, so once nobody lost. Both now ask the same questions. With only one question, both offices counted a near tie as right in one run of four. So the loser is checked against stock `transformers` in a job with no rounds, and a job with rounds need only end and name one of the two. |
| `test_reasons`, `test_scoring_memory` | Their stand-ins follow the code, with the same assertions. |

## With the higher rank, feedback, and no reserve for a majority

A tester who wrote none of these read their diffs at a622571d, and ran some of the old forms.

| test | why it changed | the check |
|---|---|---|
| `test_absent_offices`, a late office | A majority no longer keeps text back. It is now three tests. | About as strict. The old case lost its assertion of mixing, and sync mode. |
| `test_crew`, five tests of restarts and lost anchors | The job would end before their faults, so the lone office now has half of the text. | **Narrower workload.** Seed 11's expected failure went with it, and `test_a_very_small_pilot_sends_its_lost_anchors_again` keeps that bug. One against three was then put back in one of them. |
| `test_crew`, two groups, the last release, and scores | Where the mock's anchors hold nothing, a job may end as diverged. | Found looser than needed. They again require a doubt exactly when the model forgot. |
| `test_offices_that_wait_for_each_others_anchors_send_their_own` | Seed 281 has no recall now, and its model is withheld where it was handed over. | Seeds 312 and 439 are stricter. **281 is a regression,** kept as an expected failure. |
| `test_crew`, no room for anchors, `by_turns`, an anchor that is too old; `test_tight_budget` | Fewer anchors, and a score from an office's own end clears it. | **Slightly looser:** more seeds, or a sum over four. |
| `test_crew`, not unchecked, and anchors' share of passes | | Stricter. |
| `test_salvage`, a large job's deaths | The first is now salvaged. | Stricter on rollback. It lost its check of the moments' freshness. |
| `test_salvage`, one version in eight, and the simulator's check | The eighth is now of the whole job, as the promise words it, and not of its versions so far. | **Looser** in that, and stricter in that every death must be salvaged. |
| `test_lone_answers` | Fixed. | Stricter. `test_families` and `test_earlier_jobs` keep their assertions, but bypass the new rule. |
| `test_system_epochs`, too little text | It asserted that more epochs cure it, which was the leak. | Right, but it no longer shows the notice clearing. |

These have had no independent check. Only the first two and the last concern faults.

| test | what it is now |
|---|---|
| `test_wire_fuzz`, a bad frame | It is one byte over the new largest frame. |
| `test_lanes`, a gradient crosses a pipe | That pipe is gone. `test_lane_process` checks the same through a real process. |
| `test_lag`, lanes wait for no version | Its control, with no lag, now reaches 64% of capacity, so that bound is 70% and not 60%. The cause was not traced. The lag's own bar is unchanged. |
| `test_kernels`, `test_blocks` | The adapter is in int8 too, so two tolerances grew: from 1.5 to 3%, and from 8 to 10%. |
| `test_system_answer_verdict` | The card must name the same offices as the ending. |
| `test_protocol_graphs`, `test_cut`, `test_recipe`, `test_evaluate`, and the tests of rated rows | They follow the new rules for room, cuts, bits, recital and feedback. |
| `taking_turns`, the clock of the shifts' tests | It hung once: the tier regrouped just after dusk, and dawn waited for that generation to start, which needs an office. Dawn now breaks whenever nobody is awake. Faults and assertions are unchanged. |

A later tester read three of those: `test_lag` and `test_system_answer_verdict` are **looser,** and `test_protocol_graphs` is stricter.
The changes to `test_open_limits`, `test_system_survivors` and `mortals.py` were read with `test_salvage`'s, and follow from the same rule: a large job's first death is salvaged. The simulator's allowance for a step's time had no check.

## With lessons, deferred steps, and joins without a checkpoint

A tester who wrote none of these read `git diff 37dc5a19 ba080515`. The shifts' test changed since its kill came at the third commit, which on a quick machine is the job's last, so that no anchor could follow.

| test | what changed | as strict / stricter / **looser**, and why |
|---|---|---|
| system/test_system_survivors: `complete_through` | Compares a salvage with the merges of all earlier generations, not of its own | as strict: the commit is now logged by the next generation. Same bound (`last - 1`), still no rollback |
| system/test_system_survivors: `..._survivor_dies_too[leaders]`, `..._two_deaths_with_older_moments` | Add a return from memory. The dead stay down until the last salvage has begun | stricter: one more path, same counts and tolerance. A dead server's quick return during those deaths is now only in `[lenders]`. |
| system/mortals | The deaths "to store" and "before its commit" follow the commit into the new generation. `CollectiveError` is ignored in the dying server's last send | as strict: each death must still happen |
| system/test_system_shifts: `..._gives_every_offices_answer` | Kills the holder of client-2's anchors when idle at the first night's end, not server-1 at the third commit. The evaluator is patched not to wait for sleepers, and hours are polled every 0.1 s | stricter in its victim, and anchors must follow the crash. **looser** in timing: the death is in an idle tier, and the real wait for a sleeping scorer is bypassed for every user of `taking_turns` |
| system/test_system_membership, test_system_memory | Signatures | as strict |
| protocol/test_failover: `..._leaves_a_slow_server_out_...` | It must now leave in both cases, by one hand-on, with no failure and 95% of three quarters of the pace. Slowed at 120 s, not 20, and given 400 s, not 280 | stricter in its assertions, slightly **looser** in time (measured: it leaves after 30 and 49 s). Follows a changed rule |
| protocol/test_failover: `..._start_does_not_wait_long_for_a_loading_server...` | A large job waits 20 s, not 45. The small job's case is gone | as strict, for a changed rule |
| protocol/test_membership: mutation "an outage has no limit" | Deleted. `test_an_outage_is_ridden_out_for_five_minutes` is new | **looser**: the limit has a unit test only, and no simulated check notices its loss |
| protocol/test_membership: mutation `the_lease_is_never_renewed` | Deleted with the members' lease | as strict: the mechanism is gone |
| simulator/tier `_check_revocations` | The lease's clause is deleted. "A blind member keeps no offices" stays | **looser** by one clause, whose mechanism served 0.3.0. The clause left covers the promise for today's servers |
| server/test_sites_and_revocation: `test_revoke_waits_for_a_member_that_may_be_riding_out_an_outage` (8 cases) | Deleted. `test_upkeep: ..._outwaits_a_server_that_cannot_be_told` gains `revoke c --now` and a third server | **looser**, with the same mechanism: the five minutes' wait is neither made nor tested. The short wait is tested more |
| protocol/test_crew: `test_training_goes_on_beside_servers_of_the_last_release` (two crashes); server/test_waiting_merges: `test_no_merge_is_held_beside_a_server_that_would_step_on_it` | Deleted with `can_hold` | **looser** only for a tier mixed with such older servers |
| protocol/test_crew: `..._cleared_after_a_restart` | No longer xfail, same seed. A new test has both deaths at once | stricter |
| protocol/test_salvage: mutations | "one copy" follows the code. "no commit" and "offices first" are new | stricter |
| protocol/test_salvage: `..._two_agree_on...` | Two more cases, and checks the holders | stricter |
| protocol/test_salvage: `test_too_few_survivors...` | The last resume and the salvage's commit must both be within 2 s | as strict |
| protocol/test_salvage: `..._disks_fail_roll_back_and_train_on` | Waits for unsaved work first, times the rollback from the death, and wants one failure | as strict or stricter: same 2 and 8 s |
| protocol/test_salvage: `test_a_late_copy_of_a_salvage_is_no_copy...` | Was a direct test that a late `Stored` is not counted. Now a scene, which asserts that generation 3 took the number and that the slow disk has it in the end | **looser**: it no longer delivers a late `Stored` itself, or asserts on the holders. It leans on the referee's `require_copies` |
| protocol/test_salvage: `..._after_a_turn_is_in_doubt...`, `..._one_version_in_eight`, `..._gathers_only_at_its_cuts...`, `..._older_leader...`, `test_slow_disks...` | Through the real leader; signatures; one more assertion; moved | as strict |
| protocol/test_sick_servers: `..._takes_no_servers_writes...` (xfail) | No lease in its set-up | as strict |
| protocol/test_open_limits: a copy that was never committed | The leader's case now passes. The follower's stays xfail | stricter |
| protocol/test_rounds: `..._a_pupil_that_has_gone...` | Expects one more round for the office that stayed | as strict: still an exact list, for a changed rule |
| protocol/test_rounds: `..._no_round_beyond_its_terms...` | The server asks for exactly the chats' count, where it asked for 20 of an office with 12 | **looser**: this no longer shows that an office refuses numbers beyond its own. The new test of a lesson's length checks the leader's cap |
| protocol/test_answers: `test_free_form_answers_need_no_round` | Near misses among free-form answers now ask for a round, and the state without any is `free-form` | as strict, for a changed rule |
| protocol/places-0.3.0.txt | Two fields are renamed, in the same places | as strict |
| protocol/test_spreading: `test_so_it_does_if_the_stop_meets_a_scoring` | No longer xfail. A new strict xfail says that the stop still waits the scoring out | stricter on paper, but the cause that the old xfail named is still open |
| protocol/test_poor_links, test_absent_offices, test_ruin_in_turns, test_tiny_laggard, test_verdicts, test_loans; server/test_gathering_outage, test_lost_checkpoints | Renames and mocks | as strict |
| protocol/test_lag: `test_lanes_wait_for_no_version...` | Without lag under 0.6, not 0.7 | stricter |
| protocol/test_recital_verdict: `test_one_office_that_recites...` (with faults) | 3 of 4 passages, not 50 of 99. Lying offices are new | as strict |
| server/test_lagged_steps | The shortened rate's tests give way to the deferred step's. The tests of a lower bound for large batches, and of a longer warm-up, are deleted | as strict for the new rule. The steep direction has one seed |
| server/test_salvaging: `..._momentum_does_not_move...` | Also with lag | stricter |
| server/test_waiting_merges: `..._sum_of_unknown_age...` | Builds its old state with today's merges | as strict |
| simulator/deaths `_one_at_a_time` | Waits for a failure, and not only for a new generation | as strict: the limits are unchanged |
| simulator/deaths `_churn`, `_storm` | Half of the seeds are now large jobs | stricter in paths. Each seed's history is new, and small jobs get half of the seeds |
| simulator/referee `is_whole`, `commits` | Split, and also run on every salvage | stricter |
| simulator/member | New: no `Welcome` from unsaved work after a crash. Moments count as missed unless the merge awaited them | stricter |
| simulator/server `_checked` | "Undone work came back" also allows the last generation's own start. It writes the `salvage` line into each old member's log itself | as strict for the first, which a salvage that outlasts a death needs. The simulated audit cannot notice that real line's loss |
| simulator/member `_merged` | Unchanged in this: a merge always has its tensors | a gap: the real `_at_merge` can return None, which is how the rollback on a join to two members got through. It was closed in e9fa791a |
| simulator/rounds, answers | Follow the lessons. "claimed" offices report a falling loss | as strict |

Another tester read the later changes, up to cf51eb09, and found that no assertion had become looser in them.

| test | against 37dc5a19 |
|---|---|
| `test_failover`, the slow server | As strict. It must be out within 100 s. |
| `test_membership`, the outage's limit | The mutation is back. Read, and not run. |
| `mortals.RETURN` | It is held open by the leader's state, and not by sleeps. It turns expulsion off. |
| `test_salvage`, a late copy | Still **looser.** It delivers a late answer only before the next poll, and one after it would count as a holder. No real path to that was found. |
| `test_rounds`, an office's terms | Still **looser.** An office no longer bounds a round's number of trips, and sends empty ones beyond its lesson. `test_lessons` bounds the text. |
| `benchmarks/record` | **Looser** on purpose: a chat may come 32 times in a round, and a job may end as diverged. Stricter on lags, which it could not see before seed 18. |

`benchmarks/pseudonyms/errors.json` allows more needless replacements since [the sieve](sieve.md), and no more misses. That had no independent check.

## With locked sums, long facts, and scoring beside the save

A tester who wrote none of them read these, from daea5802 to c0741fdf.

| test or checker | change | verdict |
|---|---|---|
| test_rounds: `..._no_round_beyond_its_terms` | An office bounds a round's trips again | stricter, which ends the looseness above |
| test_waiting_merges: `test_a_checkpoint_holds_no_sum_of_too_few...` (xfail) | Replaced by the passing tests of test_locked_sums, and an xfail for 0.4.0's invites | stricter |
| test_open_limits: `..._while_the_start_is_scored` (xfail) | Passes in test_salvage, with more assertions | stricter |
| test_system_membership, test_system_survivors | No sum may be in the clear, and all must open. They open them with the product's code | stricter, with the same tolerances |
| test_lessons, test_page | More assertions | stricter |
| test_crew, test_copies, test_upkeep, test_lost_checkpoints, test_chat_table, test_families, test_probe | Mocks and patches follow the code | as strict |
| simulator/tier | The time allowed grows by `copy_seconds`, which is 0 in every old scenario | as strict |
| simulator/member | A score that runs ahead is compared with the barrier's merges, and not with a committed checkpoint | a little **looser** there. test_scoring_ahead covers the commit |
| test_lone_answers: `..._labels_among_long_notes...` | Its labels alternated at random, which is a grid, and now follow a word | **looser**: the old input fails under the new rule for grids |
| test_braid's fixture | Turns off the trial of one connection for the older tests | **looser**: no test drives that trial from real reports |
| `benchmarks/record`: locks and scores | Searches every disk for open sums and keys, and recomputes offices' scores | stricter |
| `benchmarks/record`: waiting sums | Accepts a locked sum that is never applied, if no office with its key was there and the ending has its exact count | mixed |
| `benchmarks/record`: `_require_lags` | Leaves out a lag whose change is over four times the error, after a false alarm in seed 27 | **looser**: wrong lags that nearly cancel are missed |

After that reading, no fault test was changed or deleted. In test_statements, which is new in this release, an expected failure was narrowed and two examples of advice were reworded to fit the rule for policies.

## With vouching, thin sums, and regroupings that wait for live servers

Three testers read parts of the differences from f25bd8f3, at 9518be5e and 8d4963eb. An independent checker then read those of the fault tests, the simulator and `benchmarks/record` again, up to 898192da, and these are the checker's verdicts. None of the four wrote any of it. Several tests that were found looser were made strict again, and each row is of the last state. The tests were read and not run, but where a row gives a measurement. New tests have no row unless they were eased later.

### Fault tests

| test | what changed | verdict |
|---|---|---|
| test_salvage: `..._the_start_gets_its_score` | Three offices had to score the start by 60 s, on seed 0, which failed after a fix. Now one of eight seeds must manage that, and all by 120 s. In each, the start's evaluation must be the first, and come by 60 s | **looser** in time and in its seed. At a45fabff, seeds 0 to 3 were measured at 95, 78, 77 and 77 s. Its author found that the old rules met 60 s in only 9 of 20 seeds. The checks of the salvage are unchanged |
| test_system_locked_sums | Deleted with the locks, and then put back as test_system_saved_sums, without its case of an old invite | as strict: the same stop, backup, restore and counts. The lost case concerned only the locks |
| test_system_recovery: `..._killed_and_resumed_ends_with_the_tensors...` | No edit. For a while its entry replaced the noise that fills a thin sum | as strict: the real noise is back, and the tensors must be equal to the bit |
| test_system_own_cuts: `test_a_learns...` | The same kill, with the noise switched off. The count of news moved to a test with no fault, `merge_every=1` and no checkpoints | as strict on the weights. Slightly **looser** in that news are not counted after a death |
| test_system_survivors | No waiting sum is added before each micro-batch is counted. Except under SGD, no kept checkpoint may hold one | stricter, with the same faults and tolerances |
| test_system_membership | It reads the waiting sum in the clear, as 0.5.0's did | as strict for the count. It no longer wants that sum locked, and under SGD it is not |
| test_system_last_merge | Its first run stands for an unfinished upgrade, by a patched flag. It wants "complete", in place of a notice that is gone | as strict |
| test_last_merge: the wait for a key after every server's restart | Deleted with the locks | as strict with test_system_last_merge, which resumes on a saved sum |
| test_locked_sums, and test_enrolment's test of the offices' secret | Deleted with the locks, for test_thin_sums | **looser** under plain SGD and during an upgrade, where a checkpoint again shows a lone contribution. test_last_merge has both as expected failures |
| test_salvage: deferred steps among the missed versions | Deleted with deferral | as strict: test_owed_steps shows that nothing is deferred |
| test_owed_steps (new, then eased) | It wanted what 0.5.0 had deferred to be taken once after an upgrade, and now wants it dropped. Its case of a salvage under a new lag went | **looser** than its first form, for a changed rule |
| test_waiting_merges | An ended job must have A's gradients in its weights, at K = 0 too, and an old checkpoint's sum is stepped however thin. An expected failure now passes | stricter |
| test_waiting_merges, test_salvaging, test_widening: `has_stepped` | Deleted with that property | as strict |
| test_recovery: `..._server_that_was_down_stays...` (xfail) | It had two servers, and saves with one holder, which no tier makes. Its successor has five and three, and wants a refusal that names the silent ones, then both cures | as strict, and it passes. Two histories still cannot be joined, so `--checkpoint` gives that work up, as asked |
| test_former_registry: `test_a_move_keeps_a_step_back...` | The old registry must be unchanged but for its owner, which the next test checks | as strict |
| test_lasting_facts (new, then changed) | After a step back, a finding of recital in a later checkpoint must hold the model at once | stricter |
| test_last_release | It upgrades from 0.5.0 as well as 0.4.0 | stricter |
| test_failover, test_sick_servers | Views name the live servers, and one test gives servers up through `Muster`. `..._do_not_outnumber_a_leader` renews its view before its poll | as strict: an old view now ends the lead, which has its own test |
| test_page: `test_consent_is_only_to_the_job_that_was_shown`, `..._pauses_for_a_reread` | They feed in the client's `State` and `Reread` | as strict, with test_told_states, in which a real client tells both. No test joins the two ends. A stale consent must still be refused |
| test_page: `test_no_other_site_can_press_a_button`, the withdrawn model | A GET is redirected, and must still start nothing. The warning must outlast a restart | as strict, and stricter |
| test_lessons: restarts and lost records | Their file is vouched for, and terms are in passes, with the same counts. A seeded test of lost records is new | stricter |
| test_exclusions, test_dealt_withdrawals, test_folder_histories, test_reread_histories | Patches follow the code, and a mock clock is read once more | as strict. The old ones set `REST_A_LOOK = 0`, so only new ones try the look before each tensor |
| test_upkeep, test_lost_checkpoints, test_new_etcd, test_cover, test_format_2 | Mocks, patches and imports | as strict |

### The simulator and the record

| checker | what changed | verdict |
|---|---|---|
| `simulator/member`: waivers | A round's client half is waived, and may not be merged. Its server half must be in the sum, or on a loan that is still open | as strict outside rounds, and stricter on privacy |
| `simulator/member`, `office`: feedback | A refresh no longer makes feedback fresh | stricter |
| `simulator/referee` | A dismissed office's text need not be saved, and one that never came may leave a job incomplete | as strict: no older scenario dismisses, and "complete" still needs its work |
| `simulator/tier`, `mixed` (new) | While offices keep arriving, for about the first 120 s of a fifth of its seeds, any scoring resets the limit on a drain | slightly **looser** than the other families, for a known issue that has an expected failure. No older scenario is touched |
| `simulator/server`, `links`, `world`, `scenario` | Distances, late views, knocks, refused calls and orders | stricter. They draw nothing from an older seed |
| `simulator/lifecycle/operator` | A recovery knows whose folders it was given, and may now be refused for silent servers | as strict. Any refusal was already accepted, and recovery must still succeed in the end |
| `simulator/answers`, `rounds` | Offices send a census, and one of free-form chats vouches for none | as strict. No simulated office has both kinds of chat, or any that is not judged |
| `benchmarks/record`: sums | No trip may wait in the export, and none in a checkpoint. Steps must fade as the momentum does. `locks.py` is gone | stricter on those, and it still searches every server's disk. **Looser** in that SGD's checkpoints are exempt, and anchors' parts may vanish at a checkpoint. It does not check the noise |
| `benchmarks/record`: rounds | A round's client half must be waived, and never merged | as strict. All its chats are now vouched for, so no other kind meets a fault |
| `benchmarks/record`: blackouts | They wait for any save, and not for a saved sum | slightly **looser**: under SGD, a blackout may now meet no waiting sum |
| `benchmarks/record`: an office's counter | A new learner forgets the last one's gradients, after a false alarm in seed 902 | as strict: only a new learner sends `HeldOut` |

### Tests that inject no fault

| test | what changed | verdict |
|---|---|---|
| test_system_mathematics, and the tests that use its reference | Both sides draw a known noise, and the reference steps at the logged checkpoints | a little **looser**, at the same tolerance and deadlines: the real noise is not run, and the reference follows the product's log |
| test_system_epochs: too little text; test_replica: very little text | They want the offices' layers trained, with the noise switched off, and with frozen servers too. The resumes went with the notice that they checked | stricter |
| test_system_specialists: a merge waits for enough words | Too few words may now be stepped, but only at a checkpoint and with noise | as strict for the changed rule. It reads the log, where it read the export |
| test_lagged_steps, test_step_size | A step is shortened and not deferred. The test of the whole rate in a flat direction is deleted | **looser** for learning, by design. The swing's factor of 3 is now against a step 2.2 times as long |
| test_rounds: `..._only_do_harm...` | The same total harm comes in one round, or in two as before | stricter: it has both cases, and counts the rounds |
| test_rounds: noise and contradiction | Exactly one round, not two, and both offices end as stuck | as strict, for a changed rule |
| test_answers: seven tests of when rounds stop | Deleted, for test_round_gains | **looser** in two cases, which are now expected failures: a loss that falls again after a flat round, and noisy labels whose loss falls |
| test_answers: the others | States follow the census, unseen chats ask for no round, and a history keeps its last two checks | as strict, for changed rules |
| test_policy | Terms are in passes, with four new tests. The refusal of rounds beyond the job's, or under SGD, moved to test_lessons | stricter |
| test_lone_answers | 0.5.0's rule for holding out is back. Its tests of a grid and of long facts are expected failures, the first in test_vouching | **looser** than at f25bd8f3, for files that are not vouched for |
| test_statements, and the tests of the guess in test_chat_table, test_marking and test_lessons | Deleted with the guess, for test_vouching | as strict for what the product still does |
| test_system_answer_verdict, test_system_recital, test_system_feedback, test_compare_figures, test_scoring_memory | The free-form office must be named. New cases, and a figure under its new name | stricter |
| test_system_fixed_answers, test_chat_table, test_families, test_long_chats | Their facts are vouched for, and patches follow the code | as strict. No long vouched chat is packed for a lesson |
| test_rated_chats, test_layouts, test_misread_files, test_recital, test_merge_leak | They follow the new rules for columns, and new signatures | as strict |

## Changes up to 0.5.0 that had no check

The sections above list these as unchecked. The same independent checker has now read each in its own commit, and ran none.

| test or checker | what changed | verdict |
|---|---|---|
| `simulator/tier`: a step's time (03f6a54e) | Every limit grows by three steps at the slowest server's pace | as strict: a step takes no time in any older scenario, or drawn seed. Only two tests of test_failover get more |
| `taking_turns`: dawn (1c1a22ae) | After a hang, dawn no longer waits for an idle tier while nobody is awake | slightly **looser**: a tier that stays busy with no office used to hang the test. Saves and scorings are still awaited, and the faults and assertions are the same |
| test_wire_fuzz: a bad frame (96272c2f) | One byte over the new largest frame, where it had 40,000 | stricter: it is at the very limit |
| test_lanes: the pipe (6c365836) | Replaced by test_lane_process | stricter: both tensors cross to a real process, in more sizes, and its death is tried |
| `benchmarks/record`: the fit of lags (63d38bec) | After seeds 25 and 26 failed, a better fit counts only if some other lag has a share of 0.1 or more | slightly **looser**, with good reason. A wrong lag has a share of 1, and [all 149 that were planted](records-under-faults.md) in seed 26 were still caught. It was eased again after seed 27, as recorded above |
| test_kernels (b0756789) | In int8 the adapter's gradients may be off by 3%, not 1.5%. The test of overflow has a zero adapter, and leaves its gradients out | **looser** in both, and the second was not recorded. Two cases are new |
| test_blocks (b0756789) | int8 layers may be off by 10%, not 8% | **looser** |
| `benchmarks/pseudonyms/errors.json` (4d84f8fd, 6e80d1ca) | Needless replacements rose from 277 to 303 in TAB, 1,911 to 1,932 in WNUT, and 57 to 59 in both sets of lower-case notes. They fell from 21 to 20 in questions | **looser** on those. No count of misses rose |
| test_answers (a622571d to daea5802) | Near misses among free-form answers ask for a round, and four tests are new | stricter, for a changed rule |
| `places-0.3.0.txt` (37dc5a19) | Two fields are renamed, in the same places | as strict |

After that reading, test_salvage's first limit, of 60 s on seed 0, came back as an expected failure, since the system should meet it again. It uses the checked test's scene, and has had no check of its own.

## A save is no longer told from a move

[The rule](one-rule-of-withdrawal.md) changed on purpose. The independent test of the office's fixes read each. It found the first and third as strict. The second is looser in that a job's first withdrawal still spends a reread, and the fourth in that it compares only the number of tokens. Changes of expected failures in test_rated_chats, test_cells and test_still_wrong were as strict.

| test | what changed |
|---|---|
| test_changing_folders: `a_save_is_told_from_a_quick_move` | Now `a_file_keeps_only_the_lines_that_it_has`: a line that was edited out goes in both cases, and all other text must stay |
| test_changing_folders: `a_save_beside_a_new_excluded_file_spends_no_reread`, an expected failure | Now `withdrawals_use_up_no_rereads`: four such saves, with room for two rereads, leave room to add text |
| test_changing_folders: the moves in one tick | They no longer stop the clocks or sleep, since no clock is read |
| test_exclusions: `a_file_that_is_shortened_stays` | Now `what_only_an_excluded_backup_still_has_is_withdrawn`, which asserts the opposite of the removed words |

## The operator's commands that no server confirms

The independent test of the operator's tools read each but test_late_cover. It found them as strict or stricter, with two exceptions. test_whose_cluster no longer asks a refusal of a cluster whose servers never ran, and test_chains does not demand a third generation. An independent reading found test_late_cover as strict. On a small model, it asks for a new job's cover. test_cover holds that to twice the old bound, for the old shape.

| test | what changed | why |
|---|---|---|
| test_former_registry: an old etcd that was down | The expected failure has become four cases. Three pass, and the one in which nobody tells the server is still expected to fail | The old one gave the server no way to learn of the move |
| test_whose_cluster: a copy with the same path and host name | It passes, for `stop` and `revoke`. Its server has now run once, and the wait is patched to 0 | A cluster whose servers never ran has nobody to confirm |
| test_ancestry: an heir's heir | The expected failure is deleted, for test_chains | It asked for a setting that the hold no longer uses |
| test_export: the heir of a model that recites | It asks `awaits_approval`, not the setting | The same |
| test_open_covers | The expected failure is deleted, for test_late_cover | It asked `continued` for a cover, which needs the model's shape |
| test_rolling_upgrade: taken back for its own fault | The case of an outage passes, through the client's own notes. That of a hang is still expected to fail | The old one wrote the client's file by hand |
| test_regrouping_status: nothing is saved | It passes, on a record that the leader's own steps made. The other test's mock leader skips `require_cover` | A record built by hand has no sizes |


## Phases that end

A death no longer begins a scoring, so the tests that used one to get a scoring now make one due. The independent test of the core gave the verdicts.

| test | what changed | verdict |
|---|---|---|
| test_protocol_scenarios: `..._follows_a_loss_scores_its_start` | The rule is turned round: either fault, with a scoring due and with none | A little **looser**, since it took any later start. It now takes the first, by the job's own clock. An independent reading found that as strict, for the new rule. A death there now ends in a salvage, so it no longer tries a rollback |
| test_protocol_scenarios: `..._an_older_one_is_scored`, `..._resumes_from_is_scored` | They patched the clock, so that a scoring was due | **Looser** as promises. Now neither does. The first runs until one is due, and the second changes the settings, whose scoring the simulator now has. An independent reading found the first as strict, though its scoring is now a routine one. The second is still **looser**, on purpose: it has no death, and a rollback's start need not be scored |
| test_salvage: `..._awaits_its_offices`, `..._the_block_that_they_have` | They patch the clock likewise | As strict for the mechanism, and **looser** as promises |
| test_scoring_waits: `..._restarted_server...`, `..._keep_joining...` | The deaths come during a scoring, and not before one | As strict |
| test_handover: `..._all_offices_away` | It asked for an unscored model to be handed over. It now wants it withheld, and handed over once the offices have scored the stopped job | Stricter |
| test_poor_links: `..._a_stop_ends_soon...` | It passes | As strict, but "stopped" now means saved, and not yet scored |
| test_slow_scorers: `test_no_save_waits_long...` | No save waits for a scoring, so a poor link is always heard | **Looser** on purpose: its bound of 13 s went with the wait |
| test_verdicts: `..._scored_again_before_a_reread_is_saved` | The reread's checkpoint follows the order to score at once | As strict |
| test_spreading: `test_moves_shorten...` | Replaced by `test_no_free_server_takes_on_more...`, since only servers that have finished now take offices | **Looser**, by an independent reading. Nothing asserts any more that a move must save 3 s, though the code keeps such a limit. The slack is up to 2 s over the first free server's end, and was 1.5 s over an even share. It always has 200 equal offices. It is stricter in that moves must be made |
| test_ruin_in_turns | It reads the time of the next scoring under its new name | As strict |
| test_open_limits: `..._outlives...`, `..._keep_returning`; test_spreading: `..._meets_a_scoring`; test_salvage: `..._within_a_minute` | They pass, and the first two moved to test_phases | As strict, and the first stricter. The second timed the stop, and now times its verdict |

## Offices that are idle or gone

An independent reading gave the verdicts.

| test | what changed | verdict |
|---|---|---|
| test_bequests_in_an_outage | It checked which server was dialled last. The rest are now dialled too, to drop third copies, so it checks which server each spare went to | Stricter: every spare must go to the other site |
| test_limit_at_night | The case of 1,400 micro-batches is no longer expected to fail, and one of three equal offices is new | Stricter: the same night and bar, and two more cases must pass |
| test_rounds: rounds before an office can vanish | A job of 600 micro-batches with no lag was to have no early round, and is now to have one. A new case of 250 is to have none | As strict, for a changed rule. Both sides of it have an exact count |
| test_open_rounds: an office that vanishes late | The case that was expected to fail is now asserted. The expected failure is a shorter job's | Stricter: the old case must pass, with the same fault |

## Saves with no copies

An independent reading gave the verdicts.

| test | what changed | verdict |
|---|---|---|
| `altered_nodes.py`'s unrounded checkpoints, for `test_two_shared_blocks_under_one_checkpoint_number` | It swaps the same block in `Member._with_moments`, since `_copy_state` is gone | As strict: the same wrong block is saved, and the audit must name it |
| `altered_nodes.py`'s known gradients | The witness is now the last argument but one | As strict: the witness sees the same gradient |
| `mortals.py` | One more death, of a leader that has stored its copy. The others are as they were | Stricter: no old death changed |

## Other changes from 8f9c5fa7 to 91250773

An independent reading compared the old tests with the new, and ran none. No drawn seed and none of the referee's checks changed. Edits that only follow a new name or add a check are left out.

| test | what changed | verdict |
|---|---|---|
| test_rounds: `..._no_round_beyond_its_terms...`, `test_no_claim_gets_a_lesson...` | A first lesson may have 16 micro-batches for each chat, where it had 2. The bound stops doubling at 64 | **Looser** on purpose: a false claim gets up to eight times as much in the first three rounds. The values are still exact |
| test_rounds: `test_rounds_that_only_do_harm...` | An office whose loss falls once has three rounds, where it had two | A little **looser**, on purpose: one more harmful round is allowed. The model from before them must still be kept. This and the next were undone, and [came back](#company-in-rounds) |
| test_round_gains: `test_long_numbers...` | The expected failure passes, and three cases are new | Stricter. Two of them bound the extra round |
| test_rounds: `test_a_rounds_rate_falls...`; `simulator/rounds` | A long round could have a lag, and now none may | Stricter |
| test_lessons: `test_lessons_grow_only...` | 8, 16 and 32 passes, where it had 1, 2 and 4 | As strict, for a changed rule |
| test_plan: `..._gpus_from_a_stated_speed...` | A round is eight times as long | As strict: both bounds grew by just that factor |
| test_recital: `..._misses_a_checkpoint...` | An office's next count is held against a checkpoint too | Stricter: more is found, also from the counts that are kept |
| test_anchors: `test_an_anchors_gradient...` | Two cases with firm targets are new | Stricter: the old case and tolerance stay |
| `simulator/office` | It goes on with a scoring that was cut short, by the product's own rule | As strict: each held-out pass still names the weights that it used |
| `simulator/generation`, `server`, `links` | The commit no longer has the time of the next scoring. The leader is told whether the settings changed | As strict: they follow the product, and lost no check |

## Two deaths in one generation

From here on, an independent reading of the old test and the new gave each verdict. It ran none.

| test | what changed | verdict |
|---|---|---|
| `mortals.py`, for `test_a_long_job_keeps_its_work_through_two_deaths_with_older_moments` | It failed in one of three runs side by side, with one salvage for two, and no work undone. A follower's death was armed while the leader's was still due, so both fell in one generation. Only a generation's own death is now armed. The deaths and the assertions are the same | As strict, by two independent readings: each listed death comes at the same point. No system test now has two deaths in one exchange, which this had by accident |

## Expired invites, a second member of etcd, and chains through an upgrade

| test | what changed | verdict |
|---|---|---|
| test_polling: `test_a_date_that_has_passed_is_read_again...`, `test_a_date_has_passed_only_by_the_clock...` | Deleted with `Expiries`: no date ends the wait for an office. The expected failure beside them now asks a real `Watch`, and passes | As strict: the class is gone, and no date is read. The former expected failure is stricter |
| `test_status_says_why_each_box_is_not_at_work` | It also dismisses the office with the expired invite, which the job now awaits | As strict, for a changed rule |
| `test_a_revoked_machine_that_runs_its_old_data...` | Its three expected failures pass. Their etcd has three members where it had two, and the refusal has other words. They then start the real etcd too, which must be followed. The scene with two members stays as an expected failure. Each invite is rewritten to name the stolen member, as it would have when that was one | **Looser** in its scene: it passes only with three members, and that of two is still open. Stricter in that the real etcd must then be followed |
| `test_no_door_opens_for_a_withdrawn_or_reciting_model...` | Still two seeds of 40 steps, of which the first 12 are under a stand-in for 0.5.0. New names, holds and lost disks are drawn too, so the chains differ, and seed 4 replaces 7 so that every kind is seen. Seeds 0 to 11 all pass. `recover` and `--finish` may be cut short, `remove` is repeated only if it was, and a record must name every job that the office taught, lost ones too | Stricter in the kinds that it must see, and in the record. **Looser** in that only 28 of the 40 steps can remove or restore, and a finished `remove` is not run again, as test_removal still does |

## Company in rounds

| test | what changed | verdict |
|---|---|---|
| test_rounds: `test_a_round_ends_without_a_pupil_that_has_gone...` | The office that has finished is called once more, as company for the one that came back | As strict, for a changed rule. Only the order of the last three calls is no longer fixed |
| test_rounds: `test_the_pupils_of_a_round_stay...` | Replaced by `test_no_office_that_is_here_is_left_to_be_undone...`, in which nobody may be undone at all, and by `..._that_had_no_room_and_was_undone`, which has the old case | Stricter. The old case was missing at first, and is back |
| test_rounds: `test_only_an_office_with_wrong_answers...` | An office with right answers has rounds too, and the free-form one still has none | As strict: exact counts, for a changed rule |
| test_rounds: `test_rounds_that_only_do_harm...`; test_round_gains: `test_long_numbers...` | As they were before the second flat round was undone: three rounds for two, and the expected failure passes | The first is a little **looser**, on purpose: one more harmful round is allowed. The second is stricter, with three more cases |
| test_learnt_answers | The offices that anchors must hold allow no round, or they would be pupils | The same assertions, but a little **looser** in reach: they cover only offices that allow no round, and none that is left out for want of room |
| test_round_pace: `test_short_shifts...`, an expected failure | Shifts of 33 s, since those of 40 s now pass by chance | As strict. Its workload is tuned to fail, so it may pass by chance again |
| `test_a_contradiction_is_named_and_holds_nobody_up` | Its limit is 300 s again, and both offices must be named | Stricter: each office's last count must also be that of the job's model. The limit of 900 s, which had no entry, was **looser** while it stood, since nothing else bounds the rounds |

## Plain SGD's thin sums, and a stop's deadline

| test | what changed | verdict |
|---|---|---|
| `altered_nodes.with_known_gradients` | It turns off the noise that SGD's thin sums now get, which would blur its counts. Those tests now also count through a checkpoint's and a salvage's step of such a sum | As strict: `benchmarks.record` and test_merge_leak keep the noise on |
| `test_system_saved_sums.py`, `test_sigterm_and_revoke_undo_nothing`, `test_system_survivors.py` | They allowed or wanted a waiting sum in SGD's checkpoints, which was the bug. Now the weights alone must have each micro-batch | Stricter: no waiting sum may make up the count |
| `test_no_checkpoint_of_plain_sgd_sends_offices_a_sum_that_lacks_its_cover` | Deleted: it wanted no step at a checkpoint. `test_nor_under_plain_sgd...` attacks that step instead | As strict, for a changed rule. No test bounds what the noise costs SGD's loss |
| `benchmarks.record` | SGD has no exception from its checks of waiting sums. The tapped noise is taken out of SGD's change before that is undone | Stricter on waiting sums. **Looser** in that it takes the tapped noise on trust, whatever its size |
| `simulator/tier.py`, and seed 176 of `test_mixed_jobs.py` | Seconds in which all is saved, and a stop only waits for scorers that dropped out, no longer count against a drain's 25 s. That wait is documented, and the seed had no other fault. A new check holds every stop to 50 s, with no excuse for arrivals or a job's own ending | **Looser** for a stop's idle seconds, which the new bound makes good. Neither bounds them in a diverged job, in a late scoring, or with nothing trained |
| `simulator/tier.py`, for seed 510 | A finished job that is resumed waits up to 60 s for its absent offices before it ends. That now counts as its last evaluation, and not as a drain: it has no trip to send | **Looser**, with reason: this check no longer bounds that wait, in which no trip is out |
| `simulator/rounds.py`, for seed 1782 | A round may lag where there is no refresh. That is now read from each generation's settings, and no longer from the first's | As strict: it also checks a job that gains a refresh later. No test shows that this check fires |
| `test_system_last_merge.py`, `test_a_large_batch_gets_a_higher_rate...` | The first's stand-in for 0.5.0 also fills no sums. The second wanted twice the rate in a job of 57 versions, which was the bug, and now wants it in a long one | As strict. The first has the same assertions, and the second has exact rates on both sides of a changed rule |
| `test_a_registry_that_takes_no_servers_writes_is_ridden_out` | Deleted again. It asked a function that the fix does not use, and had already been replaced by `test_a_leader_that_cannot_commit_makes_way_only_if_another_could` | As strict: its successor exists |

## Expected failures of the operator's tools that now pass

| test | what changed | verdict |
|---|---|---|
| `test_release_0_4_0_either_refuses_a_snapshot...` | Replaced by `test_feedback_is_marked_only_once_no_office_can_go_back`, which goes from a server's greeting to both snapshots. Once the upgrade is finished, marks are stored under the old number as before | Stricter in reach, since it goes end to end. **Looser** in its claim, which no longer covers snapshots after `--finish`, when none may go back |
| `test_a_release_that_hangs_before_its_first_work...` | The client now runs under a stand-in for systemd, and three sound clients must stay. With no supervisor, nothing is taken back | Stricter under systemd. **Looser** in that the old scene, with no supervisor, is no longer tried. Processor time is mocked |
| `test_a_resume_waits_for_under_half_a_minute...` | The same bound of 20 calls, with the gateway told that calls are slow. Renamed, since calls in other threads add to the time | As strict in calls. Its clock stands still, so no answer ages, which is the best case |
| `test_finishing_an_upgrade_holds_the_heir...` | Real exports and fetches, where it had mocks | Stricter: five scenes, one of them a control |

## Unread verdicts beside an answer

None of these injects a fault.

| test | what changed | verdict |
|---|---|---|
| `test_a_verdict_in_any_words...` | Replaced by `test_an_unread_yes_or_no...`, with more names and values. A row with `billable` is now held back, where it had to be taught | Read independently: **looser** in that, which is the fix's stated cost. A yes is also no longer held back under every name: it is under `needs_rewrite`, and not under `partner_agrees` |
| `test_the_facts_of_a_matter_rate_nothing`, `test_a_tick_box_about_something_else...` | Their chats now have `approved`, since such facts hold a row back without it | Read independently: **looser**, since `approved` lets any unread flag through |
| `test_a_note_that_is_saved_anew_stays_if_nothing_of_its_format_has_come` | It keeps only the case in which no closed file has come. A new one of another format may be the moved file, so it now withdraws, as `test_a_running_office_sees_a_move...` requires | **Looser**: two of its three cases went, a new PDF and a program's hidden state file. That is the fix's stated cost |
| `test_a_remark_is_no_better_answer...` | Five more cases, one of them a former expected failure. The sound "Great question! No reply is needed." is now held back, and is an expected failure | Read independently: **looser**. It is a regression, kept since far fewer remarks are taught |

## Checks in pieces, and the cells of tables

None is a fault test. The independent test of answers read them, and found each as strict or stricter.

| test | change |
|---|---|
| `test_an_office_with_more_chats_than_a_check_has_room_for_is_not_called_learnt` | Its assertion is now of the first piece, in `test_an_office_of_thousands_is_learnt_once_each_chat_has_been_asked_once`. |
| Three of `test_vouching.py`, and `test_labels_among_long_notes_give_only_their_share` | They had a grid for labels, and now have labels that follow from a word. `test_so_is_one_in_which_that_release_held_out_cells` keeps the older draw of a grid. |

## Other changes since eea17814

Edits that only follow a new name, add a case or take away the mark of an expected failure are left out.

| test | what changed | verdict |
|---|---|---|
| `tests/wire/test_tls_records.py` | Deleted with `wire/records.py` | As strict: the code that it tested is gone |
| `test_just_the_merges_that_are_saved...` | SGD's case passes. The other expected failure is now a tier that fills no sums, and not any unfinished upgrade | As strict: test_last_release shows that an unfinished upgrade fills them |
| `test_a_stop_keeps_its_deadline...` | It passes, and the job must then end complete and scored | Stricter |
| `test_an_answer_that_was_undone_is_found_among_thousands` | It passes, in four cases, by a check's last piece. The earlier doubt is 0.001, where it was 0.1 | Stricter |
| `tests/checks.py` | `check` gives the first piece, and has empty lessons where it had none | As strict: the same bound |
| `test_a_rating_in_another_file_holds_back...` | It passes, in six cases. The report must name the rating, where it had to name a skipped file | Stricter: the other answer must be taught |
| `test_a_no_under_any_name...` | The expected failure is now a case of `test_an_unread_yes_or_no...` | Stricter |
| `test_a_running_office_sees_a_move...` | Three more names, of which two share nothing with the old one. They cover `test_a_file_that_grew_is_known_by_its_birth...`, which was added and deleted since | Stricter |
| `test_offices_that_return_late_from_a_resume...` | A third case takes text back in the round that is cut short | Stricter: the old cases stay |
| `test_an_office_notices_a_base_that_was_replaced...`; test_rehearsal's gradient | Real options and settings for the first, and the second's model is declared an assistant | As strict: the same assertions |
