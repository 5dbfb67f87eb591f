# A best checkpoint that was out of sight was deleted when it came back

**Found by** the independent test of the servers, with a disk that was unmounted for 25 s, and with one changed bit in a manifest.

**Cause.** A lost checkpoint was spared only as a stray, and only a copy that could be seen at that moment became one.

**Fix.** `may_delete` spares whatever the record calls lost. A leader that finds a good copy lists it again, and has it scored. The life cycle's simulator, with disks that vanish, then failed 9 of 1,000 seeds, nearly all by the same mistake for other strays. So strays are kept by name, in sight or not.

**Tests.** `test_a_lost_copy_stays_though_it_was_out_of_sight_when_it_was_given_up`, `test_a_lost_checkpoint_is_taken_back_if_any_server_has_it_whole`, and three mutations of the simulator.

**Cost.** While one is lost, the leader asks all servers for their copies every 10 s. Taking it back is a regrouping. A folder's list of strays grows by a few names at each recovery.
