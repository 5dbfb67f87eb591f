# A resume lost the last score

**Found by** the independent test of the operator's tools, and by CI: `test_a_job_that_diverges_stops_at_its_best_checkpoint` failed now and then. With two offices of three back late, a ruined model ended as complete.

**Cause.** Scores were only in checkpoints, and no checkpoint holds its own. A finished leader also [kept its lease](cancellation.md), so a prompt resume began a server short.

**Fix.** A generation's end writes the history into the commit record, and the next begins with it. A leader gives up its lease when the job ends. A model that is worse than its base is named in the notice, and beyond 0.15 nats the job ends as diverged.

**The test's margin.** A job ends as diverged from 0.15 nats above its best. Adam at 5 ended only 0.09 above in one loaded run, whose derived batch was 1, so the three tests that need a ruin now use 20. In three to six runs each, Adam ended 0.65 to 0.97 above at 20, with a batch of 1 or 2, and 1.7 to 2.6 at 100. SOAP ended 2.3 to 2.9 above at 1,000, and 0.34 to 0.86 at 100, which is too near to assert. SOAP at 5 was a case too, until an office's own steps were shortened: it then ended 0.14 *below* its best, which failed the test though the verdict was right. No rate of the test overflowed any more, so Adam at a million is a new case. When those steps were shortened again, SOAP at 1,000 ended 0.15 below its best too. It is now at 100,000 with a constant rate, which ended 2.5 to 2.9 above in four runs. Rates that have no fixed ending have a test of their own.

**Tests.** `test_offices_that_return_late_do_not_hide_a_ruin` on real processes, `test_the_last_score_outlives_a_resume_to_which_offices_return_late` and `test_a_leader_gives_up_its_lease_when_the_job_ends`. Both first cases hold, but the rate in that of the late offices no longer ruins the model.

**Cost.** With 1,000 offices an ended job's commit record grows from 0.51 to 0.77 MB, and to 1.37 MB with names of 64 letters and 2,000 kept checkpoints.
