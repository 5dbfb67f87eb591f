# Restarts hide a ruin while offices take turns

**Open.** The first case of this bug held with shifts. It fails again under the rule for any absence, in 1 run of 1 at 2f22253f: the loss stayed 3 nats above its best through eight restarts and 62% of an office's work, and the job trained on.

**Found by** running the first cases again on the merged code.

**Cause.** Not traced. `Evaluator._is_ruin` is where to look.

**What failed.** That function takes every office that did not score for the other group, so one at work that misses a score begins the count again. Counting only absent offices mended that in a test of the leader alone, but the real case still failed in 3 runs of 3, and the change was undone.

**Test.** None yet.
