# S2: a follower that was cut from etcd ignored `revoke`

It has the same cause as W14: a server answered from its old record. [That file](W14-cut-off-server-answers.md) has who found it, the fix, its tests, its cost, and the part that is still open.
