# An office with few chats reported a fraction of its micro-batches

**Found by** a review of [loose packing](small-office-reaches-few-steps.md). An office that has yet to find its names reports an estimate, and a cluster derives its settings from that.
The estimate still assumed tight packing. So a job of small offices got a smaller batch than `plan` and `run` gave it. The harm to the model was not measured.

**Fix.** `Segment.estimate` gives chats at least 32 micro-batches, or a sequence each.

**Test.** `test_the_estimate_counts_loosely_packed_chats_and_only_their_answers`.
