# The sum that waits is locked

[A step with noise](thin-sums.md) has replaced this.

## The problem

A merge's sum [waits for a cover](merge-cover.md), and a checkpoint held it as it was. [A record under faults](records-under-faults.md) found one office's contribution, byte for byte, on three servers' disks. *Private* says that servers write no single office's block.

That run needed luck, but the fault does not. It happens whenever one office trains alone: in a job of one office, after a late office's first trips, and in the tail of the largest.
And a sum of many offices is no safer. If no step comes between two checkpoints, their difference is what came between them, which may again be one contribution.

## What is possible

Whoever can resume a sum exactly from a checkpoint alone can also read it: resume, add known gradients, step, and subtract. So one of three things must give.

| option | why not |
|---|---|
| Save only once a second office has joined the sum | With one office at work, nothing is ever saved. Two checkpoints still subtract |
| Keep part of the last step's sum back, as a mix | The same, and the part that is kept ages, which K = 0 forbids |
| Step on the sum at a checkpoint | Every office is sent that step, which is worse than a disk |
| **Leave the sum out,** and its client halves out of the ledger | A job under one cover saves nothing, and none ends as complete. Layers that a server runs for a shallow office have no replay. A finished office would owe work after every round |
| **Make it inexact,** by noise in the written copy | It takes four times the sum's own size to hide it, and several checkpoints average that away. Plain SGD's weights would no longer be their gradients' sum |
| **Keep a key elsewhere** | Chosen |

None of the losers was built. They fall by these arguments, and not by a measurement.

## Where the key is

| place | why not |
|---|---|
| A server's folder, or the registry | The same disks, and the same backups |
| Shares on several servers | One good copy must be enough |
| The operator's folder | It is not online when servers restart |
| Derived from an office's text | It would outlast that office's disk. But one office with public text would open the others' sums |
| **Servers' memory, and wrapped under a secret of each office** | Chosen. A sum can step only once some office sends more, and that office brings the key |

At first each office had a secret of its own. A tester then restarted every server between two shifts, and the second, which the job had never seen, could not open the first's sum.
So the secret now comes with the invite, and is the same for all offices: it stems from the authority's key, and no server's invite has it. A new office, or one with a new disk, opens any sum. Whoever has an office's folder, an office's invite or the operator's folder, *and* a server's disk, can too.
An office that 0.4.0 invited still has its own, from the first private key of its folder. The checkpoint has 48 bytes for each secret that has ever come. Servers tell each other the key at their first merge, over the merges' connections, so the leader's rules hardly know of it: only a last merge with no new work waits for one office.

Counts stay in the clear, since the logs have them too. A's sum is locked likewise.

## What it costs

- Nothing in the weights: with a restart of every server before each merge, they are the same bits as with no lock (`tests/server/test_locked_sums.py`).
- One small exchange in a generation, and one pass of AES over a server's share at each merge that waits.
- **With invites of 0.4.0: if every server restarts, and then only offices come whose secrets the job has never seen,** that one sum keeps waiting, until an earlier office returns or the others have sent a cover of their own.
  After that step it is too old, and the job ends as incomplete, and says how many micro-batches the offices' layers lack. The first version applied it whenever it opened, which broke *fresh*. To hold the step instead could freeze those layers for the rest of the job.
- Until an upgrade from 0.4.0 is finished, sums are written as before, since its nodes may still take part.

## What is left on the disks

Two checkpoints' weights differ by steps that had their cover, which every office was sent. The optimizers' moments are means over such steps, or over the server block's versions. In a job of one office, all of those come from that office.
Whoever runs a server has the key, as they have the tensors.
