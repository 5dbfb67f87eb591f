# Terms of art and a wrapped court's name are replaced

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. "Excluded under Daubert", "in the Wednesbury sense" and "We sent a Calderbank" were learnt with random surnames. "Clerkenwell", with "County Court" on the next line, became another town. This needs the real detector.

**Promise.** `docs/pseudonyms.md`: courts and terms of art stay.

**Cause.** In `records/pseudonyms/authorities.py`, `TERMS` now wants a noun after those eponyms, and `INSTITUTION` no longer crosses a line break. Both changes keep clients' names from leaking.

**Control.** With "standard", "unreasonable" and "offer" after them, and on one line, all stayed. Commit 74d567d read the same files rightly.

**Still open.** No fix was tried, for lack of time. The change stays, since the leak of names was worse. Protect them as institutions are, which gives way to a person who is named elsewhere or listed.

**Test.** `test_a_term_of_art_and_a_wrapped_courts_name_stay` in `tests/records/pseudonyms/test_ordinary_text.py`, expected to fail.
