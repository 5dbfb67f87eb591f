# Anchors taught an office's answers beyond its terms

**Found by** the independent test of answers, before any release had it. An office with `max_epochs = 33` had made 17 passes and was switched off. During another's rounds, the mean odds of its 24 answers rose from 0.86 to 0.96.

**Cause.** [The hold to the first choice](../answers-of-the-gone.md). Once an answer is right, that choice is its label, so each such pass teaches it. None was counted.

**Fix.** An office with `max_epochs` or `require_consent` marks no answer, so it is held only to its teacher's odds. It keeps the pupil's weight. Those odds then stayed at 0.85, in one run.

**Cost.** Such an office has the weaker hold. With `max_epochs = 200`, the branch that is switched off still kept all 12 fees, in one run. In the study, weight alone lost one fee in five seeds.
A hold to the first choice that ends at the teacher's own odds might serve every office, and was not tried.

**Test.** `test_an_office_that_bounds_its_passes_marks_none`.

**Terms that come in mid-job.** The independent test of the office's programs then set `max_epochs` only after the anchors had been sent, and the odds rose as before. An office's offer now says that it bounds its passes, and the leader names no such office as learnt, which covers spares too. `test_they_do_not_hear_it_of_an_office_that_bounds_its_passes`.
