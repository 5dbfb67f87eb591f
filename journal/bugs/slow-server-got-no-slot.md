# A slow server's trip never got a slot

**Found by** the simulator, at seed 150 of `--mixed`.

**How it showed.** With K = 1, a batch of one and a server that was 30 times too slow, one trip was held for 68 s.

**Cause.** A trip that is about to pass K takes a slot unasked, except at a slow server, which gets its ration from the free ones. With K = 1 every trip is such, so the others left none free in any version.

**Fix.** A slow server that wanted a slot in the last version, and had none, gets one whether or not any is free.

**Test.** `test_a_slow_server_gets_a_slot_though_expiring_trips_fill_every_batch`.

**Cost.** Such a job now waits for that server's pass in every second version, as others do in each.
