# Revocation: a member that is out stays out

## The problem

Revoking changed one entry in the registry, and that left two ways back in. A restored registry has the
entry as it was, and the guide could only tell the operator to revoke everyone again from memory. And a
server's invite holds a certificate for etcd, so a revoked server could rewrite its own entry, or enter a
key for an office and sign a certificate for it.

The options below were judged by what they leave open. Only the chosen ones were built.

## Restores: rosters merge

A list of revoked names is not enough. Inviting a name again also ends an invite, and a restore undoes that
too. So each entry now only moves on: to a later invite, or within one invite to a key and then to an end.
Any two copies merge, in any order. Servers and the operator's folder each keep one, judge by the merged
roster, and write back what the registry lacks. `recover` needs no rule of its own.

Stopping the job on an older roster, as on an older commit, was the first plan. Merging is safe even from a
stale copy, which a commit is not, so nobody has to wait.

Enrolment did not mark the roster as changed, so other servers' copies would have lacked an office's key
for up to 30 s, and a recovery from them would have locked it out. It marks it now, with one try: whoever
wins the race has changed the marker anyway.

## A revoked server and etcd

| option | what stays open |
|---|---|
| The root key signs each roster entry | Servers must write offices' keys, so those cannot be signed. The job, the commit and the stop key stay writable. |
| Refuse certificates that a revoked server signed | Honest offices that enrolled through it need an exception by key. The rest of the registry stays writable. |
| Every writer signs every value | Deletion and replay. All that the server wrote must be signed again, and every stored registry migrated. |
| An etcd user for each server | It turns on authentication for an etcd that may be shared. |
| **A certificate for each server, which etcd's revocation list refuses** | The operator must install the list. |

Only the last two take away the right to write. Once it is gone the signing key is harmless to servers,
since they admit only the key that the roster has for an office.

splitlap cannot install a file on etcd's machines, but it can see whether that was done. `revoke` takes the
server off the roster at once, then tries the very certificate that the server was given, and exits 2 while
that works. `tests/operator/test_machines.py` shows etcd 3.4.23 refusing it as soon as the list changes,
with no restart. The list is checked at a handshake, so the guide restarts the members to end connections
that are already open.

The old guide gave all members one certificate, which was also good as a client's. A revoked machine would
have kept that one. Each machine now has a single certificate of its own, for both uses.

This breaks a script that revokes a server on etcd with TLS: it now exits 2. `--erased` is for a machine
that was wiped.

## Offices

They learn of a revoked server from the others: see [that bug's entry](bugs/revoked-server.md).
