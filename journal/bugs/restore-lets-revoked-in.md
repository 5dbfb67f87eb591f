# A restore let revoked members back in

**Found by** the independent test of the operator's tools. **Cause:** the registry had the only roster.

**Fix.** 0.2.0 had made [rosters merge](../revocation.md): every server and the operator's folder keep one, and write back what the registry has forgotten.

**Tests.** `test_a_restore_does_not_let_an_ended_invite_back_in` and `test_a_recovery_from_an_old_backup_keeps_later_revocations_and_known_keys`. The first case holds.

**The limit.** A revocation is lost if the operator's folder and every server's are all older than it, since nothing then records it. A server's is also kept by the offices that have heard of it.
