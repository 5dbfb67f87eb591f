# References stayed if their prefix spelt a code of law

**Found by** the independent retest of the offices. "Our ref RC 2021/4471" and "Policy RSA 4471-2231-9981" were taught as written.

**Cause.** [The shield for statutes](statutes-scrambled.md) held after a label, and for any number.

**Fix.** A label such as "ref" or "Case No." wins. A number that starts with four digits and a dash or stroke, or like a telephone's, is no law's, except in ILCS.

**Tests.** New cases of `test_identifiers_go_and_the_words_around_them_stay`.

**Cost.** Some statutes were then replaced: see [the bug that followed](statutes-and-families-mistaken.md).
