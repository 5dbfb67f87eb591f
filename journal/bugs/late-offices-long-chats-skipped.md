# A late office's long chats were skipped

**Found by** the independent test of absences. `status` counted them, and no key of a job that has begun could bring them in.

**Cause.** `train.sequence_length` was derived from the chats of the offices that had gathered. It could not simply be large, since every trip reserved the longest one's bytes, and a deep cut had no memory for its graph.

**What failed.** Raising the length only if an invited office was missing, and as far as memory was spare. That left out full servers, deep cuts, pilots, later invites and rereads.

**Fix.** The length follows from the model and the memory alone, and only an office with long chats pays for them.

- Its `Hello` bounds its sequences. A server reserves that much for its trips, scores and anchors, and refuses a longer tensor. An earlier release's office gets the job's limit.
- At a deep cut it back-propagates a long trip layer by layer, and first drops the other trips' graphs, which it makes again.

The counts of long chats are gone, and so is the rule that skipped the job's two longest.

**Not chosen.** Cutting a question until it fits. That teaches answers to questions that the model has not seen. So an exchange is still skipped, and counted, if it is over what the model reads, the memory holds, or the operator has set.

**Cost.** One very long chat can now take up to about 10 GiB in a server's pass, where three were needed before. A deep office with long chats runs more forward passes. A model that reads over 2,048 tokens can get a shallower cut: 16 of 24 layers at width 2,048 and the default memory. A job that has begun keeps its length.

**Tests.** `tests/protocol/test_long_trips.py`, `test_a_late_offices_long_chats_fit_whoever_has_gathered`, and `tests/system/test_system_long_chats.py`.
