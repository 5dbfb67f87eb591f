# Routine notes added to taught files hid a ruined model

**Found by** the independent retest of [the fix that scores additions](next-job-had-no-score.md). Each case file had gained a note of one form, and a job with `model.start_from` ran too many epochs.
With 20 new files it handed over a checkpoint as "4.326 to 3.416", while the loss in stock `transformers` went from 3.916 to 3.958.
With no new files it ended as complete, "6.056 to 0.460", while that loss went to 4.739.

**Cause.** Any edit redrew a document, so the second job taught what the first had held out, and held out what it had taught. Only the additions were left to score.
The other files teach the notes' form, so their loss falls far enough to hide the rise on prose.

**Fix.** A document's lot is drawn from its longest paragraph, or a chat's opening, and so outlasts most edits (`records/lots.py`). What one job held out, the next holds out too, and scores whole.
Additions to taught documents are never scored, and the code that picked them out is gone. The draw still follows from the folder alone.

**Afterwards,** one run each, from a model with a stock loss of 3.930. With no new files the job ends as diverged and hands over its first checkpoint (4.038). With 20 new files it does the same (3.968).
Both are the best on the offices' own held-out files, which have the notes, and slightly worse than the start on prose without them.
With a real paragraph added to every file, a rate of 0.3 ends as diverged with no model. The derived rate completes, with a reported loss of 4.065 to 4.039 and a stock loss of 3.938.

**Tests.** `test_a_held_out_document_that_has_grown_is_scored_again_and_no_other` and `test_routine_additions_are_not_scored_without_new_documents_either`.

**Cost.** Documents of several lines, and chats of several answers, are ordered and held out otherwise than before. So a snapshot that an earlier commit made of them opens, but cannot be made again if it is lost.
Each document is read once more from the scratch file.

**Tried.** Scoring additions only at an office with no wholly new held-out document. That left this case, and such an office could hide a rise at others.

**Not chosen.** Holding out what the state folder says was held out: an office that lost its disk could not make its snapshot again. The lowest digest of a document's paragraphs: any note can take its place.

**The independent retest** found two gaps. With the last quarter's export kept beside the new one, no document had a line of its own, so all were redrawn, and 31 of the 34 that were scored were bare notes. And a taught document of short lines passed for new after any edit.
Up to eight documents may now share the line that draws their lot, and a document counts as taught if it has half the lines that only one taught document had. The first case then ended as diverged, with a stock loss of 4.060 where it had 4.726 (one run).
`test_versions_that_lie_side_by_side_are_held_out_together` and the two tests after it show that.

**The last retest** showed the same in a first job, with two versions of 18 cases: "2.547 to 1.405", and a stock loss of 3.989 to 4.375. Only 5% of a folder's documents could share a lot, and now an eighth can. That case then ended as diverged, with a stock loss of 3.951 (one run).
More versions than that, or than eight, still leave bare notes to score, and one case of `test_a_small_folder_with_two_versions_of_each_case_holds_out_no_bare_note` is expected to fail.
Holding out last whatever has lost most of its text was not chosen. In a folder of forms, the one document that keeps the form's text would be held out first, and that text never learnt.

**Open.** A document is still redrawn if its longest paragraph changes or a longer one is added, or if a chat's system prompt changes. See [the job with no score](next-job-had-no-score.md).

A small folder of form letters can now hold out an eighth of its documents, where it held out 3 to 4%.
