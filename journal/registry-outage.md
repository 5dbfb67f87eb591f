# An outage of etcd undid work and stopped training

**The problem.** Every server left its generation 12 s after it last read the registry, since it would miss a revocation. But training needs nothing else from it, and a commit is a compare-and-swap however late it comes.

All three members of etcd were killed for 120 s, under 60 offices and 8 servers of a tiny model. These are single runs.

| | work undone | idle | goodput in the outage |
|---|---|---|---|
| Release 0.2.0 | 31 s | 111 s | |
| Servers ride it out together | None | 0.2 s | 1.00 |

**When.** Only while none of the leader's servers has the registry, and they are most of those last seen alive. Otherwise another leader could save, and they would keep their offices from it.
A follower that alone lacks it is now drained out. A leader that does still costs a rollback, since it cannot commit.

**For how long.** Five minutes covers a reboot of etcd's machines. A longer time would put more work at risk, and would be the longest wait of `revoke` too.

## Keeping `revoke` safe

The command already told each server, and outwaited a silent one for 16 s.

| option | why not |
|---|---|
| Wait five minutes for any silent server | One dead server in the roster would make every revocation that slow. |
| Wait only if most of the roster is silent | Servers that are cut off go by an older roster, of which they may be most. |
| Go by when each was last seen | It compares two machines' clocks. |
| Ask the current leader for its members | An older generation may still be training, cut off from everything. |

So the leader keeps its members' names under a lease that outlasts any such training, and any member frees it when the generation ends. `revoke` waits only for a silent server that a lease names
and that is not reading etcd. If all servers were just killed, nobody frees it, and the wait is up to six minutes.

**Not covered.** A registry that was lost has lost those leases. A server that reaches neither the new one nor the operator may then train a revoked office for the rest of its five minutes. It can commit none of that.

## What the simulator found

Eight of the first 5,000 seeds failed, for two causes.

- A failed renewal of that lease was tried again only after 10 s. So a second outage, just after a long one, found its time used up.
- The leader's own lease lapses in an outage, and a server outside the generation could be first to take it. The first design had that rival wait and stand down. But meanwhile it stored no copy, so among three servers
  the save waited for it. Now a server that has lacked the registry leaves the lease alone for 6 s. A new process cannot know, so the leader also ignores a rival for half a minute.

Three of 5,000 ordinary seeds then showed a leader with too few servers for a save ignoring the very server that it needed. Such a leader now yields at once, as before.
In one more seed the outage began between two generations, where nothing can train. That is a limit, so those jobs now wait for their first regrouping to end.
