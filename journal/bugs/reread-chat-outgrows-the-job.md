# A long chat that a reread added crashed the client at every start

**Found by** the independent test of the offices. It was added while the job still gathered.

**Cause.** Only the first reading's chats were held to the length that the job then derived.

**Fix.** All the chats in the snapshot are.

**Tests.** `test_a_chat_that_a_reread_added_is_held_to_the_derived_length`.
