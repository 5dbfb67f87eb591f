# A client's surname stayed when the family was named

**Found by** the independent test of the offices. With "Martin King" on the list, "The Kings fell behind" was taught as written, for 15 of 16 surnames that are also words.

**Cause.** Only the exact word counted as listed, or as a name elsewhere in its document.

**Fix.** A capitalised plural after "the" is a name if its singular is listed, or is a person in that document. It takes the plural of that surrogate. Names that are mostly words, as in "the Wills", are left to the detector. None of the 16 stays now.

**Test.** `test_a_family_takes_the_surrogate_of_its_name`.

**Cost.** It replaced [a contract's terms](terms-taken-for-families.md) too.
