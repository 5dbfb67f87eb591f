# A server with no room for the starting adapter kept a job from ending

**Found by** the independent test of the servers, with a full disk and a late office.

**Cause.** A late office scores the weights before training. The server waited without limit for its own copy of the adapter, and every later scoring waited for that one.

**Fix.** With no room it reads the user's folder, and checks the digest before and after. If it can get the adapter nowhere, it leaves that round out, as it does for a checkpoint that it cannot get.

**Cost.** In that last case its late offices have no score from before training.

**Tests.** The last two of `tests/server/test_supplies.py`.
