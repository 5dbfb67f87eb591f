# W6: a resume lost the last score

**Found by** the independent test of the operator's tools, and by CI: `test_a_job_that_diverges_stops_at_its_best_checkpoint` failed now and then. With two offices of three back late, a ruined model ended as complete.

**Cause.** Scores were only in checkpoints, and no checkpoint holds its own. A finished leader also kept its lease (H15), so a prompt resume began a server short.

**Fix.** A generation's end writes the history into the commit record, and the next begins with it. A leader gives up its lease when the job ends. A model that is worse than its base is named in the notice, and beyond 0.15 nats the job ends as diverged.

**The test's margin.** At a rate of 5, Adam ends 0.60 to 0.63 above its best. SOAP with a falling rate now ends only 0.09 to 0.11 above it, which is no ruin: the job is complete and hands over the best. With a constant rate SOAP ends 0.41 to 0.66 above, so the test now uses that, and the falling rate has a test of its own.

**Tests.** `test_offices_that_return_late_do_not_hide_a_ruin` on real processes, `test_the_last_score_outlives_a_resume_to_which_offices_return_late` and `test_a_leader_gives_up_its_lease_when_the_job_ends`. Both first cases hold, but the rate in that of the late offices no longer ruins the model.

**Cost.** With 1,000 offices an ended job's commit record grows from 0.51 to 0.77 MB, and to 1.37 MB with names of 64 letters and 2,000 kept checkpoints.
