# A flipped bit, or one overflow, ended an office's part

**Found by** earlier tests of offices under faults. The read error on a snapshot has [its own file](snapshot-read-error.md).

**Cause.** An office read its optimizer's moments back from disk unchecked, so one bad bit spoilt all that it sent. And a micro-batch that overflowed was sent again until the office was cut off for good.

**Fix.** In 0.2.0 an office keeps no moments on disk, since the servers step the shared block. A micro-batch that overflows is tried three times, then retired and reported, and the office goes on. Both were kept.
`check` no longer asks for room for moments.

**Tests.** `test_a_run_that_the_release_began` now damages every file of moments that the release left. `test_a_micro_batch_that_overflows_is_tried_three_times_and_retired` covers each tensor in both modes,
and `test_overflows_are_retired_and_faulty_offices_are_named_and_told` real nodes. All pass.

**Cost.** None.
