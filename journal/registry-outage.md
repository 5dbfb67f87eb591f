# An outage of etcd undid work and stopped training

Training now [pauses in an outage](bugs/revoked-office-at-a-cut-off-server.md), and only the work is kept.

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

## Two generations at once

An independent check recorded eight offices' traffic under seven real servers. Three were paused, the other four lost etcd, and the three woke and opened a new generation.
Nothing of the old one was ever committed. These are single runs.

| what went wrong | cause | change |
|---|---|---|
| The old generation kept every office, and the new one trained nothing, though the servers could reach each other. | A leader asked only its own followers whether they had the registry. | Servers with the registry already call the absent ones every 5 s. The call now names the newest generation, and a member of an older one ends it. |
| With the two sides cut from each other, a restarted office was welcomed by the old generation, and 45 steps that offices had been told were saved were sent again. | An office refuses an older generation, but remembers that only in memory. | A server without the registry takes on no new process. It costs an office that starts during an outage the rest of that outage. |
| With only that change, no saved step was sent again, but the old generation sent 29 welcomes that lacked saved steps, which the offices refused. | It could not know where they had been. | The hello names the office's last generation, and an older one does not answer. |
| `status` said that the servers were down while they trained without etcd. | It asked the holder of the lease, which had lapsed. | With no holder it asks the commit's leader. |

Two options were not built. Ending the generation on any call from a server with the registry would undo work when etcd is back for a moment; a later generation is proof that the work is lost already.
Keeping the generation on the office's disk would fail for an office with an old disk.

**Not covered.** A generation that no other server reaches keeps its offices for its five minutes. An office could bring the news, but then one office could end a generation.

## What the simulator found

Eight of the first 5,000 seeds failed, for two causes.

- A failed renewal of that lease was tried again only after 10 s. So a second outage, just after a long one, found its time used up.
- The leader's own lease lapses in an outage, and a server outside the generation could be first to take it. The first design had that rival wait and stand down. But meanwhile it stored no copy, so among three servers
  the save waited for it. Now a server that has lacked the registry leaves the lease alone for 6 s. A new process cannot know, so the leader also ignores a rival for half a minute.

Three of 5,000 ordinary seeds then showed a leader with too few servers for a save ignoring the very server that it needed. Such a leader now yields at once, as before.
In one more seed the outage began between two generations, where nothing can train. That is a limit, so those jobs now wait for their first regrouping to end.
