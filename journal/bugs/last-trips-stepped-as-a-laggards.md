# The others' last trips were stepped by a waiting laggard's batch and rate

**Found by** the [runs of each pattern of absence](../absence-patterns.md).

**How it showed.** In `restart`, prose gained 0.130 and 0.173, against 0.221 and 0.213 with all present. The model was handed over.

**Cause.** Not the restart. The laggard was back before the others finished, so it became the crew while their last version was open. Five trips were then stepped as five batches of one, at the whole rate, where the job's was a twentieth.
That may also be why laggards that returned 12 s apart [cost prose a third of its gain](../crew.md), but those runs were not repeated.

**Fix.** A version that a larger crew began keeps that crew's batch and decay. The same seeds then gained 0.219 and 0.213.

**Test.** `test_the_others_last_trips_are_not_stepped_by_a_waiting_laggards_batch`.
