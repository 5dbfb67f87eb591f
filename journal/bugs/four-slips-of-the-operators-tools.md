# Four slips of the operator's tools

**Found by** the independent tests of those tools, from reading. Each test below then showed it.

| what happened | cause | fix | test |
|---|---|---|---|
| After `recover`, a dead server was only `invited`, and raised no alert | Its sighting went with the registry | One that was invited before, and has not been seen since, is dead | `test_a_server_that_died_with_the_registry_is_dead_after_the_recovery` |
| A server was invited to another machine, and the old one's member key still opened etcd | Only a revocation listed it | A change of `--etcd-member` lists it too, and that member gets new files | The end of `test_no_copy_of_the_folder_however_old_takes_a_revocation_back` |
| One office's failed unit rejected a release for its whole box | The timer did not ask whether it had run that release | It does | `test_only_an_office_that_ran_a_release_can_fail_it` |
| `install` started a service that could not read its model, policy or names | It tried only the text as that user | It tries every path | `test_a_server_is_not_installed_with_a_model_that_its_user_cannot_read` |

**Cost.** After a recovery, a server that was invited and never started counts as dead.

**Still open.** An outage of 20 minutes in a trial rejects a sound release for a day, and a client that hangs before its first work is never taken back. To the timer, the first looks like a release that cannot save,
and the second like an office with nothing to do. `test_a_release_is_taken_back_for_its_own_fault_and_no_other` is expected to fail.
