# A mail program's attribution is learnt as the writer's words

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. "On 03/05/2021 10:30, orla venn wrote:" above a marked quotation was learnt as the end of the reply. So were those of "Housing and Benefits Team", and of "Orla Venn on behalf of the Housing Team" with an address.

**Promise.** `docs/formats.md`: each message gives its own words.

**Cause.** `_is_attribution`, in `records/formats/threads.py:95`, allows no word in lower case without an address, and three with one.

**Control.** With the sender "Orla Venn", none was learnt. Commit 74d567d read the same files rightly.

**Still open.** No fix was tried, for lack of time. Allow "and", "of", "for" and "on behalf of" between capitals, and a short name after a time and a comma.

**Test.** `test_an_attribution_is_dropped_however_its_sender_is_spelt` in `tests/records/test_learnt_by_mistake.py`, expected to fail.
