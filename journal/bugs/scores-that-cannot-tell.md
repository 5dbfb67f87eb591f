# Two verdicts that held-out scores cannot give

**Found by** the review of what the docs admit. Each stays open, with an expected failure.

**A sound `start_from` job can be held.** An office with no record may score text that the start had learnt. Forgetting that text and real damage can give the same scores, so no rule on scores passes one and holds the other. [Four rules were run](../held-out-families.md). `test_a_model_that_has_only_forgotten_the_held_out_text_is_handed_over`.

**A best can be worse than the base on unseen text.** Held-out files share the form of their routine notes with taught ones, and that gain can hide a loss on the rest. Such notes are also what a folder of forms is meant to teach, and leaving shared forms unscored [took those offices' votes away](../held-out-families.md). `test_routine_notes_whose_form_is_taught_do_not_flatter_the_score`.
