# Two losses that stay open around checkpoints and recoveries

**Found by** the review of what the docs admit. Each has an expected failure.

**The bound on held checkpoints can free the better one.** Stops that only a few offices score hand over checkpoints that the absent ones might prefer. Any of those can be their favourite, so every bound can lose it. Freeing one only on the word of three offices was tried: stops that one or two scored then held up to 29 checkpoints, and six tests of the bound failed. The oldest, the latest and the best always stay. `test_one_offices_scores_free_no_held_checkpoint_that_the_rest_might_prefer`.

**Saved work on a server that was down can leave the job.** That takes a lost registry, a recovery without any holder of that work, and the others saving past it. Nothing tells a server that is down from one that is lost, so `recover` cannot wait for it, and two histories of one optimizer cannot be joined. Refusing to recover until every server had answered or given its folder was tried. It refused the documented recovery from one folder or a backup, and 81 of the 176 tests of recovery failed. Offices send that text again, and [the copies stay](restores-gave-up-a-fork.md), for `export` or a step back. `test_saved_work_on_a_server_that_was_down_stays_in_the_job_once_others_have_passed_it`.

Two faults in which checkpoint the bound frees were [fixed later](bound-freed-the-better-checkpoint.md).
