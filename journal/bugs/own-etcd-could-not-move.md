# A cluster with its own etcd authority could not be recovered at new addresses

**Found by** the second independent test of the operator's tools, by the manual's steps.

**Cause.** `recover` lacked `init`'s `--new-etcd`. Only `invite` made a member's files, and it needs the etcd that was lost.

**Fix.** Both commands share all of the etcd options, as the manual said. The folder's authority is kept, with its revocations.

**Test.** `test_a_recovery_makes_the_files_for_an_etcd_at_new_addresses`.

**Cost.** One more option of `recover`.
