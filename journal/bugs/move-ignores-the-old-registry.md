# A move ignored the registry that it left

**Problem.** `recover --etcd` read the folders and the new registry. A command given while all servers are down is in neither, and the guide has the servers stopped for a move.
With two servers, two offices and two etcds, a job that was taken back from checkpoint 4 to 2, and then stopped, came out of the move at checkpoint 4 and running.
Release 0.1.0 kept its only roster in etcd, so its cluster came out with no servers and no offices.

## Options

- **Warn in the guide,** as it did. The operator must then remember what the program could read.
- **Copy the old keys, and recover in place.** Not built. A refused recovery would have written, and the new registry may be a snapshot that is ahead of the old one.
- **Treat it as one more folder.** Not built. A server's folder vouches for the checkpoints that it lists, and a registry does not. A folder also has no words of waiting servers, and no `stop` that was meant for a later job.
- **A second registry in the evidence.** Chosen. Each rule that read the registry reads both, and only the new one is written.

The invariant: a move to an empty registry plans just what a recovery in place would. The test compares both plans, and refusals, at every recovery in 150 of the simulator's stories.
It also gives the same registry twice, as when etcd gets new certificates.

## On real processes

| cluster | before | after |
|---|---|---|
| Taken back to 2 and stopped | Checkpoint 4, running | Checkpoint 2, stopped |
| Made and stopped by 0.1.0, on `http://` | No members, running | 2 servers and 2 offices, stopped |

Each then resumed to its end with 660 of 660 micro-batches saved, and no office was invited again. A paused old etcd of one member made a move take 2.9 s, against 0.9 s.

## What it trusts

An `http://` etcd beyond loopback is refused for every other use. A move reads it once, and sends it nothing secret. The cluster has obeyed that etcd until then, and giving it TLS keeps the same keys.
Someone on that network could still change the answer, and so hide a revocation. `recover` prints how many members it has restored.

An old registry that does not answer, or that names another cluster, is left out with a warning. Refusing would block the usual reason for a move, which is that the old etcd is gone.
