# Recovery: saved work outlives the registry

## The problem

etcd was restored from a snapshot two minutes old. All three servers held checkpoint 68, but the registry
named one that they had pruned, so the job said "failed, 0% done", and `export` could read nothing.
Reading the code showed a quieter case. If the old checkpoint is still on disk, the servers go on from it
without a word, and prune the newer ones once the numbers pass them. So a command to rebuild the registry
is half of the cure. The servers must also notice.

## Which checkpoint is safe

Any whole checkpoint has both blocks and the ledger of one step, and a changed `resumed_at` makes offices
forget what they were told. So no choice applies anything twice. A wrong choice loses saved steps, or
brings back a model that was given up. These rules were weighed by their counter-examples, not by
measurement. Those marked have a test in `tests/operator/test_recovery.py`.

| rule | what breaks it |
|---|---|
| The highest number on disk | A leader dies with copy 3 uncommitted, and the next generation commits a different 2 (test). |
| The highest generation, then number | A job that diverged drops its last checkpoints from the commit, and their copies stay (test). A folder that served an earlier cluster has higher numbers (test). |
| Only what a `head.json` lists | Only leaders wrote it, unsynced. A follower's folder from the first release has none (test). |
| **What the newest known commit lists, and what came after it** | Two histories with the same numbers, in 5 seeds of 5,000. See [life-cycle.md](life-cycle.md). |

The first guess was that an uncommitted copy must never be used. It may be: every generation starts from
the newest commit, so a later copy holds all that was saved.

If the newest known checkpoint is in none of the folders, `recover` refuses and names its holders. Going
back by default would be kinder to a script, but with 16 servers and three copies the usual cause is a
forgotten folder, and the servers would begin to prune within seconds. `--checkpoint N` goes back.

## The servers notice

Every server keeps the commit, the job and the roster in `registry.json`, 48 KiB for 416 members, written
on a thread of its own. A commit's position (time of the last step back, turn, next checkpoint, generation) never
goes down. A server that reads a lower one treats the registry as silent, which all its code already
handles, and takes a lease that says so. `status` and `recover` read those leases, so an old backup cannot
overrule a server that is up.

Servers could write their own commit back, with no operator. That was not built: one that had been down for
a day would write back a day-old commit, and the others could not tell it from a recovery.

The time of a `recover --checkpoint` comes first in the position so that a deliberate step back is not taken for a loss. The
copies that it leaves behind are listed as strays, or a second recovery would choose them again.

## A backup is a server's folder

The release's backup was an etcd snapshot and a tar of each server, which fit together only if the job was
stopped. Checkpoints never change, so `backup` reads one commit, fetches what it names, and tries again if
that was pruned meanwhile. It has a server's layout, so `recover`, `export` and a new server need no second
reader.

## Checked

`tests/operator/test_deployment.py` runs three servers and three offices on the built-in model (2 layers,
width 32) with a real etcd. It restores etcd's folder from an earlier copy, recovers, empties it, and
recovers again, with no server or remaining office restarted in between. The job then completes, and the
audit of all logs finds nothing applied twice. A cluster made and trained by the first release gave the
same export, byte for byte, from its server's folder alone. It was then recovered and trained a second
epoch.

etcd's addresses were frozen in the invites, so training stopped when the last first member left. They are
now learnt from etcd, and kept in the same file. In one run of the same job, all three etcd members and all
three servers were replaced one by one in 19 s. Training went on, an office and a server then restarted on
their old invites, and the audit passed.

Three recoveries of 416 members and a 432 MiB checkpoint into an empty three-member etcd took 2.0, 2.4 and
2.4 s, on six shared cores.

## Left open

See [the outdated registry](bugs/outdated-registry.md), [the office that a restore locked out](bugs/restore-locks-out-office.md) and
[the later finds](bugs/recovery-gives-up-saved-work.md).
