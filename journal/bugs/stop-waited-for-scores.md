# A stop waited for scores, or ended without any

**Found by** the project's own expected failures, and the run at full size, where `stop` took 157 s.

**How it showed.** A stop waited out any scoring under way, and then the slowest office. A job never ended if no leader outlived one office's score. With all offices away, a sound model stayed withheld until a `resume`, which also trained on. A drain had no end of its own.

**Cause.** Scores could be had only before the ending, in one generation, and an office's only in one piece.

**Fix.** [Phases that end](../phases.md). A stop calls off a scoring on the way, and ends after 45 s if all is saved. Offices score a stopped job, whose model is withheld meanwhile. Each goes on from its last micro-batch. A drain abandons its trips after 20 s.

**Found on the way.** After a regrouping, the last scoring took over any scores that an earlier scoring had of the same checkpoint. Those have no check for recital in a job of one pass. It now asks again. This was found by reading.

**Tests.** `tests/protocol/test_phases.py`, `tests/operator/test_scores_after_a_stop.py`, and `test_a_stop_ends_soon_after_its_work_is_saved`.

**Cost.** A `fetch` just after a slow stop is asked to try again. An abandoned trip's office connects anew, and its halves that no merge had are replayed.

**A bug of this fix.** The independent test of the core switched everything off for the night once the job had stopped. In the morning the model was handed over on its quickest office's score, though the other two had every answer wrong. A stopped job now keeps the length of its list, and waits until most of that many have scored. After a restart it waits 60 s for the rest. `test_a_stopped_job_is_not_judged_by_its_quickest_office_once_the_rest_are_off` shows it.

**Another.** The independent test of the operator's tools gave `approve` during that scoring. It stood, though the scores then found recital. It now waits for them, and exits 2 if they put the model in doubt. `test_an_approval_overrides_no_finding_that_comes_after_it` shows it.

**Two more, from the same tests.** In the morning the scoring began at the first bare majority, and whoever came during it was never asked. A stopped job that gathers its offices anew now has no latecomers. And a job that `submit` had left still promised a scoring. Both have their tests in `test_handover.py`.
