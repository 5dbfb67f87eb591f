# An office that had moved counted twice towards a merge's four

**Found by** reading the rule for merges. It was not shown on real processes.

**Cause.** The leader added up the servers' counts of contributors, and an office may contribute through two within one merge.

**Fix.** A server with under four also names them. One of release 0.3.0 gives only its count.

**Cost.** Up to three names in each tally.

**Test.** `test_an_office_that_has_moved_counts_once_towards_a_merges_four`.
