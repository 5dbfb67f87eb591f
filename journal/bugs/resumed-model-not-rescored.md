# After a reread, or with new offices, a ruined extension replaced the good model

**Found by** the independent retest of the verdicts. A complete job was extended at far too high a rate, after each office had reread or two more had joined. It ended as complete, 0.6 to 0.7 nats worse, and `export --checkpoint best` gave the ruined model.

**Cause.** The checkpoint that a job resumes from had been scored, so it was not scored again, though the offices now there had no score of it. Then anything that beat the base became the best.

**Fix.** Until a further step is saved, it is scored again if half of those present have no score of it or `held_out_batches` has changed, and the next cut waits for that. A checkpoint that the offices in common find ruined never becomes the best by beating the base.

**Tried.** Scoring once at the start cured the new offices, but not the reread: each office's reread cuts a checkpoint at once, which overtook the scoring.

**Test.** `test_new_offices_do_not_hide_the_ruin_of_a_finished_model`. The first case gave `diverged`, at the finished model's weights, in 3 runs of 3 with rereads and 1 of 1 with new offices. The reread's test is `test_a_finished_model_is_scored_again_as_a_reread_is_saved`.

**Cost.** One evaluation after such a resume, for which its first checkpoint waits.
