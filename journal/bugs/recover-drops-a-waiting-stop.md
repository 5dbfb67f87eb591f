# `recover` dropped a `stop` that no server had seen

**Found by** the independent test of the operator's tools, by reading. With the server down and etcd restored from a snapshot, `stop` exited 0. After `recover` the job trained on.

**Cause.** A recovery always removed the request, since a snapshot may have one that was obeyed long ago.

**Fix.** It is removed only if the job has ended, or was resumed after it. `recover` says when it stands.

**Test.** `test_a_recovery_keeps_a_stop_only_if_it_has_yet_to_be_obeyed`.

**Cost.** A snapshot from between a `stop` and a `resume` that came before the ending stops the job once more. A request that is lost with the registry stays lost.
