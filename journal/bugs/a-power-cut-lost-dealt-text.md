# A power cut early in a local run lost dealt text

**Found by** the independent test of the core, with a shim that logs each fsync. After an emulated power cut, the resumed run was "complete" with 358 of 400 documents.

**Cause.** The shares were written with no fsync, and then `deal.json`, which vouches for them, with one.

**Fix.** They are written with `replacing`, like every other file that a record vouches for.

**Test.** `test_every_share_is_on_the_disk_before_the_deal_counts_as_whole`.

**Cost.** Three fsyncs for each share, once a run. They were not timed.
