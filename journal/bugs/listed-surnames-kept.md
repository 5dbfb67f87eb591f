# Some listed surnames were never replaced alone

**Found by** the independent test of the offices. With "Denise Lord" on the list, "Ms. Lord" and "Lord, Denise" stayed. So did Justice, Friday, An, To, Her and You.

**Cause.** Words that are never names by default were dropped from the list too, and the exception for a title did not allow its full stop.

**Fix.** Such a listed word, with a capital, is replaced after a title, before a comma and its given name, or where the detector sees a person. A title before a name, as in "Mr Justice Hill", stays. "MS" is no title in "He has MS. Her doctor agreed" (`test_an_illness_is_no_title`).

**Test.** `test_a_listed_surname_that_is_seldom_a_name_goes_after_a_title_or_before_a_comma`.

**Still open.** Alone, and missed by the detector, it stays: `test_a_listed_surname_that_is_seldom_a_name_goes_alone` is an expected failure. Only the meaning tells "owed to Friday" from "moved to Friday", and replacing both would teach wrong dates.

**Later:** see [surrogates that fit](../surrogates-that-fit.md), which ended these expected failures.
