# A mail program's attribution is learnt as the writer's words

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. "On 03/05/2021 10:30, orla venn wrote:" above a marked quotation was learnt as the end of the reply. So were those of "Housing and Benefits Team", and of "Orla Venn on behalf of the Housing Team" with an address.

**Promise.** `docs/formats.md`: each message gives its own words.

**Cause, before the fix.** `_is_attribution`, in `records/formats/threads.py`, allows no word in lower case without an address, and three with one.

**Control.** With the sender "Orla Venn", none was learnt. Commit 74d567d read the same files rightly.

**Fix.** After a full date and a time, a name may have "and", "of", "for" or "on behalf of" between capitals, or be up to three words in lower case with no article or pronoun. `test_only_a_date_and_a_name_make_an_attribution` has new lines of a writer's own that must stay. The first case now passes. No format changes, and speed was not measured.

**Second fix.** A reply goes to the one whom it quotes, so any name in its From, To or Cc is a name, if it stands right before the verb or the address. That needs no other file, and holds for MSG too. No message of the earlier tests changed.

**Still open.** A name such as "Housing benefits team", with no address and in none of those headers, looks like "Venn refused and". Keeping it loses nothing. Left to try: compare it with the senders of the office's other mail.

**Test.** `test_an_attribution_is_dropped_however_its_sender_is_spelt` in `tests/records/test_learnt_by_mistake.py`. Only its case for what is still open is expected to fail.
