# A restarted server followed a revoked machine's etcd

**Found by** the independent test of the servers. The machine's old data was started as an etcd of its own. A server that restarted took it for the registry, and gave the model to an office that was revoked later.

**Cause.** Only etcd checked the list of revoked certificates, and an invite's endpoints stay for ever. A server also dropped the root's signed word on another node unless the registry had refused it.

**Fix.** Servers and the operator learn the list with etcd's members, keep it in their folders, and refuse an etcd that shows a listed certificate. They spare the member that they are using, until they first use another, since it may be the only one.
And a server takes every signed revocation that it is told of.

**Cost.** One more small read for each server every 3 s.

**Test.** `test_a_revoked_machine_that_runs_its_old_data_as_an_etcd_is_not_followed`.

## Signed by the root

Asking the other servers had been rejected, since a revoked one could bar the real members. Now the root key signs each certificate's revocation, as it does an invite's, and the registry's entry holds that word. So a server takes it from anyone.
A starting server asks every server that its invite, its folder or the etcd before it names, and waits 1.5 s for the silent. Servers also tell it to any that holds no lease in the real registry, which is how one that follows another etcd looks. Offices carry these words as they do the others.
A server passes one on only once it has barred that certificate itself, or a restart would cut a server off from a member that the cluster still needs.

## A second machine

With no other server up and no list in its folder, a server still followed that etcd. So did one that was merely off during the revocation.

| option | why not, or why |
|---|---|
| Believe no etcd until another server vouches | The thief has a server's invite too. And after a power cut every server would wait for the others. |
| Believe none until the operator vouches | A restored folder looks like one that was switched off, so every start would need a command. |
| Compare the ids of the etcds | The old data has the real one's id, and a thief can say any. |
| **Ask each member by itself** | A certificate cannot be forged, and of two machines one is honest. A sound etcd of three has two that are up, so this costs it nothing. |

A starting server now asks every member that it knows, and those that they name, with requests that need no quorum. It bars the certificates that the root key has signed off, and begins with a member that another machine lists. If its invite names three machines or more, it waits until two have answered. Two endpoints are one machine if one certificate covers both.
Until then it keeps nothing that an etcd says: the thief's could have barred the real members, with entries that nobody signed, or added to its roster.

**Cost.** Two more requests at each start, and 2 s if a member is silent. An etcd that shrinks from three members to one starts no server until it has a second, or that server has a new invite.

**A bug of this fix.** The independent test of the core replaced the only member's machine twice. No server then started, even with a new invite: the operator's folder forgets no member, so each invite named three. An invite now names only the members that etcd lists, and other endpoints that answer. `test_a_new_invite_names_no_former_member_of_etcd` shows it.

**Still open.** An invite of two members asks for no second, since one etcd may have two names. Under an authority of the operator's own no certificate is signed off, so a running server can fall back to that etcd while the real members are silent. To refuse every endpoint of the invite that the members no longer list is the next thing to try. It was not built, since it would also refuse an etcd that is rebuilt at such an address. The operator's commands ask no second machine, but do ask the servers whether they read the same registry.
