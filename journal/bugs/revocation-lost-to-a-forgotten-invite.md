# After a restore, `recover` let a revoked office back in

**Found by** the independent retest of credentials and links. An office was invited anew after `cluster` had been copied. The copy was restored, `revoke` exited 0, and after `recover` the office trained on.

**Cause.** A revocation ended only the invite that the folder knew, and in a merge of rosters the later invite won.

**Fix.** A revocation has its own time, and ends every invite of that name made before it. An invite is dated after any revocation that its maker knows.

**Test.** `test_a_revocation_ends_an_invite_that_a_restored_folder_has_forgotten`, for an office and a server. In the first case the office is now refused.

**Cost.** One more field in a revoked member's entry. Between two copies of `cluster` that know nothing of each other, the operator's clock decides.
