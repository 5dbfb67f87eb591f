# After a lost disk, more epochs went beyond an office's terms

**Found by** reading the code, and then shown on real nodes with `max_epochs = 4`. An office had one epoch and a round of three passes, lost its disk, and joined a `resume` with four epochs. Another lost its disk, added its text again, and joined four epochs too.

**Cause.** The terms were checked only against the office's own files, before it had seen the servers' ledger. What the ledger then showed limited later rounds, but not the epochs. And text that a blind reread had added again was counted once, at that reread, and on no record.

**Fix.** At each welcome the office first writes what the ledger shows: the epochs that it has begun, its rounds, and the passes that its rereads may have repeated. It then checks its terms again, by the same rule, and only then records that it has joined.

**Test.** `tests/operator/test_terms_after_a_lost_disk.py`.

**Cost.** A field in `passes.json`. The ledger has no record of a lesson's passes, or of the epochs that the job had then. So an office with `max_epochs` that loses its disk after an early round, and before its last epoch has begun, declines the rest unless it has 32 passes to spare for each round.
