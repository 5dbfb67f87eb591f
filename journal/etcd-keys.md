# A key for etcd for each server

**Problem.** A server that was invited without `--etcd-cert` got the operator's own key. Whoever can write to etcd controls the roster and the job, and a stolen
server could then be shut out only by changing every certificate. `invite` printed a warning, and an expected failure in `test_machines.py` recorded it.

| option | verdict |
|---|---|
| Always issue one | Needs the authority's key in the cluster's folder. The guide keeps that key apart, and a site with its own etcd may not have it. |
| etcd's users and passwords | Not built. It needs etcd's own authentication switched on, which changes every other user of a shared etcd. |
| Always require one | `run`, which makes its own etcd, would need a second way to hand out keys. |
| **Require one, unless the operator's certificate can sign** | Chosen. It needs no new option, the guide's commands are unchanged, and `run` takes the same path as a deployment. |

The rule is about keys: an invite's public key is neither the operator's nor one that another server was ever given. So passing the operator's own files is refused too.
Invites that were written earlier keep working, and `revoke` still says when etcd accepts one.

## What the first version missed

Both were found by following the guide against a real etcd.

- It compared only with the present invites of servers on the roster. So a replacement could be given a revoked server's certificate, and the revoked one could then not be shut out without it.
- It took `CA:TRUE` as proof that the operator's certificate can sign. `openssl req -x509` sets that by default, also where `keyUsage` forbids signing. `invite` then exited 0, ended any
  earlier invite, and the server waited on "bad certificate". An issued certificate is now tried on etcd, as a given one is, which also covers path lengths and name constraints.
