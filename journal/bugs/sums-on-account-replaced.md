# Sums after "account" or "policy" are replaced

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. "Paid on account: 1250.00", "paid on account 12500 pounds" and "Excess under the policy: 350 pounds" were all learnt with other digits.

**Promise.** `docs/pseudonyms.md`: sums of money stay, and are known by their currency.

**Cause.** `LABELLED`, in `records/pseudonyms/patterns.py:103`, is applied before sums are protected, and spares only round thousands.

**Control.** With another word in place of "account" and "policy", all stayed. Commit 74d567d read the same files rightly.

**Fix.** A number with two decimals, or a short one before a currency, is spared after those two words. It costs nothing, and has had no independent retest.

**Test.** `test_a_sum_after_account_or_policy_stays` in `tests/records/pseudonyms/test_ordinary_text.py`.
