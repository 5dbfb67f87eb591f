# A follower that was cut from etcd ignored `revoke`

It shares its cause with another bug: a server answered from its old record. [That file](cut-off-server-answers.md) has who found it, the fix, its tests, its cost, and the part that is still open.
