# Terms of art and a wrapped court's name are replaced

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. "Excluded under Daubert", "in the Wednesbury sense" and "We sent a Calderbank" were learnt with random surnames. "Clerkenwell", with "County Court" on the next line, became another town. This needs the real detector.

**Promise.** `docs/pseudonyms.md`: courts and terms of art stay.

**Cause.** In `records/pseudonyms/authorities.py`, `TERMS` now wants a noun after those eponyms, and `INSTITUTION` no longer crosses a line break. Both changes keep clients' names from leaking.

**Control.** With "standard", "unreasonable" and "offer" after them, and on one line, all stayed. Commit 74d567d read the same files rightly.

**Fix.** An eponym stays in phrases where no person could stand: "excluded under Daubert", "sent a Calderbank" with no noun after it, "in the Wednesbury sense". A court's name crosses a line break after "the" and one word, and gives way to a person as other institutions do. The first case now holds. In 1,505 opinions and TAB's 144 cases, wrapped at 72 columns, 66 new spans were protected, each a court's name. Nothing else changed in them, in WNUT's posts, or in what the detector replaced in the earlier tests' files.

**Still open.** "Daubert requires a hearing" may be about a client, and "at Clerkenwell" above "County Court claim issued" about her home. A leaked name is worse than a lost term, so both are replaced. Protecting bare eponyms as institutions are was rejected by argument: a client of that name whom the detector missed would then leak.

**Tests.** `test_a_term_of_art_and_a_wrapped_courts_name_stay` in `tests/records/pseudonyms/test_ordinary_text.py`, of which those two cases are expected to fail, and the test after it for names that must not be protected.
