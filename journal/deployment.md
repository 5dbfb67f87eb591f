# Following the deployment page

## The problem

The systemd units had never been started, and the backup and upgrade steps had never been run. So
the pages were followed on nine virtual machines: three servers with etcd over TLS, five offices and
the operator. Each had a fresh Debian 12 container with systemd as its init, on the machine's network.
The model was pythia-14m, given as a folder, and each office had about 360 untidy files.

| step | seen |
|---|---|
| Install 0.1.0 (fec9534), `check`, join through the units | All five trained: one through tinyproxy with no name service, one at `--max-mbps 1 --cores 1`, one with `--hours`. |
| Revoke one, and let one leave | Each exited with status 2 and one sentence, and systemd did not restart it. Neither could fetch. |
| Cut one off and kill its container; boot it 110 s later | It came back by itself and finished. |
| Reboot the leader's container | Offices trained again after 4 s, and the server was a member after 17 s. |
| The job's end | Held-out loss 4.37 to 4.05. The export, the fetched adapter and the merged model wrote the same text in stock transformers. |
| A second epoch, stopped at 88%; servers upgraded to protocol 2 | The old offices exited with the message to upgrade. Two did, and finished before the third followed. All 14,257 micro-batches were saved, and the audit of all eight logs was clean. |
| Back up in generation 6, train on to generation 9, wipe all three servers, and restore on new containers | The job was back at its checkpoint. The three offices, never restarted, trained again 15 s after `resume`. |
| `resume` with a learning rate of 0.5 | It stopped as diverged, and went back to its best checkpoint. |
| Wipe one etcd member, and replace it | All three were healthy again. |

Not tried there: `sysctl`, which the containers may not set, so BBR; the hub's download under the
units; and forwarding from a public address. pip and apt installed from local folders. Only one
server had a compiler, at the end, and it built its kernels under the unit.

## What was wrong

| fault | cure |
|---|---|
| There were no steps for a restore. | Written, and followed. |
| After a restore, a running office said "it is behind the other servers" for ever. | Below |
| A certificate was renewed only on dialling. With the clocks moved 220 days during one connection, the office was refused at the next. | It looks every hour. Moved the same way, it renewed four times. |
| An office on a busy box was 30 times as slow. | Below |
| One office's upload took 200 ms a step, and everyone's compute 60 ms. `status` blamed "client compute" or "data plan". | It names the stage of the office that needs longest, and not the median. |
| apt stopped to ask about `/etc/default/etcd`, `journalctl` showed nothing without `sudo`, and the operator had no `etcdctl`. | The page's commands |

## A restore repeats numbers

An office refuses a generation older than one that it has seen, and takes an equal generation and
checkpoint to mean the same block. A restored registry issues those numbers again.

| option | verdict |
|---|---|
| Tell every office to restart | Hundreds of calls, and one that is missed may train on the wrong block. |
| Let the generation jump at a restore | The operator would have to guess how far, and remember to. |
| Forget after a long silence | It would also undo the unsaved work of every office that keeps hours. |
| `resume` stamps the job, and an office starts afresh when the stamp changes | Built. A backup is of a stopped job, so a resume always follows it. Each resume costs an office one load of its model. |

`tests/office/test_restore.py` times out without the stamp.

## More threads than free cores

`check` once reported 1.6 s for a step that then took 26 ms. The first guess, that it timed the
warm-up, was wrong. It had used all the cores of a busy machine. OpenMP's threads spin at the end of
each operation while they wait for one that has no core, and the unit's `Nice=10` makes that wait long.

One step of pythia-14m in ms, niced, on an 8-core AMD EPYC virtual machine, one run each:

| option | idle | 2 busy programs | 6 |
|---|---|---|---|
| 8 threads, the old default | 13 | 542 | 1,682 |
| 4 threads | 16 | 15 | 684 |
| 1 thread | 26 | 24 | 21 |
| 8 threads, `GOMP_SPINCOUNT=20000` | 20 | 101 | 289 |
| 8 threads, no spinning | 40 | 44 | not run |

SmolLM2-135M behaved alike, but there one thread costs 101 ms against 30 on an idle box. No fixed
number suits both kinds of box, and the cliff is exactly where threads outnumber free cores. So the
office counts the cores that were idle or its own, every 2 s, and uses those. A real office on six
cores beside three busy programs, before and after, alternately:

| | before | after |
|---|---|---|
| `check` | 720, 500, 610 ms | 17, 17, 18 ms |
| Compute, in `status` | 578, 690, 646 ms | 20, 22, 22 ms |
