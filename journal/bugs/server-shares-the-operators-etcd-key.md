# A server invited without its own certificate gets the operator's key for etcd

**Found by** the last reread of the docs, as a warning that excuses an unsafe default. **Open, and not tried.**

**Cause.** splitlap does not hold the key of etcd's authority, so it cannot make a certificate. Refusing the invite would break the commands that 0.1.0 documents.

**Test.** `test_a_servers_invite_does_not_hold_the_operators_key_for_etcd` is expected to fail.
