# A server that was a second late was taken for gone

**Found by** the independent test of the core, in 0.5.0, in three forms:

- A fourth server 250 ms away never got in, and the tier regrouped for it 10 to 13 times in 45 s.
- In a large job with two followers 200 ms away, a join undid all 218 to 530 unsaved micro-batches.
- SIGTERM between the two generations of a large job's join undid all 610 to 698.

**Cause.** The leader gathered for 1 s. And a server that was no member at that moment left at once, though it held one of the only copies of the last merge.

**Fix and cost.** See [whom a regrouping waits for](../waiting-for-live-servers.md).

**Tests.** `test_distant_servers.py`.
