# A tier of two releases stopped at its first score

**Found by** the independent test of the operator's tools, in a rolling upgrade from 0.3.0, before the change was released.

**How it showed.** Once a score was due, each generation ended with "a malformed message". There were 296 rollbacks in three minutes, and nothing was saved until the last old server had stopped.

**Cause.** Messages are arrays. `StartEvaluation` lost its last field with the shifts, which was harmless, and a later fix gave that place to a field of another type.

**Fix.** The place is kept. A comparison of all the structs of the two releases found no other field that moved between nodes.

**Test.** `test_each_released_field_keeps_its_place_and_later_ones_have_defaults` checks every array of 0.3.0 that is sent to another node or stored.

**Cost.** One byte in that message.
