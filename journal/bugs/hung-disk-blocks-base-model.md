# A hung disk kept a node waiting for the base model

**Found by** reading, after the same bug was fixed for checkpoints.

**Cause.** `Supplies.serve` checks, lists and reads the files with no time limit, while heartbeats keep the connection open.

**Fix.** The office or server that asks goes on to the next after 20 s in which no data has arrived. A stall is no refusal: it comes back, and waits twice as long. The sender keeps what it has hashed, and the asker what it has received.

**Rejected.** A limit at the sender. The first request hashes the whole model, so a fixed one would refuse a large model on a sound disk, on every server alike.

**Test.** `test_a_server_whose_disk_hangs_keeps_nobody_waiting`, with a slow disk that has the only copy too.

**Cost.** A model that takes over 20 s to hash may be hashed by several servers before one sends it.
