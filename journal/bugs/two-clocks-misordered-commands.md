# Two operators' clocks put commands in the wrong order

**Found by** the review of what the docs admit. A `resume` from a machine whose clock was ahead outranked a later `stop` from another copy of the folder, once the registry had lost the first.

**Cause.** A command's number was at least the time on the operator's own machine.

**Fix.** It is the time on the registry's, which etcd gives in each answer's `Date` header. SQLite is on the operator's machine anyway.

**Still open,** with an expected failure: etcd's own machines, if their clocks differ by more than the time between two commands that have a loss of the registry between them. No record is left that could order those.
A rule with no clock was built: each record listed its commands, and one that only the live registry had outranked those that it had lost. But a second restore can bring back an older command in just that way. Of 1,500 simulated seeds it broke 3 with clocks that agree, where today's rule breaks none, and 1 with clocks an hour apart.
Such a `stop` is no longer confirmed, though. A server that is up reports the orders that it has seen, and the `stop` is numbered above those. With none up, it [exits 2](fresh-copy-on-a-clone.md), on etcd too. What is left is a server that was itself down during the lost `resume`.

**Cost.** Two more requests to etcd for each command.

**Tests.** `tests/storage/test_registry_clock.py`, on a real etcd. The life cycle's simulator catches numbers that are taken from operators' clocks an hour apart. Its registry's clocks differ by only a second.

**The roster had the same mistake,** as the next independent test found. An invite from a machine that was an hour fast outranked a later `revoke` from another copy of the folder, so a recovery let that office back in.
Invites and revocations now go by the registry's clock too. The test is `test_an_invite_from_a_fast_clock_is_ended_by_a_folder_that_never_saw_it`.

## Keeping the safe one

A review proposed that a `stop` win over any `resume` that never saw it. That was built into the recovery, and run on 500 of the life cycle's seeds. In 28 it undid a `resume` that really was the later command, where today's rule breaks none. That takes only one restore and clocks that agree, so it is far likelier than the fault that it mends.

The two equal cases: the registry has a `stop` numbered 200, a server has a `resume` numbered 3,700, and neither has seen the other.

1. The `resume` came first, on a registry whose clock was an hour ahead. That was lost, and the `stop` came through another folder.
2. The `stop` came first, and a snapshot kept it. An older one was restored, the `resume` was given, and then the newer one was restored.

The job must stop in the first and run in the second. Neither loses saved work, and `recover` says whether the job goes on.
