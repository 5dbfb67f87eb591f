# A restarted server followed a revoked machine's etcd

**Found by** the independent test of the servers. The machine's old data was started as an etcd of its own. A server that restarted took it for the registry, and gave the model to an office that was revoked later.

**Cause.** Only etcd checked the list of revoked certificates, and an invite's endpoints stay for ever. A server also dropped the root's signed word on another node unless the registry had refused it.

**Fix.** Servers and the operator learn the list with etcd's members, keep it in their folders, and refuse an etcd that shows a listed certificate. They spare the member that they are using, until they first use another, since it may be the only one.
And a server takes every signed revocation that it is told of.

**Cost.** One more small read for each server every 3 s.

**Still open.** A server with an empty folder and an older invite has no list, nor has a folder that was restored from before the revocation, nor a cluster with an authority of the operator's own.
Asking the other servers for it would let the revoked one bar the real members.

**Test.** `test_a_revoked_machine_that_runs_its_old_data_as_an_etcd_is_not_followed`, whose cases of an empty disk, a restored folder and an own authority are expected to fail.

## Signed by the root

Asking the other servers had been rejected, since a revoked one could bar the real members. Now the root key signs each certificate's revocation, as it does an invite's, and the registry's entry holds that word. So a server takes it from anyone.
A starting server asks every server that its invite, its folder or the etcd before it names, and waits 1.5 s for the silent. Servers also tell it to any that holds no lease in the real registry, which is how one that follows another etcd looks. Offices carry these words as they do the others.
A server passes one on only once it has barred that certificate itself, or a restart would cut a server off from a member that the cluster still needs.

**Still open.** With no other server up and no list in its folder, a server still follows that etcd. So does any, under an authority of the operator's own. The operator's commands do not ask.
