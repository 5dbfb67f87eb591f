# Servers kept the anchors of an office that had left

Found by the independent check of the promises, in a server's memory, after an office left a stopped job.

**Cause.** Only a change of roster within one generation dropped anchors. A server that sat out a reread kept them too.

**Fix.** Each server drops those of offices that are not on its roster, whether or not it trains. At a generation's start it drops those whose text has changed. It costs one look at each office a poll.

**Tests.** In `tests/server/test_anchors.py`, those of withdrawn anchors and of a server that sat out a reread.
