# Starting and breaking hundreds of nodes on one machine

## The problem

A run needs up to 1,000 client processes, and time to quality counts from the start command.
Importing torch, transformers and peft takes about 4 s of one core (8.5 s with cold caches), in every process.

## Starting nodes

`benchmarks/studies/start_up.py` (at `fec9534`) starts clients that load the built-in model's block and run one forward
pass. Four cores, on a machine that had other load, one run each:

| way | clients | seconds | private memory each |
|---|---|---|---|
| A new interpreter each | 24 | 43.4 | 260 MiB |
| Forked after the imports | 24 | 6.0 | 25 MiB |
| Forked after the imports | 400 | 19.2 | 25 MiB |

400 new interpreters would need about 100 GiB and 12 minutes, so that was not tried. Forking won.

The fork server is an interpreter of its own, not `run` itself. Threads and OpenMP do not survive a fork,
and both `run` and a caller of the Python API may have used them. For the same reason the model's numerical
check and the export are forked children. The check reports which modules it imported, and the fork
server imports those too, so no list of model families is kept. `multiprocessing`'s fork server was passed
over: it is one per process and takes its imports once, while etcd has to start before torch has loaded.

`run` never imports torch. It deals the data, builds the network, starts etcd and writes the invites while the
fork server imports. Seconds from the command until each was done, on four cores:

| nodes | dealt | network and registry | invites | model checked, nodes start |
|---|---|---|---|---|
| 2 servers, 4 clients | 0.8 | 1.0 | 1.1 | 5.1 |
| The same with etcd | 0.7 | 1.6 | 2.5 | 4.7 |
| 16 servers, 400 clients | 0.9 | 1.6 | 4.1 | 6.2 |

A real run of 400 clients and 2 servers on four cores, two of them for all the clients: the nodes were
started between 5.6 and 24 s, with 27 MiB private each and 10 GiB for all the clients. But after 100 s about 100 were still
absent, so the guess that forking alone makes start-up quick was wrong. Each client then builds its
block, tokenises, enrols and scores held-out text. A profile of 30 clients showed no single cause: building
the model on the meta device was 12% of the samples, and the first passes 31%.

## Faults without root

- **Full disk** sets the process's file-size limit to 0. A small tmpfs would be more faithful, but needs
  root. Writes fail with EFBIG instead of ENOSPC, and the code handles both as `OSError`.
- **Slow** stops and continues the process every 20 ms. A cgroup quota does the same, and needs root.
  It slows the node's network threads as well as its compute, which is harsher than a slow processor.
- **Clock skew** replaces `time.time` in the forked process. Linux's time namespaces do not move the wall
  clock. OpenSSL still sees the true time, so this does not test certificates.
- **Wipe** and **restore** keep the event log. A real wipe would lose it, and the audit could then
  prove nothing about that node.
