# A replaced invite kept its way into etcd

**Found by** the independent test of the operator's tools, from reading.

**Cause.** The list of revoked certificates had only those of revoked servers. So a thief of an invite could still change the roster after `invite --replace`.

**Fix.** The list has the certificates of every invite that has ended. A member's own is spared unless its server is revoked, since etcd may still need that member.

**That left two holes,** with only a warning. An older copy of the folder could not list a certificate that it never saw, and an invite with `--etcd-member` had the member's own key.

**Test.** The end of `test_no_copy_of_the_folder_however_old_takes_a_revocation_back`.

**Cost.** The operator has the list to install once more.

**Second fix.** No invite has a member's key. Its certificate's number follows from the invite's serial, so any folder that can read the roster can list it. The member's certificate is tied to the invite in the registry and
the folder, and is listed when the server is revoked. A member whose certificate is listed gets new files at once, which also covers the invites of 0.3.0. That costs one restart of the member.

**Its test.** `test_a_replaced_invite_is_shut_out_and_its_member_only_by_a_revocation` tries each key on a real etcd.

**Out of reach.** Only the operator can list a certificate of their own authority. Nothing records the number of one that 0.3.0 made, if the folder is older than that invite. The command says so in both cases.

**The next test found a hole.** A restored folder renewed a member whose old certificate had long been listed, and no later revocation covered the new one. Now only the command that first lists a certificate renews it.

**Tried for an authority of the operator's own:** etcd's users, which can be removed through its API with no list. With `auth enable` on a real etcd, a certificate that had worked got "permission denied" for a read.
So turning it on would shut out every server that has an invite, and whatever else uses that etcd.
