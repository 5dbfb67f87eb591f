# A job was "complete" on other text than the user gave

**Found by** the tests of whole jobs, and the independent test of everyday use.

| how it showed | cause | fix |
|---|---|---|
| A new `local.data` was accepted, and the old text trained | Offices go on from their snapshots | The new place must have the same files (`require_same_text`). Changes in the old place are named. |
| An office added to a finished run was never started | Only the job file was compared | So are the offices. |
| In a cluster it was told that all text was learnt | One sentence for every office | It is told that its box taught nothing, and to ask for `resume`. |
| An office whose folder held `--out` was left out | Any such sub-folder was skipped | Only one with no text of its own is (`lab/outputs.py`). Others are refused. |
| Unreadable files went unnamed | The report was only in the office's log | `run` prints it. |

Files that change in place only get a warning, since the manual has always said that a job keeps the text that it first read.

**Tests.** `test_a_project_is_renamed_and_gains_an_office_but_keeps_its_text_and_base`, `test_an_office_whose_folder_holds_a_run_is_not_left_out` and
`test_a_dealt_corpus_may_move_but_not_become_another`. The late office is in `test_an_office_checks_trains_fetches_and_leaves`. All four first cases now hold.

**Cost.** A start walks the data's folders once more, and a resume verifies each snapshot and hashes the files whose times have changed. `dealt/files.json` is new.
