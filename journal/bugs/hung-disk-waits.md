# One hung disk stopped training, `submit`, or its server's exit

**Found by** the independent test of the servers. Each waited for as long as the disk hung.

**Cause.** Only a failed copy put off a regrouping. `submit` awaited the first server alone. Python awaits its threads at exit.

**Fix.** A late save puts off a regrouping too, unless a member is to go. `submit` tries the next server beside a late one. A server exits 1 if it is still there 86 s after SIGTERM. A drain that began before the save was late still waits: ending it would undo the unsaved work. So the stop of training is not cured: on real servers, a crash and return with one hung disk still gave no trip in 60 s.

**Test.** `test_a_server_that_returns_while_a_needed_disk_hangs_does_not_stop_training`, `test_files_go_to_the_next_server_if_the_first_never_takes_them`, `test_a_thread_that_never_returns_does_not_outlast_sigterm`.

**Cost.** On an uplink under 8 Mbit/s, a large model may go to several servers at once.
