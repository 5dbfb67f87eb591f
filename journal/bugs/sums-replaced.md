# Sums of money were learnt as random numbers

**Found by** the independent test of the offices. `45250 GBP`, `CHF 48750`, `offer of 27500` and `12500 in damages` were replaced.

**Cause.** Any five digits count as a reference, and only four leading currencies excused them.

**Fix.** More currencies, on either side, and the words of money. A bare number cannot be told from an account's, and still goes.

**Test.** `test_authorities_dates_and_sums_stay`. **Cost.** None.

**Retest.** The first fix let `account 44172231 in arrears` and `CAD 48213` through. The new forms now hold for six digits at most, and an account's label comes first.

That label then took the sum in "policy: 250000". Whole thousands of up to six digits now stay after a bare "policy" or "account", as they do with no label. After "no.", "number" or "#" they still go. So a real number of that shape, with only the bare label, is kept.
