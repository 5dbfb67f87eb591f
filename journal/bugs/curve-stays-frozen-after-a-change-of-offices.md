# The curve stood still once its offices had gone

**Found by** the independent retest of lost and held checkpoints. One office scored the start and went. Another came and scored seven checkpoints, from 4.63 to 3.28, while `status` showed 5.18.

**Cause.** Scores join the curve only through weights that are on it. Offices that do not speak for the job were asked for none until its end.

**Fix.** If an evaluation would make no point, its offices score the base model before it concludes. Any scores that the verdict needs come first, since they may do as well.

**Test.** `test_the_curve_goes_on_when_all_its_offices_have_gone`.

**Cost.** Those offices score the base then instead of at the end. If that fails, it is tried up to three times in each evaluation.
