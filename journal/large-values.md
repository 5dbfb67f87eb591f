# The ending of 9,000 offices did not fit in etcd

**Problem.** A commit record has each office's scores, absence, dismissal and last figures. etcd refuses a request over 1.5 MiB, and the leader retried for ever. Scans were unpaged, and etcd 3.4.16 refuses an answer over 4 MiB.
A job's settings grow with the offices too, by their cuts, and so does a waiting server's lease, which repeats them.

| option | |
|---|---|
| Files beside the checkpoints, with a digest in the record | The first plan, and not built. Scores are kept every 3 s in an evaluation, so each would need three synced copies, repair, pruning and backup. A dismissal is given while no server is up, and `status` shows an ending then too. It would leave the settings and the lease. |
| A key for each office | Not built. A transaction has 128 operations, so an ending would no longer be one swap. |
| Parts, below the registry's interface | Chosen. One rule covers every key and lease, and the life cycle does not change. |

A value over 8 KiB is compressed into parts of 256 KiB under a random name. The swap that names them removes all other parts of that key, so there is nothing to collect, and a reader takes them at the revision at which it read the key.
The 8 KiB is what lets a page of 400 keys stay under 4 MiB. A reader remembers the last value, so polling an unchanged record fetches only its name.

A real job's ending, with its offices repeated, on one etcd 3.4.23 and two shared cores. One run each, with encoding and decoding:

| offices | JSON | write | first read |
|---|---|---|---|
| 400 | 0.3 MB | 50 ms | 20 ms |
| 5,000 | 4.0 MB | 187 ms | 106 ms |
| 10,000 | 8.0 MB | 402 ms | 191 ms |

**Cost.** Each part is one more round trip. A server still decodes the whole record at each poll, and a command writes it whole. A value may have 127 parts. It was not tried on etcd 3.4.16.
