# An export of a 0.1.0 job had a template that it never learnt

**Found by** the independent retest of the fixes to exports and local runs. For pairs on pythia-14m, the documented code got 3 of 30 answers, and the prompt with a line break got all 30.

**Cause.** 0.1.0 laid out pairs with no template, and the export always added today's.

**Fix.** Such a job is exported with the base's own template or none, as 0.1.0 did, and its card says how to ask it.

**Test.** `test_a_job_of_the_first_release_gets_no_template_that_it_did_not_learn`. In the first case `apply_chat_template` now raises, and the prompt with a line break gets 30 of 30.

**Cost.** If that job learnt chats on a base with no template, its user writes the `User:` and `Assistant:` lines, as with 0.1.0.

**Still open.** `evaluate` still asks such a model in a chat template (`test_the_first_releases_pairs_are_asked_as_they_were_learnt`, expected to fail), and the export keeps a template that its base had. No checkpoint says whether the offices had pairs or chats. `evaluate` could tell from the office's files, and would need the older layout for pairs. That is untried, for lack of time.
