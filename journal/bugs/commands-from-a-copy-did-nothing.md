# Commands from a copy of the operator's folder did nothing

**Found by** the independent test of the operator's tools. With SQLite, `revoke` and `stop` through a copy of `cluster` exited 0, and the office and the job trained on.

**Cause.** A copy has its own registry, which no server reads.

**Fix.** The folder knows which registry each server's invite names. Every command that changes the cluster refuses if those exist and none is its own. A server's invite is exempt, since that is how a copy takes the first folder's place.

**Not chosen.** Following the invites to the first registry. A copy that was made to try a recovery would then change the live cluster.

**Tests.** `test_a_copy_whose_registry_no_server_reads_takes_no_command` and `test_a_copy_can_take_the_first_folders_place`.

**Cost.** None in training.

**Not covered.** A folder that knows of no invite to the live registry: one from before any server was invited, or one that is left behind when the servers are invited from its copy.

**The first fix had a hole,** which the next test of the operator's tools found. It passed a folder if any one server had been invited from it. Now all must have been.

**A copy on another machine** still passed, since the first registry's path does not exist there. So did a folder from before a move to another etcd. Now, if no server holds a lease in the folder's registry, the command
puts a mark there and asks the servers whether they see it. It refuses if all that can tell say no. For servers that it cannot reach, the folder also remembers the machine on which they were invited.
That costs up to 5 s while all servers are silent. After a restore on another machine, or a change of host name, commands are refused until a server is started or invited there.
The tests are `test_a_copy_on_another_machine_takes_no_command` and `test_servers_are_asked_if_the_folder_cannot_tell_that_it_is_a_copy`.
