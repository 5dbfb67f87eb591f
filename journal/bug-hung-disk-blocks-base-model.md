# A hung disk keeps a node waiting for the base model

**Found by** reading, after the same bug was fixed for checkpoints. It is open.

**Cause.** `Supplies.serve` checks, lists and reads the files with no time limit, while heartbeats keep the connection open.

**Not fixed.** The first request hashes the whole model, whose size is unknown until it is found. A fixed limit would refuse a large model on a sound disk, on every server alike.

**Test.** `test_a_server_whose_disk_hangs_does_not_keep_an_office_waiting`, expected to fail.
