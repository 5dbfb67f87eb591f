# A failed `invite --replace` overwrote the working invite

**Found by** the independent test of the operator's tools. With etcd at its quota, the server could not start again.

**Cause.** The file was written before the roster, and not put back.

**Fix.** It is put back, unless the roster is seen to have the new invite.

**Test.** `test_a_new_invite_that_the_registry_refuses_leaves_the_working_one`.

**Cost.** None.
