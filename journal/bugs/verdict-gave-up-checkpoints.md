# A verdict of diverged gave up saved checkpoints

**Found by** the first independent tests of whole jobs. A job of 25 epochs on 48 short documents ended as diverged with no checkpoint and no model. The independent test of the core found two more ways in: two honest offices that were paused, and one unusual office that was back first after a resume.

**Cause.** The end of a diverged job cut the list of checkpoints off after the best. Scores came every 45 s at most, so a short job's best was checkpoint 0. And the recipe sized rank and batch for all 25 epochs.

**Fix.** The commit record has a `Verdict`: the best checkpoint, the one to go on from, and the one to hand over. It holds only while the newest checkpoint is the one that it was made for, so `recover` needs no special case. Nothing is removed, and `export --checkpoint` takes `best` and `last`. A job that ends clearly above its best hands that one over and says so. A job of several epochs saves and scores after each of the first four, then at gaps that grow by 1.3. Rank, and the fewest versions, go by at most four epochs. A diverged job's office rows count the best checkpoint's steps, and a backup has the best.

**Tried.** With the scores alone, the first case handed over a model that gained 0.026, against 0.048 for two epochs: it had rank 64 and five versions an epoch.

**Tests.** `tests/operator/test_chosen_checkpoint.py`, `test_a_short_job_with_too_many_epochs_has_a_best`, `test_a_job_that_never_beats_its_base_keeps_its_checkpoints_and_resumes_from_the_start` and `test_far_too_many_epochs_do_not_spoil_the_first_few`. In two runs of the first case, 25 epochs now gained 0.050 and 0.080, and two gained 0.049 and 0.048. That job still ends as diverged, with exit 1.

**Cost.** A few more checkpoints and brief evaluations in a job of several epochs. A smaller batch in a job of over four epochs on under 0.5M tokens. A job with only `checkpoint.every_versions` gets no extra checkpoints. Once a diverged job is resumed, the checkpoints that it left behind are pruned in their turn.
