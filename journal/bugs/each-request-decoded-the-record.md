# Each office's request decoded the checkpoint's record

**Found by** the independent test of limits, by reading and by timing one decoding: 0.03 s with 400 offices, and 0.8 s with 5,000. It was not shown on a running tier.

**Cause.** A fetch, a question about an account and an ending each decoded the record on the event loop, and all who wait for one checkpoint wake in the same turn. Eight at 5,000 offices would pass the 6 s that count as a death.

**Fix.** The last two records stay decoded. A thread would not help, since the decoder holds the GIL.

**Test.** `test_many_askers.py`.

**Cost.** The memory of two records.
