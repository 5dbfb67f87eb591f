# Offices were moved again and again to a server that they could not reach

**Found by** a reading of the code, while mending [slow recoveries](slow-recovery.md), and confirmed in the simulator. It was not run on real nodes.

With one of three servers closed to offices, each of six offices was sent there 7 or 8 times in 400 s. When their own server turned slow, two were sent there over and over, came back, and had no credit.

**Cause.** A server that nobody reaches is always the emptiest, and the leader did not notice where a moved office turned up.

**Fix.** An office that turns up elsewhere is kept from that server for ten minutes. Only a slow server's office with nowhere else to go tries it sooner.

**Tests.** `test_moving_offices.py`. Each office now dials it at most twice, and all leave the slow server.

**Cost.** An office that reconnects just as it is to move is kept from that server too. A new generation forgets what was missed.
