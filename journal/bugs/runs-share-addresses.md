# Two runs on one machine could draw the same addresses

**Found by** a run of the tests with 16 workers on 4 cores: a server exited with "address already in use".

**Cause.** Each run drew one of 64,516 blocks of loopback addresses, and took it unchecked. The tests make hundreds of runs, many at once, so this could fail any of them.

**Fix.** A run claims its block by an abstract socket's name, and draws again if that is taken.

**Test.** `test_two_runs_that_draw_one_block_of_addresses_do_not_share_it`. **Cost.** One socket for each run.
