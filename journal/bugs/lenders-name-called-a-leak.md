# `audit` took a server's name for text

**Found by** the independent test of the operator's tools. A sound job failed `private` if a lending server's name had a space.

**Cause.** `lender` was not among the fields that hold names.

**Fix.** It is now.

**Test.** `test_a_lenders_name_may_have_a_space`.

**Cost.** None.
