# Auditing a week

**Problem.** On generated logs of 400 offices and 16 servers at 80 trips a second, a lost gradient in the newest checkpoint passed once any server's oldest part had been deleted,
which happens within six days. And memory grew by 340 bytes a trip, to 16.6 GB for a week.

**Causes.** One flag for each node said that its log was partial, and it excused everything in every generation. Every `apply`, `fold`, `share` and `commit` stayed in memory until all logs had been read.

## What a gap excuses

- A deleted head can explain an ending with no `accept`, but never an `accept` with no ending.
- A checkpoint is checked exactly if each member's log is unbroken from the cut before it. A full disk therefore costs only the checkpoints up to the next known ledger.
- An exact check needs a ledger to start from. Each server logs that of the first checkpoint that is cut in each part, with the generation's members and K.
  The last checkpoint before the rotation will not do, since the lines after its cut are in the part that goes.

## Memory

| option | verdict |
|---|---|
| Read all logs side by side, from cut to cut | Not built. What a log lacks, and which history a restore gave up, is known only at its end, and numbers repeat after a restore. |
| A row in SQLite for each event | Not built. A week has 100 million. |
| **Read each log once, and keep compressed batches in a temporary SQLite file** | Chosen. The batches are merged in order, a checkpoint at a time, and a log may be in any order. |

| trips | before | after |
|---|---|---|
| 120,000 | 3.3 s, 0.06 GB | 3.9 s, 0.03 GB |
| 480,000 | 13.5 s, 0.18 GB | 16.1 s, 0.03 GB |
| 48 million, by extending the line | 23 min, 16.6 GB | 27 min, 0.1 GB |

One core, servers' logs only, without JSON decoding. What still grows is a few numbers for each checkpoint and session, the steps of the one office session that is being read,
and the lines that a slow disk stranded on other servers.
