# Independent checks under faults

The tests, the simulator and the audit were written with the code, and share its assumptions. So each
release gets a checker from someone who wrote none of it. The checkers are kept outside the repository.

## The check of booked seats and the 16-bit step, since be18ce3

**No run lost or repeated a gradient, or a saved step.** The check found a stall at 4b3b054, which 3450c1c fixes, and
that commit was checked again on one machine only. One check still fails now and then, as it does on the release.
See [Failures](#failures).

The recorder and checker are those of [the next section](#what-was-recorded), with the same limits and five more checks:

- A kept graph is of the weights that its backward pass is for.
- The graphs that are really in memory fit the budget.
- No version has more than `batch` gradients, but for those about to expire and a slow server's.
- A step's gradient is the mean of all that joined on all servers, to bf16's rounding, on every 4,099th weight.
- A step moves those weights by the optimizer's change.

Each of the 49 checks failed on a doctored record. A *booking* job is pythia-14m with 1,152 tokens a trip and near
offices, so that a pass holds one micro-batch. The recorder counted the bookings. Rank 128 makes the step bf16.

### Runs at 4b3b054

Each row is one trial. Each ended complete, with a clean `splitlap audit`. A trial at 63ce39d ran six of them, and every check held.

| job | offices, servers | faults | micro-batches saved | generations | bookings | failed checks |
|---|---|---|---|---|---|---|
| One machine, async | 100, 4 | 55 | 52,776 | 15 | | |
| One machine, sync | 100, 4 | 48 | 11,574 | 14 | | |
| Slow, killed, paused and cut-off leaders | 100, 5 | 44 | 39,582 | 9 | | |
| A slow leader among three, bf16 | 40, 3 | 24 | 6,629 | 4 | | |
| Booking, bf16 | 12, 3 | 40 | 1,276 | 5 | 1,230 | noise |
| The same, with every gradient compared | 12, 3 | the same plan | 1,276 | 5 | 1,246 | |
| Booking, two seats a server: 327 drafts during steps | 12, 3 | 45 | 1,276 | 5 | 876 | |
| Booking, K = 2, two lanes, room for six graphs | 12, 2 | 46 | 1,276 | 4 | 1,346 | |
| Booking, one server slow for 100 s | 15, 5 | 1 | 1,808 | 2 | 1,212 | **stall** |
| Kept graphs, sync, bf16 | 12, 3 | 41 | 737 | 5 | | |
| Upgrade, then settings changed, bf16 | 8, 3 | 0 | 14,799 | 10 | | |
| Separate machines, async, K = 3 | 120, 6 | 13 | 59,262 | 15 | | |
| Separate machines, sync, bf16 | 60, 6 | 13 | 15,080 | 14 | | noise |
| Separate machines, booking, K = 3, bf16 | 18, 6 | 13 | 5,040 | 14 | 3,094 | noise, clocks |

The separate machines had offices and the leader killed and paused, a slow leader, four partitions, an empty and an old
disk, and two power losses, one of them on every machine with the servers' disks capped.

### Runs at 3450c1c

This commit also takes the drafts during steps out again. Each job ended complete, with a clean audit.

| job | faults | micro-batches saved | generations | bookings | failed checks |
|---|---|---|---|---|---|
| One machine, async | 57 | 52,776 | 14 | | |
| One machine, sync | 50 | 11,574 | 14 | | |
| Booking, bf16 | 36 | 1,276 | 5 | 1,276 | |
| Booking, two seats a server | 44 | 1,276 | 5 | 1,146 | noise |
| Booking, K = 2, two lanes | 43 | 1,276 | 3 | 1,326 | |
| Booking, one server slow for 100 s | 1 | 1,808 | 2 | 1,613 | |

The last three had also run with the fix applied to 4b3b054. Two of those failed the check of noise, and nothing else.

### Other results, at 4b3b054

- **Upgrade.** A job that the release stopped was audited, exported to the same bytes, and resumed. The release's
  offices trained with the new servers.
- **The 16-bit step.** With rank 128 and no faults, the loss on unseen text was 4.3811, against the release's 4.3813.
  Both are above the base model's 4.203, probably because that rank overfits 3 MB of text.
- **A shorter wait for a hung office** may cost a slow link. In 100 s with rank 128, an office on 0.2 Mbit/s saved 9, 14 and 25
  micro-batches, against 29 and 23 in the release. One with a round trip of 3 s saved 12, 18 and 15, against 8 and 7.
  Each saved all that it had results for.
- **The simulator's** seeds 0-399 book only 11 seats. With slower passes, 3,000 other seeds booked 28,810 and broke no promise.

### Failures

| finding | outcome |
|---|---|
| **Stall.** The leader offers a slow server no seat, and a server that books forwards no trip without one. So its accepted trips never aged or ended, and its offices could not move. On separate machines it sat idle on seven trips, and an office waited 58 s, just inside the limit. A job built for it had trips of 68 s. In the simulator they took 91-111 s, against the release's 27-60 s. | Fixed in 3450c1c: such a server stops booking. The same job's longest trip took 38 s, and 27-46 s in the simulator. |
| A new server was let into a tier of the release's, which then aborted in the step's exchange. Nothing was lost. | Fixed in 4b3b054: it is refused. |
| That refusal was not logged, so nothing said why the server stayed out. | Fixed in 3c20e9a. A server of the release still says nothing. |
| **Noise.** One sampled gradient in each of the marked jobs was 31-48% from the exact one, against a limit of 30%. A job has 334 to 1,963 samples. | The limit stands, and the release fails it too, once in 1,365. All were gradients with no refresh. In the five examined, one token carried most of the error. In the four with a record of tensor 2, the gradient was within 12% of the exact one at the output that the office decoded. So it is that tensor's 4-bit noise. Slopes were 1.000-1.003. |
| **Clocks.** 4 of 3,398 announcements seemed up to 2 ms too early, after the allowance of 10 ms. | The checker takes clocks' offsets from when servers end a step, which long passes blur by 20 ms. Offsets measured directly afterwards drifted by 23 and 34 parts in a million. Taken back to those moments, they put the announcements 7-8 ms after their commits. The check is unchanged. |

### Are the tests as strict as before?

No fault test's limit, timing, workload or seed changed up to 3450c1c. Two numerical tests are looser, because the
head now sums in bytes: a rounded gradient may be 1.2% off, and was allowed 0.1-0.5%, and the test of int16 layers
runs with an unrounded head.

Left out: more than 120 offices, wide models and their int8 layers, GPUs, full disks and rogue offices.

## The check of drafts and speed, since eeb21a4

**No promise was broken at c2a5b1c, or in shorter repeats at 1a67355 and 800da91.** The first of those changes
the leader's lease. The second scores a ruined block and returns freed memory, and ran on one machine only.
A trial had run on c8e3d83 to 19f6fd3. [Findings](#findings) has what they all found.

### What was recorded

Hooks in the real nodes recorded every decrypted message on the offices' links, a hash of the activation
behind each gradient that joined a block, the weights' checksum at each version, each copy of a checkpoint
and each commit. The checker imports nothing from splitlap. It rebuilds each checkpoint from the gradients
that joined it, and trusts neither the ledger nor the logs. The model was pythia-14m, whose 50,304 rows make
a draft head differ from the full one.

| promise | checked |
|---|---|
| once | No micro-batch joins either block twice in the history that survives. A contribution holds just what it claims. An office has one session in the tier, and greets on one connection at a time. |
| fresh | Ages by the recorder's own count of versions on both sides, and each contribution's age. |
| saved | Three copies precede the commit, and the commit precedes the news, with 10 ms for clocks. Each ledger is exactly what joined the weights. Replicas are identical. Each generation starts with the newest commit's weights, whatever was on a server's disk. The log on disk has each committed apply, also after a power loss. |
| accepted | Nothing is sent without credit. Each accept has one ending. Refusals and drops are logged. Open trips fit the budget. No trip or office waits 60 s. |
| complete | Every micro-batch of every office is in both blocks. |
| private | A canary in every document, as text, base64 and token ids, is in no office's message and on no server's or etcd member's disk. |
| Drafts | A draft is sent only where a refresh follows. A sample of the gradients that servers back-propagate is compared with the exact one, from the office's labels and the model's own head. |
| Scores | A logged loss comes from the scores sent for that checkpoint. Only a ruined job diverges. |

That makes 44 checks, and one control: the canary's ids are found in an office's snapshot. Each of the 44
failed on one of 39 doctored records. Three bugs were also planted in running nodes, and each was caught: a
replay that joins the weights, a draft answered with the full head, and the canary in a message.
`splitlap audit` reads only logs, and passed all three. On the release, the checker found the starvation that
[slow-server.md](slow-server.md) describes: offices waited up to 216 s.

### Runs

One machine had 8 cores and the packet shaper, with the default links. The separate machines were six servers
of one core, three of which ran etcd, and three machines of offices behind 120-160 ms of delay and 0.5% loss.
Jobs with 100 offices or more had a budget of 2 MiB and etcd. Each row is one trial. **Each ended complete,
with every check held and a clean `splitlap audit`.**

| job | commit | offices, servers | faults | micro-batches saved | generations | replays |
|---|---|---|---|---|---|---|
| One machine, async | c2a5b1c | 100, 4 | 51 | 52,776 | 14 | 745 |
| One machine, sync | c2a5b1c | 100, 4 | 47 | 11,574 | 14 | 98 |
| Separate machines, async, K = 3 | c2a5b1c | 120, 6 | 15 | 217,294 | 13 | 493 |
| Separate machines, sync | 1a67355 | 120, 6 | 15 | 29,169 | 14 | 267 |
| Slow, killed, paused and cut-off leaders | 1a67355 | 100, 5 | 39 | 39,582 | 9 | 340 |
| Offices failing every few seconds | c2a5b1c | 16, 3 | 88 | 6,570 | 4 | 652 |
| The same with no faults | c2a5b1c | 16, 3 | 0 | 6,570 | 1 | 0 |
| Passes of one, so kept graphs and drafts mix | c2a5b1c | 6, 3 | 88 | 613 | 4 | 74 |
| Sync with drafts | c2a5b1c | 16, 3 | 17 | 675 | 4 | 33 |
| Upgrade, then settings changed while it runs | c2a5b1c | 8, 3 | 0 | 19,732 | 10 | 0 |
| Offices failing every few seconds | 1a67355 | 16, 3 | 83 | 6,570 | 4 | 554 |
| One machine, async | 800da91 | 100, 4 | 51 | 52,776 | 14 | 632 |
| One machine, sync | 800da91 | 100, 4 | 47 | 11,574 | 13 | 170 |

- **On one machine:** offices killed, paused, cut off one way, firewalled, wiped, put back to an old disk and run
  twice; all reconnecting at once; the leader killed, paused and cut off one way; a server paused, slowed, wiped,
  put back and cut off one way; all servers killed with a copy damaged; one etcd member killed, and two paused.
- **On separate machines:** offices and the leader killed and paused; one-way cuts between offices and servers,
  and from a follower; servers cut three from three; all offices cut off; an empty and an old disk; a slow server;
  power lost on the servers and etcd, on 40 offices, and on everything while disks were capped at 40 operations a second.

In the first five jobs, counted from the last gradient before the fault:

| after | first office, s | last office, s |
|---|---|---|
| A server is killed | 1.7-4.0 | 2.9-8.1 |
| A server is paused or cut off | 7.3-8.5, and once 15.5 | 8.9-16.6, and once 21.9 |
| A slow server sits out | 1.8-4.6 | 8.4-9.3 |
| Power is lost, with start-up on one core | 13.2-19.7 | 14.9-23.7 |

The 15.5 and 21.9 s are from sync mode, where cut-off offices had stopped the tier about 7 s before the leader's pause.
At 800da91 kills and cuts cost about the same, but sitting out took 7.3-8.5 s and 13.6-13.8 s. Of that, 0.7-2 s lay between
the last commit and the new generation, and nothing was rolled back. On separate machines the slowed server never sat out
in its 30-35 s.

### What changed since the release

| change | result |
|---|---|
| Drafts | Refreshed gradients have a slope of 0.998-1.005 on the exact ones, replays too, with a median error of 11%. Sync mode without drafts has 12-13%. On unseen text, scored by `transformers`, the loss went from 4.203 to 4.130 with no faults and to 4.128 with 88. The trial gave 4.129 and 4.121. |
| Settings | `train.correction` cannot change once a job has begun, and the command says so. Mode, K, `wire.bits` and the codec were changed under load instead, which switched drafts off and on. |
| Shorter holds | No office starved: see the next table. |
| A second connection | In the first five jobs offices opened 1,054 of them, and moved to 634. No office had two sessions. |
| Sampled scores | With a rate of 0.05, the job ended as diverged after all 100 offices had scored. With no faults, no server was taken for slow. |
| The log's sync | After power losses, every committed apply was in its server's log. |
| Pacing | BBR was available, and all links but the upgrade's were far enough for it. It was not examined alone. |
| Upgrade | A job stopped under the release resumed with the same checkpoint, weights and ledger. Its 8 offices exited with 2 and "the server speaks protocol 3 and this node '2'. Install the same release…". Their disks were unchanged, and they finished the job once upgraded. |

Far offices were tried among 24, with versions of 8 micro-batches so that their gradients are always late.
Each cell has the micro-batches that the office saved, and its longest wait for one.

| job | code | round trip of 3 s | 0.2 Mbit/s | 600 ms with 8% loss |
|---|---|---|---|---|
| 100 s, K = 10 | c2a5b1c | 15, 49 s | 51, 48 s | 73, 19 s |
| | three in the trial | 7-22, 41-56 s | 45-54, 25-50 s | 56-84, 11-18 s |
| | release | 11, 38 s | 43, 25 s | 51, 18 s |
| 100 s, K = 2 | c2a5b1c | 8, 51 s | 24, 49 s | 31, 13 s |
| | release | 6, 68 s | 23, 24 s | 26, 14 s |
| One whole epoch | c2a5b1c | all, 19 s | all, 13 s | all, 14 s |
| | release | all, 59 s | all, 38 s | all, 42 s |

Under a limit, the office on 0.2 Mbit/s can wait twice as long as in the release, though it saves no less.

### Findings

| finding | outcome |
|---|---|
| If only one office overflows and the rest finish on ruined weights, the job blames that office and waits for it, and never says that it diverged. Nothing saved is lost. `test_a_job_that_diverges_stops_at_its_best_checkpoint[100]` failed 5 of 48 times on the release, and 3 of 48 in the trial. | b32223c did not cure it: 5 of 48. The other offices were expelled for their held-out tensors, so nobody scored. At 800da91 they report the worst loss instead. A copy with the same cure passed 48 of 48. |
| The audit reported thousands of false violations for a job that diverged back to checkpoint 0 after its first epoch. The release did too. | Fixed in 892aee3, and clean when run again. |
| bb978e4 loosened `test_apart.py` after it had failed: it then passed with nothing saved and one fault missing. | Restored in 19f6fd3, and now it requires a complete job. |
| The whole suite passed with an office that answers drafts with the full head, and with one that never tries a second connection. | Tests in a248250 and 83119f4. The first was seen to catch it. |
| The suite also passes without the log's sync, which only a power loss shows, and without the rule that keeps drafts in passes of their own, which no job needs today. | Open. |
| A draft's noise does not shrink with the gradient. On memorised text, where the exact gradient has a norm of 0.01 against the usual 0.84, the error stays near 0.05. | Open. It is unbiased, and would matter only for text with a very low loss. |
| Versions do not wait for a slow server, so up to 12 of its passes in one such fault were refreshed on weights that had just been replaced. | As [promises](../docs/promises.md) describes. They were within K. One pass of another server went the same way, and none in a run without faults. |

The checker itself was corrected after the trial's first runs, and before c2a5b1c:

- A gradient's error was limited to 40% of its own norm, which failed for the memorised text above. The limit
  is now 30% of that norm or of the usual one, if larger. It still fails 36% of the planted bug's gradients.
- Waits of 62 and 83 s failed, but included gathering and scoring, when no office trains. Only time between
  the job's first and last gradient counts now.
- It required every refresh to be on the current weights, and now counts the exceptions.
- It took a commit's time from the wrong process, and so saw 200 early announcements.

### Are the fault tests as strict as before?

Yes. Between eeb21a4 and 800da91 no older fault test's limit, timing, workload or seed changed.

| change | review |
|---|---|
| The simulator's `prepare` pass became `drafts`. | It uses the same random draw: seeds 0-399 give the same jobs, offices and faults. At cd9932d they reach 625 replays, 26 stale drops, 58 rejections and 4,059 kept graphs, against 612, 24, 54 and 4,190. No rule of the referee changed. Its one new rule, against passes that mix heads, cannot fire. |
| `test_apart.py`, which is new | Loosened and restored, as above. |
| The weights test replaces `ClientBlock.loss`, which a draft no longer calls. | Harmless: its server ignores tensor 3. |
| Tests of GPU passes and of pacing moved to `test_worker.py` and `test_pacing.py`. | Neither injects faults. The first kept its tolerances, and now runs without a GPU too. |
| 47701df keeps a firewalled connection silent under the stream shaper. | Stricter: the garbage collector could close it early, which told both ends. This check used the packet shaper. |

### What this check left out

More than 120 offices, large tensors, wide models and their int16 layers, GPUs, captured packets, full disks,
skewed clocks, rogue offices, and etcd with TLS on separate machines. Gradients were compared where they enter
the server's layers, and not beyond. The recorder slows the nodes, so none of this measures throughput.

## The check before eeb21a4

This checker was written from the brief, the manual, `protocol/messages.py` and `wire/channel.py`. It
imports nothing from splitlap, and is kept outside the repository.

**At ac0952a every check held**, with 400 offices on one machine and 152 on separate ones. Updates
resumed within 10 s of each kill, and 20 s of each pause or cut between servers, for the last office too.
Earlier runs had three failures, which are under [Found](#found). One of them is open.

### Method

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

### 400 offices and 16 servers on one machine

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

### Separate virtual machines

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

### A slow server with 2 MiB tensors

The same machines at 39c325d, with 120 offices and a budget of 57 MiB. Nine busy programs shared one
server's core for 120 s. The tier kept its 7-8 micro-batches a second, and committed every 13-16 s. Held
bytes peaked at 56.0 MiB, resident memory stayed under 990 MiB, and 1,520 of 1,520 were saved with no
rollback. One of the 49 checks failed.

### Found

| finding | outcome |
|---|---|
| At a484a72 one office of 400 died of a segmentation fault in `getenv`, at its first start. Another thread was setting a variable. It was started again by hand. | Fixed in 452ab5a. It has not recurred in 400 first starts on one machine, or in over 400 on separate ones. |
| With the slow server, 6 of 199 sessions had no credit for 61-65 s after `Busy`. Two were on that server, where an office stays until its accepted trip ends. Four were waiting when the job was stopped, and its last scoring took 47 s. | **Open**, and not run again. Nothing was lost. The 60 s is this checker's limit: the manual gives none. |
| At 91613fc, 26 of 533 checkpoints seemed to be announced before their third copy. | The checker's mistake. It allowed 100 ms for clocks, and one office machine got results 146 ms "before" they were applied. See [Clocks](#clocks). |

#### Clocks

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

### The changed `slow` fault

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

### Before version 0.1.0

An earlier checker of 31 checks ran 42 and then 400 offices on separate machines. The full account is this
page at fec9534.

| it found | since |
|---|---|
| After a rollback, one checkpoint number had two shared blocks, 0.11% apart. | Fixed in 3bf0e5f. |
| Two followers cut apart cost 38.7 s, and the one left out stayed out after the heal. | 9 s, and it returns. |
| With 400 offices, updates resumed in 2.9-6.5 s after a kill, and in 8.9-18.3 s after the leader's pause or a cut. The last office waited 11-30 s, and up to 65 s after a power loss. | See [return.md](return.md). |

### Not checked

- The weights' arithmetic. The server's half of *once* rests on its own log, and on the gradients sent.
- Stale drops were rare: nine with 12 offices, and one on separate machines. No contribution was rejected.
- 400 offices on separate machines, and over 1,100 micro-batches in flight at a fault.
- Rogue offices, divergence, an office's full disk, skewed clocks, proxies, working hours, backups, certificate
  renewal and the systemd units. Speed and accuracy.
