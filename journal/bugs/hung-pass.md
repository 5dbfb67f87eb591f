# A hung pass held up the tier

**Found by** the independent test of the protocol's core, which paused one server's computing processes.

**Cause.** The server still sent heartbeats, and its pace changes only when a pass ends. So it was neither silent nor slow. On 0.2.0 the first case passed once, by chance. Watched
for 75 s in another run, no office trained in the last 20.

**Fix.** A pass has hung once it has run for 20 s, and for 20 times as long as any of its kind before. The first of a kind gets 15 minutes. The server then says so, in `status` too, and starts
itself again, since nothing else ends a thread. The time is counted in looks of the event loop, so a pause of the whole process is no hang.

Calling such a server slow was rejected: its offices move only when their accepted trips have ended.

**Tests.** `test_a_pass_that_hangs_ends_its_server`. The busy disk was cured in 0.2.0: `test_a_disk_that_hangs_stops_neither_training_nor_saving`. In that longer case the tier now regrouped after 21 s, had its four servers again after 34 s, and all offices trained.

**Cost.** A rollback. A server that suddenly becomes over 20 times slower restarts too, if a pass then takes 20 s. One that hangs again and again does not sit out.
