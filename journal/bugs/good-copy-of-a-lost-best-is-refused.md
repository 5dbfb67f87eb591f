# A good copy of a lost best was refused

**Found by** the independent retest of lost and held checkpoints. The best rotted on the only server, and the job gave it up. After the next `backup`, `export` and `recover` said "checkpoint 8 is not kept" of the backup that had a good copy. So did `export` once that copy was back on the server.

**Cause.** Both looked only among the listed checkpoints, though the commit has the digest of each lost one.

**Fix.** `--checkpoint N` also finds a lost one, and checks it against that digest. Going back to it ends its loss. Servers scrub the current job's lost copies too, or one that was put back would count as damaged until a restart.

**Not chosen.** Listing it again unasked. No verdict holds it any more, so pruning would then remove the last good copy.

**Tests.** `test_a_good_copy_of_a_lost_checkpoint_is_read_if_it_is_named` and `test_a_recovery_takes_up_a_lost_checkpoint_only_if_it_is_named`.

**Cost.** One more read for each lost copy in a round of scrubbing. `backup` still warns once that the registry does not list it.
