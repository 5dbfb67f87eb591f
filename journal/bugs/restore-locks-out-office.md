# A restore locked out a later office, and let a revoked one in

- **Found by** the independent tests of the operator's tools and of offices.
- **Showed as** an office that enrolled after the backup, and exited for good after the restore. Its spent invite worked
  again. An office that was revoked after the backup trained again.
- **Cause.** The roster was the only record of a key or a revocation.
- **Fix.** In 0.2.0 every server and the operator's folder write back what the registry has forgotten. That keeps the revoked out, and
  lets the later office in while one of them survives. If none does, the office's certificate is the record: a server that finds no key in the
  roster takes the one in a certificate that a server of the roster has signed. That spends the invite again.
- **Tests.** `tests/server/test_upkeep.py`: `test_an_office_that_enrolled_after_the_backup_gets_in_on_its_certificate` and
  `test_a_revoked_servers_signature_enrols_nobody`. For the revoked, `test_a_restore_does_not_let_an_ended_invite_back_in` in
  `tests/operator/test_recovery.py`.
- **Afterwards.** All three scripts hold. One first met [another bug](sqlite-log-removed-after-restore.md).
- **Limits.** When every copy of the roster is from before an enrolment or a revocation, nothing on the servers' side knows
  of it. So the spent invite works until its office next connects, and a revocation must be repeated. An office whose
  certificate is from a server that is no longer in the roster needs a new invite.

**Still open.** `test_an_invite_stays_ended_when_every_copy_of_the_roster_is_older` is expected to fail for both. After such a
restore, the registry and every folder are byte for byte those of a cluster in which nothing happened, so no rule on the
servers' side can tell the two apart. [Signed revocations](revoked-server.md) do not help: they are in the roster too,
and offices keep only those of servers. Weighed and not built: `recover` could end every invite, which locks out all good
offices and misses a restore of whole machines. Left to try: offices could hand signed revocations back to the servers, which
would bring back a server's revocation, though not an office's.
