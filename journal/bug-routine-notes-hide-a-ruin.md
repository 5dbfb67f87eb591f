# Routine notes added to taught files hid a ruined model

**Found by** the independent retest of [the fix that scores additions](bug-next-job-had-no-score.md). Each case file had gained a note of one form, and a job with `model.start_from` ran too many epochs.
With 20 new files it handed over a checkpoint as "4.326 to 3.416", while the loss in stock `transformers` went from 3.916 to 3.958.
With no new files it ended as complete, "6.056 to 0.460", while that loss went to 4.739.

**Cause.** The added paragraphs were scored together with the new documents. The other files teach the notes' form, so their loss falls far enough to hide the rise on prose.

**Fix, in part.** An office that holds out a wholly new document, one that none of its earlier jobs had, scores no additions to taught ones. `test_routine_additions_are_not_scored_beside_new_documents` shows it.

**Cost.** Such an office may be scored on a single document.

**Tried.** Counting a document that an earlier job held out as new. One drawn again by chance then took the place of every addition, which fails `test_what_was_added_to_a_taught_document_is_still_scored`.

**Open.** An office with no wholly new held-out document is still scored on its additions, so a ruined model can end as complete with no notice. Its score can also hide a rise at other offices.
Scoring nothing there brings back the earlier bug. A notice needs the office to tell the leader what it scored, and has not been tried.
`test_routine_additions_are_not_scored_without_new_documents_either` is expected to fail.
