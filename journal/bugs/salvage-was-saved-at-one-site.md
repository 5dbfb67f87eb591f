# A salvage was called saved at one site

**Found by** the independent test of the core, in 0.5.0. Four servers were at one site, and one was 300 ms away. After a death the survivors committed 128 more steps before the distant server had dialled again. The first site was then lost, and those steps with it.

**Cause.** `Replication.whom_to_ask` awaited a second site only among the servers that were linked at that moment, and the gathering had gone on after 0.35 s.

**Fix.** [One list of awaited servers](../waiting-for-live-servers.md) serves the gathering and the save. So a save also waits for another site's spare that has lost its link and is dialling again.

**Tests.** `test_a_salvage_is_saved_at_both_sites` and `test_a_save_waits_for_the_other_sites_server_while_that_dials_again`. The simulator's sites now have a distance.

**Cost.** The salvage's commit comes later by the time that the distant server needs to dial.
