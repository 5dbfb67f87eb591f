# `evaluate` did not warn when a weak assistant lost its skills

**Found by** reading the code. A base that followed 29 instructions could lose all of them with no warning.

**Cause.** Under 30, a share was taken to say nothing.

**Fix.** It also counts if the instructions lost outnumber those gained beyond chance, by Wilson's interval.

**Test.** `test_a_weak_models_lost_skills_are_warned_of_unless_chance_explains_them`.

**Cost.** None.
