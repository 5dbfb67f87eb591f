# New servers could not train beside those of 0.5.0

**Found by** the test of the rolling upgrade, once it was given that release. The fault was never released.

**How it showed.** A mixed tier regrouped for ever, with "it is at another exchange": 767 rollbacks in seven minutes.

**Cause.** Four changes went by whether 0.4.0 was gone, and not 0.5.0. A step's exchange had one more count. Servers exchanged the key of their sums. They counted deferred steps, and so gathered moments at other merges. And the leader began a scoring ahead of its commit.

**Fix.** The count and the early scoring wait for `Begin.current`. The other two are deleted.

**Test.** `tests/operator/test_last_release.py`, which now upgrades from 0.5.0 too.

**Cost.** None once the upgrade is finished.
