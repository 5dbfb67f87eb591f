# A job that went on from an export could have no score, and hand over a ruined model

**Found by** the independent retest of the model, in [the fix for taught text](next-job-scored-on-taught-text.md). Every case file had grown by a paragraph, so all held-out documents were left out of the scores.
At a rate of 0.3 the job ended as complete without a word, while the loss in stock `transformers` went from 3.884 to 7.448.

**Cause.** The whole document lost its loss, the new paragraph too, and nothing noticed when no text was left.

**Fix.** A document that has only been added to keeps the loss on its new paragraphs or answers. A job with `model.start_from` in which nothing was scored ends with a notice that its model is unchecked.

**Afterwards.** That job ends as diverged and hands over nothing. With three offices at the derived rate, the reported loss fell from 4.197 to 4.152, and on text that nobody had from 3.891 to 3.882. Each is one run.

**Not chosen.** Scoring every paragraph that differs. One with a mended typo is nearly the taught text, and would bring back false verdicts of divergence.

**Tests.** `test_what_was_added_to_a_taught_document_is_still_scored` and `test_a_run_scores_nothing_that_its_starting_model_was_taught`.

**Later.** Scoring additions [hid a ruin](routine-notes-hide-a-ruin.md), and was replaced by a draw that outlasts most edits. Its first test went with it.

**Open.** Offices that have redrawn nearly every document have little or nothing to score. `test_an_office_that_has_edited_every_document_has_something_to_score` is expected to fail.
