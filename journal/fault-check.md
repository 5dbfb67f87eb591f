# An independent check under faults

The tests, the simulator and the audit were written with the code, and share its assumptions. This
check was written from the promises and the manual, reading only `protocol/messages.py` and the
channel's method names. The checker is kept outside the repository.

**The first runs broke no safety promise.** One fault missed the 20 s target, and one line of the manual
was wrong. A later run with 400 offices failed one check, which held after a fix.

## Method

Each office ran the real `splitlap client` inside a wrapper that recorded every decrypted message.
Status was recorded twice a second. Event logs were followed to a disk that survives power loss.

| promise | checked |
|---|---|
| once | One answer for each micro-batch sent. Nothing saved is sent or contributed again. In the history that survives rollbacks, no micro-batch is applied or merged twice. |
| fresh | Ages in both sides' logs, and a lower bound from the versions seen on the wire. |
| saved | Saved steps and checkpoint numbers never go back. Each resume is from the newest checkpoint that anyone had been told of 3 s before. One number has one content at all offices. Each saved step has both halves. |
| accepted | Nothing is sent without credit, or unanswered for 60 s on a live connection. Held bytes stay in the budget. |
| complete | `saved` equals `micro_batches`, and each office was told that all its steps are saved. |
| private | A canary in every document, searched for as text, base64 and token ids in several encodings. The search does find the ids in an office's snapshot. |

Six doctored records (a result twice, an apply twice, an old apply, a lost step, a leak, an overrun)
were each caught.

## On separate virtual machines

Five servers of 2 cores, three etcd members with TLS, and 42 offices on six machines, set up by
`docs/deployment.md` at 62f513c. The machines had no systemd and no package index, so a shell loop
restarted nodes and the packages were copied. The built-in model ran at 512 tokens with K = 3 and a
6 MiB budget. Offices' links had 80-300 ms of delay and 0.5% loss. A checkpoint was due every second,
on disks capped at 300 operations a second.

The job ended **complete, with 34,200 of 34,200 saved**, after 28 generations, 17 rollbacks, 493
checkpoints and 1,065 refusals. Held-out loss fell from 6.45 to 1.80. `splitlap audit` agreed. Two
kills fell between a commit and its log line, and both checkpoints survived. The canary was in none of
276,323 messages, no server's or etcd's disk or log, and no packet captured on one server and one
office machine (about 1 GB each; the captures have gaps after power losses).

Times run from the fault until any office next gets a gradient. Others return later. Each is one
trial, and these machines' speeds vary.

| fault | seconds | target |
|---|---|---|
| Leader killed; leader's power lost | 5.6; 5.2 | 10 |
| Follower killed, back with an old disk; with an empty disk | 3.2; 2.4 | 10 |
| Leader paused (and a joining server with it) | 9.0 | 20 |
| Leader cut from the other servers | 12.2 | 20 |
| Leader cut from etcd (it trained on for 14 s) | 16.7 | 20 |
| All that the leader sends is lost; what a follower sends to servers | 9.1; 10.9 | 20 |
| A server cut off, then destroyed with its disk | 8.8 | 20 |
| **Two followers cut from each other** | **38.7** | 20 |
| Power lost on all servers; on servers, etcd and offices | 30; 33, with start-up | |
| Power lost on all of etcd for 4 s; one member wiped and replaced by the manual | No stop of their own | |
| No etcd quorum for 25 s | Stopped after 14, back 4 after the heal | |
| Three of five disks full for 35 s | Nothing saved, status said why, back 3 after | |
| Offices killed, restored from an old disk, run twice, revoked | The older twin and the revoked one exited with the reason | |

The job was then upgraded in place twice and resumed for part of a second epoch, with four servers.
At d4097d7, with K = 1, a paused leader cost 8.4 s, a killed one 5.0 s, and power loss on servers and
etcd 38 s. Four gradients were dropped as stale, the only ones on these machines. All safety checks
held. That epoch was stopped on purpose, so its two completeness checks fail.

## Found

| finding | outcome |
|---|---|
| With two followers cut apart, two more generations failed to meet before one server was left out. | b42e814 leaves one out at the first failure. Retested once at ad9e7a9: **20.2 s, still just over**. |
| A server that was left out stayed out for at least 50 s after its link healed, even when the tier fell to two. It still stored copies, so checkpoints had three. | Open. |
| "Clocks differ: nothing" was wrong. Servers a day behind rejected etcd's new certificates and dropped out. A day ahead on servers and etcd, or behind on offices, did no harm. | The manual now says so. |
| Between generations `/status.json` is `null`, and without etcd it is an error. | Open. |
| An office that first gave the wrong files was then refused with the right ones. | Fixed, and retested. |
| Servers printed nothing about generations. The manual did not say how to replace an etcd member. | Fixed, and tried. |
| `check` reported 1.6 s for a step that then took 26 ms. | It had more threads than free cores: see [deployment](deployment.md). |

