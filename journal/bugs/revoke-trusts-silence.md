# `revoke` exited 0 while a server's key opened etcd

**Found by** the independent retest of credentials and links, in two ways.

| cause | fix |
|---|---|
| A paused member, which lacked the list of revoked certificates, timed out. That counted as a refusal. | Each member must answer the operator's own key, before and after the server's keys are tried. |
| `cluster` was restored from before the server's second invite, so only the first key was tried. | `roster.json` lists the invites whose keys it has. Any other in the roster makes `revoke` exit 2. |

**Test.** Two more steps in `test_revoking_a_server_fails_until_etcd_refuses_it`. Both first cases now exit 2.

**Cost.** The server is off the roster in any case. But exit 0 needs every member up and reachable at the address that it advertises. A key that the folder never saw cannot be tried, so that case ends only with `--erased`.
