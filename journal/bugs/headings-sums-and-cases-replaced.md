# Fixes for leaks replaced headings, sums and cited cases

**Found by** the independent test of the fixes for [dockets](dockets-taken-for-reports.md) and [ordinary layouts](identifiers-in-ordinary-layouts.md). "## 2023 accounts" got another year, "ended with 4500 dollars" another sum, and a brief lost Twombly and Iqbal. No release had this, and the detection benchmark did not see it.

**Cause.** Markdown's marks passed for a masked number, and any "ended with" for a card's end. Every reporter without stops, or unknown to eyecite, needed a year. A short name stayed only in listed phrases.

**Fix.**
- A mask is told from a heading or emphasis, and a figure with a unit is a quantity. So is one at the end of a line of a bill or of contents.
- Only what reads as a year, a type and a serial can be a docket's number. A known report such as 127 S. Ct. 1955 is no street, as it was in 0.3.0.
- A short name is judged over its whole document. One clear use as a case, or a rare name, keeps it. A title, a role, a given name or a pronoun shows a namesake, and then only the clear uses stay.

**Measured.** In every twelfth of the 1,505 opinions, 212 stretches that 0.3.0 took for citations or left alone had changed. Fewer than a dozen are left: unknown reporters in initials, with no year.

**Tests.** The last three in `tests/records/pseudonyms/test_ordinary_text.py`.

**Cost.** A client who shares a cited case's name, and is only ever called by that word, stays if the document also uses it for the case. That is an expected failure. A common surname that is never clearly used for its case is replaced.
