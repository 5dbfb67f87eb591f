# A name that was added to `--names` withdrew innocent text

**Found by** the independent test of the offices. 0.3.0 did not have it. After "Quigley Roof Repair Ltd" was listed, only 34 of 186 documents got their three epochs. No file had that client.

**Cause.** Each word of a new name was sought in any use, even "roof" or "of".

**Fix.** If a document shows only ordinary words of the name, its file is read again and judged as a new reading would, with the detector's kept tags. It stays if none of those words would be replaced. In the same case, all 186 now get three epochs.

The retest found that "the Gardens" had never been withdrawn for "Ada Garden". A plural is now judged in the same way.

**Not chosen.** Judging by capitals, which would leave a name in notes that have none.

**Tests.** `test_a_later_name_withdraws_no_text_that_has_it_as_an_ordinary_word` and the next.

**Cost.** That start reads those files on one core. A document that has changed since, or whose share is down, is still withdrawn. A snapshot of 0.3.0 has no record of its list, so at the first change all names count as new. That costs a document which has an old one both as a name and as an ordinary word.
