# What rounds had taught by heart was not tried for recital

**Found by** the independent test of [vouching](../vouching.md), before its release. A job that 0.5.0 began gave 8 of 12 confidences, and one whose office took a vouching back gave 10. Both were handed over.

**Cause.** Chats were tried only after a second pass, and only the job's epochs counted as passes.

**Fix.** An office records which chats its lessons have had, and tries those that it no longer vouches for. After a round that is not on that record, it tries them all. To try all after any round would withhold sound models, whose other answers follow from their questions.

**Tests.** `test_what_a_round_repeated_is_tried_for_recital...` and `test_every_chat_is_tried_for_recital...`.

**Cost.** A job that had rounds under 0.5.0 is withheld if those taught facts that nobody has vouched for, until the office does so or the operator approves.
