# The first save waited 15 s for the base's score

**Found by** the independent check of the tests. A bound of 8 s on the first save had been dropped from `test_tight_budget.py`. In that simulated job, with 24 offices, a tight budget and a save every 5 s, it came after 14.9 s.

**Cause.** Since [every office scores](sample-speaks-for-the-job.md), the base's score takes longer, and the first cut waited up to 15 s for it.

**Fix.** It waits 5 s at most. That save now comes after 7.0 s, and after 7.8 s with 48 offices.

**Test.** `test_all_offices_take_turns_to_score_while_training_goes_on` has its bound again. `test_the_first_save_does_not_wait_long_for_an_offices_score` wanted that save between 10 and 20 s, to show that a silent office was awaited. It now wants the score then, and the save within 8 s.
On the real programs, the ten tests of verdicts and new scorers pass even with no wait at all. The first save was timed only in the simulator.

**Cost.** Checkpoints overtake the base's score more often. A server's crash in that time makes the offices score it again.