Two mistakes were the check's own. A report that a joining server waits on a paused leader came from
pausing both. A first filling of three disks did not stop commits, probably because pruning made
room; the trial above kept them full.

## On one machine

Four runs with four servers and eight offices, one of them synchronous, had the leader killed and
paused, the office faults above, and all servers killed with one disk wiped and one damaged. All
ended complete with every check held. Kills cost 3.9-4.5 s and pauses 7.4-7.9 s. Other data, another
base model, a used invite and a frozen key were each refused with a reason. With no good copy the
job failed, and said so.

The new-user trial passed twice from a `pip install`, last at ad9e7a9: three servers, pythia-14m,
five untidy folders, one office revoked, and one killed and restarted. The exported adapter and the
fetched model both generated text in stock `transformers`.

## Again, with 400 offices and 16 servers

The same checker, unchanged, on 16 servers of 2 cores, three etcd members, and 400 offices forked 40
to a machine. Offices' links had 120-180 ms of delay and 0.5% loss. K was 10 and the budget 44 MiB.
A checkpoint was due every second, on disks capped as above.

**At 0fd927e one of the 31 checks failed:** one checkpoint number had two contents, in 24 of 178,290
comparisons. At five checkpoints, the shared client block sent after a rollback differed from the one
sent before it. Measured once, the difference was 0.11% of the block's norm, a tenth of that
checkpoint's own change. No step was lost or repeated, and `splitlap audit` saw nothing.

The job ended complete after one epoch, and again after a second with checkpoints 10 s apart:
109,940 of 109,940 saved, through 10 rollbacks.

**At 3bf0e5f, which saves the block exactly as the offices get it, all 31 held.** That was a new and
shorter job, with one core a server, 70 kills of offices and no partitions. It ended complete, with
14,493 of 14,493 saved. At each of its three rollbacks the same bytes were sent before and after.

Seconds run from the fault to a gradient in a later generation. Each row is one trial.

| code | fault | in flight | first office | median | last | target |
|---|---|---|---|---|---|---|
| 0fd927e | Follower killed | 1,393 | 3.0 | 5.7 | 10.9 | 10 |
| | Follower killed, second epoch | 28 | 2.9 | 6.4 | 13.3 | 10 |
| | Leader killed | 345 | 6.5 | 10.5 | 15.6 | 10 |
| | Leader paused | 212 | 8.9 | 9.7 | 21.2 | 20 |
| | Two followers cut from each other | 1,360 | 10.6, then **18.3** | 11.3 | 29.1 | 20 |
| | Leader cut from one follower | 682 | 9.5 | 10.3 | 23.7 | 20 |
| | Servers cut eight from eight, near the epoch's end | 162 | 9.0 | 10.0 | 30.4 | 20 |
| | Power lost on all servers, with all 400 contributions sent and unsaved | 0 | 21.7 | 26.9 | 65.2 | |
| | Power lost on every machine, 0.4 s after a commit | 249 | 13.2 | 14.6 | 23.0 | |
| 3bf0e5f | Follower killed | 702 | 3.2 | 5.5 | 28.8 | 10 |
| | Leader killed, with 398 contributions sent and unsaved | 672 | 5.9 | 8.5 | 24.9 | 10 |
| | Power lost on all servers | 25 | 15.0 | 22.1 | 52.4 | |

- The tier met every target, but the last office never did.
- With two followers cut apart, training ran for 2 s and stopped again. It went on from 18.3 s, with one
  server left out.
- **No kill caught 2,000 micro-batches in flight.** The most was 1,393. Two later tries, with the
  servers slowed, caught 28 and 702.
- After power loss on all servers at 0fd927e, nothing was saved for a further 27 s, until the held-out
  score was done.
- Forty offices killed at once at 0fd927e caused no rollback.
- A first start at adff961 had no faults, and was dropped unchecked after a minute as too long a job.

## Not checked

- A fresh machine in place of the destroyed one: none could be had. A server with an empty disk stood in.
- The systemd units, backups, proxies, working hours, `leave` and certificate renewal.
- The weights' arithmetic. The server's half of *once* rests on its own log.
- Rogue offices, slow servers, divergence, speed and accuracy.
