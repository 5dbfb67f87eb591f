# Commands from a copy of the operator's folder did nothing

**Found by** the independent test of the operator's tools. With SQLite, `revoke` and `stop` through a copy of `cluster` exited 0, and the office and the job trained on.

**Cause.** A copy has its own registry, which no server reads.

**Fix.** The folder knows which registry each server's invite names. Every command that changes the cluster refuses if those exist and none is its own. A server's invite is exempt, since that is how a copy takes the first folder's place.

**Not chosen.** Following the invites to the first registry. A copy that was made to try a recovery would then change the live cluster.

**Tests.** `test_a_copy_whose_registry_no_server_reads_takes_no_command` and `test_a_copy_can_take_the_first_folders_place`.

**Cost.** None in training.

**Not covered.** A folder that knows of no invite to the live registry: one from before any server was invited, or one that is left behind when the servers are invited from its copy.

**The first fix had a hole,** which the next test of the operator's tools found. It passed a folder if any one server had been invited from it. Now all must have been.
