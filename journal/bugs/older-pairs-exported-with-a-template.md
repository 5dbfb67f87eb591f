# An export of a 0.1.0 job had a template that it never learnt

**Found by** the independent retest of the fixes to exports and local runs. For pairs on pythia-14m, the documented code got 3 of 30 answers, and the prompt with a line break got all 30.

**Cause.** 0.1.0 laid out pairs with no template, and the export always added today's.

**Fix.** Such a job is exported with the base's own template or none, as 0.1.0 did, and its card says how to ask it.

**Test.** `test_a_job_of_the_first_release_gets_no_template_that_it_did_not_learn`. In the first case `apply_chat_template` now raises, and the prompt with a line break gets 30 of 30.

**Cost.** If that job learnt chats on a base with no template, its user writes the `User:` and `Assistant:` lines, as with 0.1.0.

**`evaluate`** also asked such a model in a chat template. No checkpoint says whether the offices had pairs or chats, and today's readers turn both into chats. So it scores the export on the folder's first 32 pairs in both layouts, and takes the better for the loss and the user's prompts. The general instructions keep the template. That loads the export once more. Test: `test_the_first_releases_model_is_asked_as_it_was_taught`, for both layouts. It replaces an expected failure that had an untrained model and no pairs, where no rule could tell. A folder with no pairs leaves the template in use.

An export keeps a template that its base had, since the job's chats were taught in it. Its card says how to ask pairs.
