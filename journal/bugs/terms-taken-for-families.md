# A contract's terms were replaced as families

**Found by** the independent retest of the offices. With a Mark or a Good in the document or on the list, "the Marks" and "the Goods" became people.

**Cause.** [The rule for families](family-names-kept.md) took any capitalised plural of a name, given names too.

**Fix.** Each of 31 plurals that contracts use as terms is a family only if its singular is a surname in that document, and neither "of" nor a capital follows it. "es" is a plural only after a hiss, so "the Times" are not Tim's.

**Tests.** `test_a_contracts_terms_are_no_families`.

**What failed.** The detector gives a person at most 1% in "The Halls fell behind" and 0% in "the Goods", so it cannot decide.

**Still open.** "Ms Bond holds the Bonds" has the shape of "Ms Bond sued the Bonds": `test_a_term_that_is_the_plural_of_a_surname_in_its_document_stays`.

**Cost.** "The Pages" stays in a document that names no Page, though one is listed.
