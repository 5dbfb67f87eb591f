# A second `init` replaced the first cluster's job

**Found by** the independent test of the operator's tools. Two `init`s on one etcd prefix both said "Made" if nobody was invited in between, and the first cluster trained the second's job.

**Cause.** A registry counted as free while its roster was empty, and the job was written with a plain `put`. `recover --etcd` had no check at all, and neither had any command whose etcd had been wiped and taken by another cluster.

**Fix.** The key `cluster` holds the id of the registry's owner. `init` and `recover` take it by compare-and-swap, and `Cluster` refuses a registry that names another. `init` keeps its root key in `cluster.unfinished` before it writes to the registry, so that a second attempt after a lost answer knows its own writes. A registry of 0.1.0 names no owner: `init` refuses one that has a job or a roster.

**Later.** Servers read the key too, and `recover --etcd` tells another cluster's 0.1.0 registry by its roster: see [the later finds](recovery-gives-up-saved-work.md).

**Test.** `tests/operator/test_whose_cluster.py`, with a race of two `init`s. The first case now ends with the second `init` refused.

**Cost.** One key, and one small read for each of the operator's looks at the registry.
