# An office that lost its disk added nothing more

**Found by** an earlier review, and known in release 0.3.0.

**How it showed.** An office lost its disk, and one file had changed. `--reread` withdrew the rest of its text and added none, and the job ended as complete.
With its copy of the manifest it still left out every document of which one sequence had been taken, which for long documents is nearly all.
`--reread-all` added the folder, but could hold out text that the model had learnt.

**Cause.** The rule was to add only what is surely unlearnt.

**Fix.** An office adds all that its record does not show as taken whole (`records/lost.py`), line by line. An older record counts as far as it goes.
Unless the record is whole, the office holds nothing out for the rest of the job, and the leader drops its earlier scores as after any reread.
If a second teaching could pass its policy's `max_epochs`, it leaves out the lines that were begun, or with no record exits 2. An office that added nothing under 0.3.0 adds its folder at its next reread.

The same code had two more faults. A line that the lost snapshot had taught counted as unlearnt once it was deleted and put back. And a quiet office that had taught nothing yet drew no replay again.

**What failed.** [Telling new files by their births](lost-snapshot-miscounted.md). Holding out the same families again was rejected by reasoning: one changed file can move the choice onto taught text.
Adding only untouched lines was built first. After 4 steps of 19 in a folder of long lines, it left out 3,525 tokens, of which at most 2,048 had been learnt.

The independent retest found two more faults, now mended. The next job of new text ignored the new record and taught everything a third time. And text that had been withdrawn unlearnt could not come back.

**Cost.** What the office had taught before it lost its record is learnt twice, and it has no vote in that job. The table of faults in `docs/promises.md` used to promise the opposite trade.
With a record, the learnt part of a line that was begun is learnt twice, and a line that one epoch had taught gets no more epochs.

**Left: with no record, text is either lost or repeated.** Take an office whose folder now has A and B. It may have taught A and a file that is gone, or B and one that is gone.
Its disk is the same in both cases. The servers have only numbers and a digest of the whole snapshot, which cannot be made again without the missing file. So it must act alike in both: to add A repeats it in the first, and to leave A out loses it in the second.
Making the lost snapshot again without the newest files was tried, with the servers' digest as the check. It matched if files had only been added, and not once one was edited. Each guess costs a whole preparation, so it was not built.
Only a record off the box can help. Digests at the servers would let the operator test guesses, and an encrypted copy needs a key that outlives the disk and that the operator lacks.
`test_an_office_that_lost_its_whole_disk_teaches_nothing_twice` is the expected failure.

**Tests.** `test_an_office_that_lost_its_whole_disk_adds_its_new_files`, and `test_an_office_that_cannot_tell_what_it_taught_adds_all_once_and_scores_none` with those after it.
`test_reread_histories.py` now also requires that every new passage is added, and that no learnt one is held out.
