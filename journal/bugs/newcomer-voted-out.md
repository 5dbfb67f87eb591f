# A complete job handed over a model with none of one office's steps

**Found by** the independent test of exported models. A fourth office, with other text, was added to a finished job.

**Cause.** The first three scored the last checkpoint a little worse, and so chose the one from before the fourth came.

**Fix.** Rule 3 of [`hand_over`](../one-handover.md). The first case now hands over the last checkpoint, which the others score 0.07 worse, and says so.

**Tests.** `test_a_complete_model_has_the_office_that_came_last` and the two after it.

**Cost.** The others may get a model that they score up to 0.5 nats worse.

**What failed.** The first rule set each office against all the rest. The independent retest showed that two large latecomers hid each other, and that one with over half of its steps in the best lost the remainder. Each is now set against the offices that prefer the best, by what it keeps and by what it loses: `test_offices_are_set_against_those_that_prefer_the_best`.
