# Putting the files back did not help after a damaged snapshot

**Found by** the independent test of the offices. The snapshot that was made again while a file was missing was refused, and kept.

**Cause.** A snapshot was on trial only if no file was there at the start.

**Fix.** One that replaces an unusable one is on trial too.

**Tests.** `test_a_refusal_costs_the_snapshot_that_replaced_a_damaged_one`.
