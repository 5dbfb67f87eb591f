# Good invites were refused or doubted around a recovery

**Found by** the independent retest of the recovery's fixes. The first form was shown again on real programs, and the others by reading.

1. A server was paused, an office was invited, and etcd was lost. The office was told that it was not in the cluster, and exited 2.
2. On a restored registry, `invite` took an enrolled office's name for free, and shut its box out without `--replace`.
3. A server that looked for etcd did not believe a new server at a revoked one's address.
4. After a move, a newly invited server believed a call from one that still ran on the old etcd.

**Cause.** An empty or outdated registry was taken as the word on who is in. Answers about etcd were still judged by address as well as by serial, and never by what the answerer knew.

**Fix.** While the registry is empty, or a server is ahead of it, only an invite that is known to have ended is refused. Any other is told to try again. `invite` then needs `--replace`. An answer counts by its serial, and only if its roster has the asker's invite.

**Tests.** `test_no_invite_is_refused_because_the_registry_has_forgotten_it`, `test_an_outdated_registry_does_not_make_a_name_free`, `test_a_server_believes_a_new_invite_at_a_revoked_ones_address` and `test_a_server_that_a_move_left_behind_leads_no_new_invite_back`.

**Cost.** A refusal takes up to five more reads. An office whose invite was replaced learns of that only after the recovery.
