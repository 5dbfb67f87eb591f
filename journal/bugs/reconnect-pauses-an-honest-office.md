# A reconnect paused an office that had a few bad micro-batches

**Found by** the independent record of trips, with a model that has one zero embedding.

**Cause.** A new session begins with the gaps in the ledger, which are what earlier ones declined. Eight refusals in a row looked like a bad box.

**Fix.** A refusal in such a gap raises no doubt, up to the number that may be retired. A memory at the office was not built: a restart loses it, and at the end nothing else is left to send.

**Tests.** `test_a_new_session_may_begin_with_all_that_earlier_ones_declined` and `test_gaps_beyond_what_may_be_retired_still_pause_a_bad_box`.

**Cost.** A bad box with gaps is paused later, and may have those retired first.
