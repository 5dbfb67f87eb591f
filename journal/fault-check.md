# An independent check under faults

The tests, the simulator and the audit were written with the code, and share its assumptions. This
checker was written from the brief, the manual, `protocol/messages.py` and `wire/channel.py`. It
imports nothing from splitlap, and is kept outside the repository.

**At ac0952a every check held**, with 400 offices on one machine and 152 on separate ones. Updates
resumed within 10 s of each kill, and 20 s of each pause or cut between servers, for the last office too.
Earlier runs had three failures, which are under [Found](#found). One of them is open.

## Method

Each office ran the real `splitlap client` inside a wrapper that recorded every decrypted message.
Status was recorded twice a second. Servers' event logs, and the time at which each copy of a checkpoint
appeared, went to a disk that survives power loss. The model was the built-in one.

| promise | checked |
|---|---|
| once | One answer for each micro-batch sent, and no more applies than gradients. Nothing saved is sent or contributed again. A merge takes exactly what was offered. An office has one session at a time. In the history that survives rollbacks, nothing is applied or merged twice. |
| fresh | Ages in both sides' logs, a lower bound from the versions on the wire, and each contribution's age in merges. K is 0 in sync mode. |
| saved | Three disks have a checkpoint before anyone is told of it. Saved steps and checkpoint numbers never go back. Each resume is from the newest checkpoint that anyone had been told of 3 s before. One number has one content at all offices. Each saved step has both halves. |
| accepted | No micro-batch, contribution or held-out tensor is sent without credit. A server that lives to a generation's end has logged each `Busy`, drop and answer, and one ending for each accept. Held bytes fit the budget, by the log and by a lower bound from the wire. No answer, and no credit after `Busy`, takes 60 s. |
| complete | `saved` equals `micro_batches`. Each office was told that all its steps are saved, and exited with 0. One that left is not let in again. |
| private | A canary in every document, sought as text, base64 and token ids in messages, captured packets, servers' disks and etcd. No message's name shows on an office's link. Samples of offices' tensors are on no server's disk. |
| Each fault's cost | An older twin exits. Offices' faults stop nobody else for long, and cause no rollback. A slow server's offices move. Without disks or quorum nothing is saved, and `status` says why. |

There are 59 checks, and a run uses those that its faults and messages call for. Each was given a record
doctored to break it, and each then failed.

So that the faults fell under load, a job began with 100 epochs. After the last fault it was stopped, and
resumed with a count that left every office some work. **Every job that was checked ended
complete, with a clean `splitlap audit`.** Seconds run from the fault to an office's first gradient in a
later generation. Each is one trial.

## 400 offices and 16 servers on one machine

32 cores, half of them for the servers. Links were loopback, capped at 2 Mbit/s with no delay. K was 10,
the budget 2 MiB, the registry SQLite, and a checkpoint was due every 5 s.

At ac0952a, 124,285 of 124,285 micro-batches were saved over 9 epochs, with 4 rollbacks and 85,818
refusals. All 54 checks held, on 907,379 messages. At a484a72 it was 82,824 of 82,824, and they held too.

| fault | in flight | first office, s | last | at a484a72 | target |
|---|---|---|---|---|---|
| Leader killed with 393 contributions unsaved, and back with an empty disk | 1,064 | 4.1 | 5.1 | 4.8, 5.5 | 10 |
| Leader paused | 877 | 8.0 | 12.0 | 8.8, 9.7 | 20 |
| Follower killed, and back with an old disk | 1,044 | 2.3 | 3.5 | 4.6, **10.5** | 10 |
| All servers killed, one copy damaged and one wiped; with start-up | 1,023 | 6.9 | 9.7 | 17.7, 20.4 | |

- Eight offices each were killed, put back to an old disk, paused for 14 s and run twice. One left, and one
  was revoked. Nobody else was rolled back.
- Nine busy programs then shared one server's core. It sat out after 13 s. The tier did 927 micro-batches
  a second before, 828 over the fault's 35 s, and 910 at its end.
- At a484a72 other programs shared two servers' cores, and both sat out as slow. The 10.5 s leaves out an
  office that the next fault paused, and one that had crashed.
- The same faults with 12 offices and 4 servers broke nothing, in async (8b010f8) or sync mode (2465f97).
  A first sync run, on cores that were busy, ran out of time and was not checked.

## Separate virtual machines

Six servers of 4 cores, three etcd members with TLS, and four machines of offices whose links had 120-180 ms
of delay and 0.5% loss. The machines' speeds vary. A shell loop stood in for systemd. Two jobs shared the
machines and the faults, each with a checkpoint due every 2 s.

| job | offices | budget | saved at ac0952a | rollbacks | refusals | checks held |
|---|---|---|---|---|---|---|
| Async, K = 3 | 120 | 5 MiB | 104,182 of 104,182 | 11 | 5,767 | 49 of 49 |
| Sync | 32 | 0.5 MiB | 20,830 of 20,830 | 11 | 1,035 | 49 of 49 |

The same plan had run at a484a72 and 91613fc. Each cell has the first and the last office's seconds.

| fault | async | sync | worst of those four earlier jobs | target |
|---|---|---|---|---|
| Two followers cut from each other | 8.8, 12.8 | 9.3, 11.3 | 10.0, 12.7 | 20 |
| What a follower sends to servers is lost | 9.1, 13.2 | 9.0, 11.0 | 8.7, 11.9 | 20 |
| Leader cut from one follower | 9.1, 12.8 | 8.5, 11.5 | 8.9, 12.7 | 20 |
| All that the leader sends is lost | 9.0, 13.4 | 8.9, 12.5 | 9.1, 12.9 | 20 |
| Servers cut three from three | 9.0, 13.4 | 8.6, 12.1 | 8.4, 14.2 | 20 |
| Leader killed | 4.7, 7.1 | 4.6, 5.8 | 5.2, 6.4 | 10 |
| Leader paused | 8.9, 13.1 | 8.8, 12.2 | 9.1, 13.3 | 20 |
| A server's machine destroyed with its disk, which is silent like a cut | 8.8, 13.5 | 8.6, 12.0 | 8.8, 12.9 | 20 |
| Power lost on all servers during a checkpoint; with start-up | 8.6, 12.1 | 8.9, 10.9 | 8.7, 12.7 | |
| Power lost on all servers, etcd and offices at once; with start-up | 8.8, 12.1 | 8.6, 11.6 | 9.9, 13.2 | |

- Servers that were cut off were back within 6 s of each heal. A fresh machine replaced the destroyed one,
  and joined with only its invite.
- For the power loss in a checkpoint, disks were capped at 30 operations a second. Five of the six jobs had
  a half-written copy afterwards. The sixth, async at ac0952a, had 119 contributions unsaved.
- With no etcd quorum for 22 s, and with four of six disks full for 28 s, nothing was saved, and `status`
  said why. Async mode trained on for 14 s of the first and all of the second. Sync mode stopped at its next cut.
- In a rehearsal at fd0a0e5, disks stayed capped at 100 operations a second after a power loss. Servers then
  took 80-92 s to start listening. No check failed.

## A slow server with 2 MiB tensors

The same machines at 39c325d, with 120 offices and a budget of 57 MiB. Nine busy programs shared one
server's core for 120 s. The tier kept its 7-8 micro-batches a second, and committed every 13-16 s. Held
bytes peaked at 56.0 MiB, resident memory stayed under 990 MiB, and 1,520 of 1,520 were saved with no
rollback. One of the 49 checks failed.

## Found

| finding | outcome |
|---|---|
| At a484a72 one office of 400 died of a segmentation fault in `getenv`, at its first start. Another thread was setting a variable. It was started again by hand. | Fixed in 452ab5a. It has not recurred in 400 first starts on one machine, or in over 400 on separate ones. |
| With the slow server, 6 of 199 sessions had no credit for 61-65 s after `Busy`. Two were on that server, where an office stays until its accepted trip ends. Four were waiting when the job was stopped, and its last scoring took 47 s. | **Open**, and not run again. Nothing was lost. The 60 s is this checker's limit: the manual gives none. |
| At 91613fc, 26 of 533 checkpoints seemed to be announced before their third copy. | The checker's mistake. It allowed 100 ms for clocks, and one office machine got results 146 ms "before" they were applied. See [Clocks](#clocks). |

### Clocks

No result arrives before it is applied, so the record gives a lower bound on each clock's lead.

| allowance | outcome on the records of 91613fc and ac0952a |
|---|---|
| Each server's largest lead over any office | They held, but it was too lax: one slow clock excused an early announcement to any office. |
| The lead of each server's machine over each office machine, within 60 s, or else none | The async jobs held. The sync jobs failed 17 of 1,291 and 54 of 1,301 comparisons, each where their few offices gave no sample for a pair of machines. |
| **That, with the async job's samples of the same machines** | All four held, with the third copy at least 33 ms before the news. An announcement moved 120 ms earlier was caught on each of the four machines. |

A separate review reran the last row. It found the offsets independent of checkpoints, and the test more sensitive overall: an announcement
120 ms early escapes 8 of about 1,040 comparisons, against 268 and 342 with the fixed allowance. But on the machine with the slow clock it allows up to 165 ms.

On one machine there is no allowance. The separate machines' runs at a484a72 and 39c325d were checked only
with the fixed 100 ms.

## The changed `slow` fault

64984ff changed the fault from 2 ms in every 20 to 20 ms in every 200: see [tier.md](tier.md). Here a lone
server ran with neither, the old and the new in turn, three times each.

| | no fault | 2 ms in 20 | 20 ms in 200 |
|---|---|---|---|
| A one-thread loop's share of its core | 1.00 | 0.10 | 0.10 |
| The server's share, `micro_batch` 64 | 1.00 | 0.20 | 0.10 |
| Its event loop's longest stall, s | 0.1 | 4.3-5.2 | 0.2-0.4 |
| The server's share, `micro_batch` 1 | 0.93-1.00 | 0.16-0.17 | 0.09-0.10 |
| Its updates a second | 72-78 | 6.7-8.0 | 4.0-4.8 |

The old fault was wrong: a server got up to twice its tenth, while its event loop starved. The new one is
stricter on speed, and leaves long stalls to `pause`. Neither a stall over 6 s nor a server that made no
progress was reproduced. Between fec9534 and ac0952a no fault test's limit, timing, workload or seed was loosened.

## Before version 0.1.0

An earlier checker of 31 checks ran 42 and then 400 offices on separate machines. The full account is this
page at fec9534.

| it found | since |
|---|---|
| After a rollback, one checkpoint number had two shared blocks, 0.11% apart. | Fixed in 3bf0e5f. |
| Two followers cut apart cost 38.7 s, and the one left out stayed out after the heal. | 9 s, and it returns. |
| With 400 offices, updates resumed in 2.9-6.5 s after a kill, and in 8.9-18.3 s after the leader's pause or a cut. The last office waited 11-30 s, and up to 65 s after a power loss. | See [return.md](return.md). |

## Not checked

- The weights' arithmetic. The server's half of *once* rests on its own log, and on the gradients sent.
- Stale drops were rare: nine with 12 offices, and one on separate machines. No contribution was rejected.
- 400 offices on separate machines, and over 1,100 micro-batches in flight at a fault.
- Rogue offices, divergence, an office's full disk, skewed clocks, proxies, working hours, backups, certificate
  renewal and the systemd units. Speed and accuracy.
