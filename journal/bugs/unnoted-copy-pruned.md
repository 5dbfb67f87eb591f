# A server that died just after a commit pruned that checkpoint

- **Found by** reading the fix for [servers that saved past lost work](saved-past-lost-work.md).
- **Showed as** a lost checkpoint. A server stores it, and dies before it has noted the commit. The registry is restored from before that
  commit. Back up, the server takes its copy for one that was never committed.
- **Cause.** The two cases leave the same bytes in the folder and in the registry, so no rule can tell them apart.
- **Fix** (`_may_be_lost` in `storage/ownership.py`). At its start, a server keeps as a stray any copy that is newer than its note, unless the
  registry lists it or came by way of it.
- **Weighed.** Calling a checkpoint saved only when its holders have noted it. That adds a round to every commit, and the holders can still die within it.
- **Test.** `test_a_copy_is_kept_if_its_server_died_before_noting_the_commit` in `tests/server/test_upkeep.py`.
- **Cost.** A server that dies between storing a copy and its commit keeps that copy, and `status` names it until the operator removes it.

A server that stays up does not do this, or every outage of etcd would leave strays. Its leader, which notes a commit at once, then makes the job wait.

## A fix of that cost, undone

A leader that had had the registry in sight throughout a generation said so, and a returning server then pruned its unlisted copy of it.
The independent test of that fix restored etcd within 4 s, while the leader and a holder were dead. Nobody noticed the gap, and the last copy of a saved checkpoint was pruned. A stray copy is the smaller harm.
