# Rare answers were never learnt

**Found by** the independent test of the model. One note in a hundred had the answer "yes". The export gave it 0% of the time, and plain LoRA 100%.
The test of the core later found a second form in 0.2.0: late offices with prose were paused for "wrong labels" by a model that knew only stock answers,
and two of them ended the job as diverged.

**Cause.** Three checks took an unusual gradient for a wrong one.

1. The release shrank any gradient over 100 times the running mean. 0.2.0 had already replaced that with [checks of a gradient's form](../faulty-offices.md).
2. One of those compares a token's loss with the model's entropy. A tuned model is sure and wrong on new text, and could not learn its way out, since the trip was declined.
   Even a base model is surprised by answers that list unlikely tags: by 8 nats on pythia-14m, against a limit of 3.4.
3. A contribution was cut to four times the offices' usual length. An honest prose office among stock answers had 37 of 43 cut.

**Fix.** Surprise counts only past the 16th token of an answer, and only if the base model is surprised too, which takes one more forward pass for a trip in doubt.
A contribution is also measured against the server's own gradient for the same trips, and the kindest measure holds.
Deleting the check of labels would have been simpler, but an office with random labels then costs 12% of the gain, or the job if it is large.

**Tests.** In `test_screening.py`: `test_a_rare_long_answer_is_learnt_in_full_by_a_model_that_is_sure_of_short_ones`, `test_answers_that_are_lists_of_unlikely_tags_are_not_refused`
and `test_a_long_contribution_is_whole_if_the_servers_own_gradient_for_its_text_was_long`.

**Afterwards.** The export gave every rare answer, at each of three seeds. The first case needed pseudonyms off, to save time, and the export asked through its chat template.
Both cases of late offices ended complete with nothing declined, and 1 of 43 contributions was cut.

**Cost.** Wrong labels in answers of up to 16 tokens needed [a check of their own](short-answers-wrong-labels.md). A long run of tokens drawn evenly from the vocabulary still looks like wrong labels.
With `adapter = "full"`, a trip in doubt makes the server read its base layers again.
