# With plain SGD, a small late office left the model worse than the base

**Found by** the runs of [the crew's rule](../crew.md).

**How it showed.** A late office of short chats took the gain on prose from 0.087 to -0.069, and the model was handed over. That is `late` in `benchmarks.studies.absences`, one run each.

**Cause.** A step is the mean over its batch's tokens. Among prose, that office's few tokens are a small part of the mean. Alone they were all of it, so each weighed many times as much.

**Fix.** While much text is idle, a batch counts as having at least the job's mean tokens. The gain is then 0.079.

**Cost.** Plain SGD's optimizer files have two more numbers.

**Still open.** Plain SGD has no anchors, since its weights must be the sum of the gradients. So the prose keeps only 90% of its gain.

**Tests.** `test_with_plain_sgd_a_lone_offices_tokens_weigh_no_more_than_among_the_rest`, `test_plain_sgd_is_told_when_a_laggard_trains_alone`.

**The fix was undone, with its tests, so this is open.** The independent checker of a record under faults then found about 100 micro-batches a layer with the wrong weight, those that it listed 30 to 78% too light. By reading, the shortened step is the cause: an ordinary fault also leaves much text idle.
It also made old and new servers of one tier step their parts differently. The `late` figure for plain SGD in [the patterns](../absence-patterns.md) is with the fix.

With the fix, two of three recorded runs broke that check. The first of them held once it was undone, with a worst error of 0.02 micro-batches where it had 1.3.
