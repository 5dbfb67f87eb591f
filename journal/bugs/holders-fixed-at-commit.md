# Only a checkpoint's first holders looked after it

- **Found by** the independent tests of the tier and of the operator's tools.
- **Showed as** a move to new servers with `invite` and `revoke`, and no fault. The kept checkpoints, or the whole job,
  stayed on the revoked servers.
- **Cause.** The commit record names three holders once. Nobody else repaired a copy, and `revoke` did not look.

## Fix

- A server that lacks a kept checkpoint asks the roster's servers what they have (`peers.census`). If fewer than three
  answer with it, those that lack it take turns by lot. Each round lets more go, so a full disk blocks nobody.
- `revoke` has another server verify or fetch each kept checkpoint, revokes, and then brings each to three. If it cannot
  get one copy off the server, it exits 2. `--now` is for a stolen server. Revocations from one folder take a lock.
  Whatever no other server has may be on this one. Going by whether it had ever started failed after a `recover`,
  and going by its own word fails with an unreadable disk. So once a kept checkpoint is lost, `revoke` needs `--now`,
  until [`recover --checkpoint`](backup-from-before-submit.md) has taken it off the list.
  `invite --replace` moves a server's copies too, but never refuses.
- The leader reads the roster just before a commit, and a revoked server's copy does not count. Otherwise three quick
  revocations could be overtaken by a checkpoint stored on just those three.
- `status` takes the same census.

Weighed and not built: an inventory in the registry, which costs a write by each server for each checkpoint and is stale
after a lost disk; and fixed substitutes by hash, which cannot see a full disk.

## Tests

`tests/server/test_upkeep.py`: `test_a_lost_holders_copies_go_to_one_other_server_each`,
`test_a_full_disk_does_not_keep_its_turn`, `test_revoking_every_holder_moves_their_copies_first`,
`test_the_last_copy_is_given_up_only_with_now`, `test_a_revoked_servers_copy_does_not_count_towards_a_commit`.

Afterwards the three scripts hold, and so does revoking three servers in a row while the job trains. The script for the best
checkpoint needed a new set-up, since a lone office now waits for the others and the best is chosen differently: it
takes the oldest kept copy as the best.

## Cost

Not measured: one more read of the registry for each commit, and about one TLS connection a second from each server in a
tier of more than three. `revoke` of a server reads every kept checkpoint, and refuses while all servers are down.
`status` waits up to 5 s for a server that holds its lease and does not answer. Two new messages between servers.
