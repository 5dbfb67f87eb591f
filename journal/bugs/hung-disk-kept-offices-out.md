# After a death, a hung disk kept every office out

**Found by** the independent test of the core. Of four servers, one had a hung disk, and another was killed. The survivors waited 71 s for the salvage's third copy, which was as long as its work had taken, and then rolled back. `status` had named that disk long before.

**Cause.** A server that never answers an order to store counts as hopeful, and its own trial of its disk never reached the leader.

**Fix.** A server whose trial has found its disk hung answers with that problem at once, as one with a full disk does.

**Test.** `test_hung_copy.py`.

**Cost and limit.** A salvage is given up if it needs a disk that has been silent for 20 s, even one that would answer a moment later. A disk that hangs less than 25 s before the order is still awaited for as long as the work took.
