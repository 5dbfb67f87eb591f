# A stop dropped saved gradients of LoRA's A

**Found by** the independent test of [the fix that keeps A within K](a-applied-beyond-k.md). No release had it.

**Cause.** Any idle tier's merge counted as the job's last, also at a stop or a regrouping. B then stepped out of pace, and A's sum passed K.

**Fix.** Only a job that has had all its text, or reached its limit, has a last merge. Another idle merge steps B only if A can spare that step. The pace keeps one step in hand for the end, since a finished job can be resumed too. Progress now counts micro-batches that an earlier generation retired, or it would never reach 1.

**Still open.** With K = 0, or if the last merge has a gradient that is K old, no step is in hand. B's last step then drops what A had gathered, which only a resume would have used.

**What failed.** Both ways out were built, and run on a block that had gathered 21 of the 43 merges that A needs. Holding B back too kept A's sum, but none of that text reached the finished model's shared block. Keeping the sum past B's step applied it at an age of 1 after the resume, above K. To step A early would show its words.

Not learning A when K is 0 was measured too, with `learning_rule.py` as in [that study](../a-within-k.md), `train.mode=sync train.schedule=linear --a-every 6`, one run each. The gain fell from 0.0995 to 0.0932 over 768 trips, and from 0.1454 to 0.1256 over 3,072. Every such job would pay that, to spare a resumed one less than one step of A, at the schedule's last rate.

**Tests.** `test_stops_drop_no_gradient_of_a` and `test_a_job_that_ends_keeps_the_gradients_of_a_for_a_resume`.

**Cost.** Where A's need for text sets the pace, B makes one step fewer for each of A's. A stopped job's export can lack a sum that waits in its checkpoint.
