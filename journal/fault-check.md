# Independent checks under faults

The tests, the simulator and the audit were written with the code, and share its assumptions. So each
release gets a checker from someone who wrote none of it. The checkers are kept outside the repository.

## The check for release 0.3.0

**No run lost or repeated a gradient or a saved step, and no office got a model that it should not have.** Under faults, exports kept 98 to 101% of a clean run's gain.
The one find was [a false violation in `audit`](#findings-for-030) after a power loss, which is fixed.

### Method for 0.3.0

A wrapper recorded each office's decrypted messages, and copied each event at once to a disk that kept its power. A checker that imports nothing from splitlap tested that record against
the six promises. It caught each of ten doctored records. Jobs had six offices and four to six servers, and terms for crashes were cut to 0.5 s, so that kills hit members.

| jobs | what more they show |
|---|---|
| Known gradients | Each micro-batch adds 1 to a known weight of the server block and of every shared layer, whoever runs it. Every checkpoint's weights must equal its ledger. Loans and kept graphs were forced on in async mode. |
| pythia-14m, on 411,000 tokens of opinions with a canary | The export is scored in stock transformers, on 64,000 tokens of other opinions. |
| Own cuts in lockstep, with SGD | Stock peft redoes the surviving versions with no split, and must arrive at the export. |
| Deployed with `init` and `invite` | The model is held for approval, and a seventh office is left out of `clients.only`. It and a member ask for the model every few seconds, with their own checks off. |

### The question for separate machines

Survivors now commit a failed generation's last merge from memory, with the dead server's log lines, and merges run beside the steps. Do those
checkpoints and lines reach three disks before an office hears that they are saved? A killed process keeps its page cache, so one machine cannot tell.
The smallest cluster that can has five servers (a salvage needs three survivors, after two deaths too), two machines of offices and one for the operator: 15 cores.

**They do.** At b79c6a4b three jobs shared those machines, three etcd members and the faults, with offices behind 80 ms and 0.3% loss. In five minutes one server lost power seven times, and all did four times,
each 5 to 10 s after one of those. One of the four took the offices too, and one had disks capped at 150 operations a second. The tier was also split in two for 22 s, and a machine of offices lost power.

| job | saved | salvages | rollbacks | checkpoints with exact weights |
|---|---|---|---|---|
| Known, own cuts, K = 4, a lag of 2 | 10,406 of 10,406 | 8 | 4 | 93 of 93 |
| Known, own cuts, sync | 2,838 of 2,838 | 7 | 5 | 290 of 290 |
| pythia-14m, one layer | 3,210 of 3,210 | 3 | 9 | |

In all 12 cases of a job losing every server, three or more disks had the same bytes of its newest checkpoint before any server started. Five of those were salvages.
Of 714 requests for a model, three were granted: the member's, after each approval, with the same bytes as the export.

### One machine, for 0.3.0

Faults were kills of leaders, followers, two servers and all, pauses, one-way cuts, the tier split in two, empty, old and full disks, etcd paused, rolling SIGTERMs, and killed and wiped offices.
Three jobs with known gradients had 68 generations, 20 salvages and 17 rollbacks, and all 94 checkpoints were exact. In one, merges waited for 24 micro-batches, as they may with SOAP.

The base model's loss is 4.308. Each figure is one run.

| pythia-14m | clean | with faults | gain kept |
|---|---|---|---|
| Async, one layer, with a join and a death during a scoring | 4.097, 4.097 | 4.097 | 100% |
| That job on the machines that lost power | | 4.097 | 100% |
| Sync, one layer | 4.107 | 4.104 | 101% |
| Own cuts of 1 to 4, a lag of 2 | 4.120, 4.122 | 4.125, 4.124 | 98%, 99% |
| A cut of 4 for all, a lag of 2 | 4.122 | | |

On the first, smaller test text of 15,000 tokens, the runs with own cuts kept 96% and 98%. On the offices' own held-out text both lay between the clean runs.

With own cuts and three deaths, each layer's change was within 2.2e-7 of unsplit training's in the built-in model, and within 6e-4 in pythia-14m.

Two runs with 400 offices and 16 servers had no recorder, so their logs were checked against their three newest ledgers. Both held: 7,018 steps with no fault, and 2,124 with a death and a salvage, on earlier code.

### The repeat at 088e7796

Every promise held in the record, and `audit` was clean, in each of these. The power losses were not repeated.

| job | outcome |
|---|---|
| Known gradients, async with loans, on etcd, 12 faults | 47 of 47 checkpoints exact |
| Known gradients, sync, 7 faults | 27 of 27 |
| Known gradients, deployed, with every node upgraded while it trained, to the same code under a later number | 48 of 48, and no rollback. One of 110 requests for the model was granted, after approval. |
| pythia-14m with own cuts and a lag, 8 faults | 4.123, or 99% of the gain |
| Own cuts against unsplit training, three deaths | Within 2.3e-7 |
| 400 offices and 16 servers with no fault, by the logs alone, and without `audit` | 18,902 steps, each once in each block |
| The same with a death | 5,528 steps, each once. It rolled back, which undid 3,217 applied steps, or 103 s of work. |

Two earlier upgrades do not count: the stand-in release lacked its entry points, so upgraded servers exited 2.

### Findings for 0.3.0

| finding | outcome |
|---|---|
| A power loss took a commit's line, and all of the next short generation, from every server's log. `audit` then said that three offices had resumed from an unsaved checkpoint. The record showed the commit. | Fixed in b983b1a3. A checkpoint that servers cut just before such a gap is no violation. |
| After such a gap, `audit` lists much of the job as not checked. | Open. Syncing the log as a generation begins should close it, but would add a wait for the disk to each regrouping. Not tried. |
| In the upgrade, each half of the offices restarted in turn, within a job of four minutes. The job took them for two shifts, and ended with its model in doubt, since it held nothing out to balance on. | By the [rules for shifts](../docs/absent-offices.md). Nothing was lost, and `approve` released it. |

These looked like faults, and were the checker's:

- 112 micro-batches counted for 0.52 to 0.84. Half of the offices were restarting, so [the rate was cut](../docs/absent-offices.md). Later jobs with known gradients turned that off.
- Six checkpoints lacked a few gradients of served layers. Those were in the checkpoint's waiting sum, which the checker had left out.
- One ending said that the offices' layers were untrained. SGD counts no steps, and waits for text only under the checker's patch.
- 17 steps seemed never to have been applied. The full disk had stopped the recorder too, and the product's own logs had them.
- pythia-14m was 20% from unsplit training. Stock attention's fp32 gradients are that wrong for this model, so the reference moved to fp64. At ten times the rate, and with `max_tokens`, it was still 2% off, and 14% in the last layer. That is rounding, which training at that rate amplifies. With `max_tokens` at the low rate, the error was at most 4e-4. Without it at the high rate, it was 3 to 4%, and 20% in the last layer.
  There, changing the starting weights by one part in a million moved the fp64 reference itself by 0.5 to 0.6%, and 3.7% in the last layer.

Not checked: a recorder on 400 offices, wide models, GPUs, rereads, shifts and captured packets.

## The check of many jobs, rereads and deep cuts, for release 0.2.0

**No run lost or repeated a gradient, or a saved step.** But **with a deep cut, a barely pretrained model keeps only 62-79% of the pooled gain**, and faults explain little of that.
pythia-14m keeps 95%. The check found [five other things](#findings-for-020), and in its last pass with 400 offices three times to resume missed their targets on six busy cores.
[One repeat on 15 idle cores](#a-repeat-on-idle-cores-at-ae3166a) met them.

An earlier pass at 729035d, with 16 faults on six machines and with 400 offices on one, also lost nothing. Its records are gone. It found
[text learnt twice after a reread](rereading.md), a server that systemd gave up on when its disk was full (a29f787), and a stray traceback after a partition.

### Method

Jobs took the deployment route: `init`, `invite`, `server`, `client --stay` and `submit`, on three etcd members with TLS. A loop stood in for systemd. Gradients were real, and
keys were derived, but for those in the table. Each cluster ran a second job from the first one's export, on new text.

| | one machine | separate machines |
|---|---|---|
| Nodes | 400 offices and 4 servers, on 6 cores that other work shared | 5 servers on machines of 2 cores. 32 offices on two of 4, behind 120-140 ms and 0.5% loss |
| Model | A Llama of width 512 with 4 thin layers and 1,024 tokens, pretrained on 1M tokens | The same, widened to 2,048, with 6 layers |
| First job | A cut of 3, and 128 tokens | Own cuts of 1 to 5, and 512 tokens |
| Second job | A cut of 2, and a budget of 4 MiB | Derived cuts, which were 3 and 4, and 16 MiB |
| Text | 2.1M and 0.8M tokens of opinions, Python and German, one kind to an office, with its names kept | 2.2M and 0.4M |

A wrapper recorded each office's decrypted messages, the tokens of each step, its own steps and the block that it held. On servers it recorded which trips were in each
gradient that was summed, 24 values of it and of the tier's sum, and each copy once it was written. The checker reads no event log, and imports nothing from splitlap.
It rebuilds each checkpoint's history from those sums, and compares it with the ledger. Every paragraph had a mark of its own, so it also follows the text, whatever its step's number.

| promise, from the requirements and [the manual](../docs/promises.md) | checked |
|---|---|
| once | No trip or contribution is twice in any checkpoint's history, or in an office's own steps. What is summed was sent. The tier's count and sum are those of the passes. A trip has one answer. |
| fresh | The age of a pass's weights, the versions for which an office had a trip, and ages in own steps and in merges. |
| saved | Three servers wrote a copy before anyone heard of it, with 0.1 s allowed between machines. Its ledger is what was summed, and its weights are the cut's. What is saved never shrinks, and is in every later welcome. All servers resume from the newest, and agree at each version. Offices hold their block. |
| private | A canary's text and token ids are in no message from an office, and on no disk of a server or etcd. |
| accepted | Nothing is sent without credit. Only a stale trip is dropped. Open trips fit the budget. No answer, and no credit after `Busy`, takes 60 s. |
| complete | Every step is in both blocks, every document is learnt unless it is held out, and every office is told. No honest office is declined. |
| A reread | No paragraph is learnt twice. None that was deleted is sent afterwards. |
| The model | 95% of the pooled gain, or 91% with 400 offices, and no kind of text under 80%. Each block gains alone. |

Sixteen doctored records were each caught. So was a server that was made to double one gradient, and so was the reread bug before its fix.

| faults | |
|---|---|
| In both | Leaders killed and paused. A death between a commit and its news. Servers with old and empty disks. Offices killed, paused, dead on `Collect` and on `Taken`, and back with old disks. A server lost just after `submit`, and disks from the first job in the second. |
| Five offices that reread | Files deleted, changed, renamed and added. Then half of the files went away, while four of the five lost a snapshot or a disk, or got an old one. Then the files came back. |
| On one machine | Kills while offices gathered, just after a merge and just after a copy. All servers and etcd killed at once. |
| On separate machines | Servers cut two from three, and one cut off in one direction. Half of the offices cut off. Power cut on half of the offices, on all servers while two disks were capped at 20 operations a second, and twice on every machine. |

The checker was corrected after its first runs. It had expected offices to hold the servers' bytes, but a whole block travels in fp16: they must now be within that rounding, and news must leave
the difference as it is. It had expected 80% of all paragraphs to be learnt, but an office with two documents holds one out: the documents not learnt must now be exactly as many as the office holds out.

### The first pass, at 0da2332

Each figure is one trial. Every job ended complete, with a clean `splitlap audit`, and no log had a traceback.

| | one machine | its second job | separate machines | their second job |
|---|---|---|---|---|
| Micro-batches saved | 16,073 | 6,197 | 4,316 | 755 |
| Generations; rollbacks that undid merges | 11; 6 | 4; 2 | 15; 8 | 4; 2 |
| Oldest merged, and K | 8, 10 | 6, 15 | 8, 10 | 8, 12 |
| An answered trip, s: median, 99th percentile, longest | 2.0, 9.4, 19 | 2.4, 7.6, 13 | 1.4, 5.1, 14 | 2.6, 5.4, 9.2 |
| The same from its first sending, through rollbacks | 2.4, 75, 134 | 2.4, 51, 70 | 1.6, 164, 229 | 3.1, 65, 66 |
| From `Busy` to credit | 1.6, 21, 36 | 7.8, 61, **74** | 0.5, 6.0, 10 | 0.6, 3.7, 5.4 |
| Paragraphs learnt twice, before the fix | **1** | | **97** | |
| Gain, and pooled training's | 0.175, 0.258 | 0.052, 0.068 | 0.207, 0.357 | 0.022, 0.034 |
| Share of it: all; prose, code, German | **68%**; 68, 70, 66 | **77%**; 77, 77, 74 | **58%**; 57, 60, 62 | **66%**; 66, 55, 87 |
| The offices' block alone, against pooled training's | 46% | 42% | 39% | 54% |

Without faults the first of these jobs kept 73%, from 8% more text, since nothing was withdrawn. So the ledger was right, and the shared block learnt too little.
Stock `transformers` scored 40 unseen documents of each kind. At width 2,048 the pooled model trained with its products in bf16.

Three smaller runs had 24 offices on one machine, and the same kinds of fault. None learnt a paragraph twice, or broke a promise.

| commit | job | micro-batches |
|---|---|---|
| 36cf2ad | The rereads, after their fix | 6,172 |
| 6b1e45e | K = 2, which merges and own steps reached. Then a second job in sync mode. Five offices had pseudonyms, which replaced most of their marks, so their text could not be followed. | 9,159 and 2,400 |
| 5671f03 | pythia-14m with a cut of 3. Six offices also paused for 8 s, and there were three stale drops and four rejected contributions. It kept 95.4% of the pooled gain: 94, 98 and 96% by kind. | 6,711 |

### The last pass, at 4e39282

The seeds, text and faults were the same, and on one machine six large offices were also paused for 8 s. **Every check of a promise held,** and every job ended complete, with no traceback.
The first jobs derived the same rank, batch and rate as before, so their pooled models are the same.

| | one machine | its second job | separate machines | their second job |
|---|---|---|---|---|
| Micro-batches saved | 15,772 | 6,197 | 4,093 | 755 |
| Summed and then undone | 2,422 | 316 | 1,472 | 114 |
| Generations; rollbacks that undid merges | 10; 7 | 5; 2 | 16; 8 | 4; 2 |
| Oldest merged, and K | 8, 10 | 11, 17 | 8, 10 | 12, 17 |
| An answered trip, s: median, 99th percentile, longest | 2.2, 9.6, 18 | 1.9, 7.7, 12 | 1.9, 7.0, 14 | 3.6, 10, 16 |
| The same from its first sending, through rollbacks | 2.3, 114, 223 | 2.0, 31, 43 | 1.9, 156, 233 | 4.0, 56, 67 |
| From `Busy` to credit | 2.4, 35, 52 | 2.5, 18, 23 | 0.6, 8.0, 14 | 2.5, 14, 20 |
| `splitlap audit` | clean | clean | **a false alarm** | clean |
| Gain, and pooled training's | 0.189, 0.258 | 0.053, 0.067 | 0.222, 0.357 | 0.025, 0.024 |
| Share of it: all; prose, code, German | **73%**; 71, 77, 75 | **79%**; 80, 79, 71 | **62%**; 60, 66, 73 | 103%; 92, 268, 182 |
| The offices' block alone, against pooled training's | 61% | 43% | 45% | **a loss** of 0.001, against 0.003 |

The last job derived a cut of 1 this time, and its gains are too small for their shares to mean much. Every first job had about a tenth of its text withdrawn by rereads, which pooled training had.
The 400 offices' first job was also run at 96f0472. It broke no promise, and kept 76%.

Seconds run from the last result before a fault, or from the start of a pause or cut, to the first result after it, and to the last office's welcome, if that is later. They are of the first jobs.

| fault | 400 offices at 0da2332 | at 96f0472 | at 4e39282 | separate machines at 0da2332 | at 4e39282 | target |
|---|---|---|---|---|---|---|
| Leader killed | 5.0, 8.1 | 5.4, 9.4 | 7.3, **10.7** | 2.2 | 2.8 | 10 |
| A server back with an old disk | 4.7 | 5.4, 5.7 | 4.5 | 3.5 | 4.2 | 10 |
| With an empty disk. On one machine, another then dies after writing a copy. | 4.0, **10.2** | 5.0, 7.5 | 7.0, **24.6** | 3.7 | 3.2 | 10 |
| Leader paused | 9.8, 16.0 | 10.4, 16.2 | 17.4, **30.1** | 9.0, 11.8 | 9.6, 11.6 | 20 |
| Servers cut two from three | | | | 9.8, 10.7 | 9.4, 9.5 | 20 |
| What one server sends to the others is lost | | | | 8.1, 8.8 | 9.3 | 20 |
| All servers and etcd killed, or power cut on every machine; with start-up | 7.1, 10.5 | 7.6, 10.2 | 7.8, 13.3 | 15.8 | 20.8 | |

The 404 nodes shared six cores with other work. During the last pass's faults they did about half as many tokens a second as in the first. Whether that explains the misses was not isolated.

### A repeat on idle cores, at ae3166a

The 400 offices' two jobs were run once more, with the same seed, text, faults and limits, on 15 idle cores. **Every check of a promise held,** both audits were clean, and no log had a traceback.
They saved 15,693 and 6,197 micro-batches. The oldest merged were 10 and 12, with K at 10 and 17, and the longest wait after `Busy` was 28 s.
**Every time to resume met its target.** The last office was back in 2.2 s after the leader's kill, 4.7 s after the two kills and 11.2 s after the pause, where the pass above missed with 10.7, 24.6 and 30.1 s.
Updates resumed in 2.7 s after the fault with an old disk. The last office took 7.4 s after all servers and etcd were killed, at most 2.6 s after the second job's kills, and at most 5.7 s when a server rejoined.
No source change since 4e39282 is in failover, so this points to the busy cores. But it is one trial, and those misses stand for a loaded machine.
**The model still misses:** the first job kept **70%** of the gain of the same pooled model, 0.181 of 0.258, and 68, 75 and 71% by kind. The second job was not scored.

### Upgrading from 23ec46a

The release left a `run`, and a cluster of three servers on etcd, half done: pythia-14m, four offices and 971 micro-batches. The same folders and invites were then finished three ways, by the documented steps
but without systemd. Every audit was clean, and every export loaded. An office that had not upgraded named the release that it needed, waited, and finished once it had that.
The wiped office was not waited for, and the job ended as incomplete and named it. Losses are on 144 unseen sequences, where the base model has 4.7175.

| | half done | finished by the release | upgraded | upgraded, then one office wiped |
|---|---|---|---|---|
| `run`, at 36cf2ad | 4.0110 | 3.9697 | 3.9659 | 3.9714 |
| Cluster, at 36cf2ad | 4.0144 | 3.9710 | 3.9832 | 3.9753 |
| `run`, at 4e39282 | 4.0093 | 3.9720 | 3.9729 | 3.9731 |
| Cluster, at 4e39282 | 4.0114 | 3.9766 | 3.9685 | 3.9760 |

`tests/storage/format-2/` (66358ff) keeps checkpoint format 2, a registry and nodes' folders with two jobs, a reread and two ledgers. `tests/records/snapshot-format-1/reread.bin` (729035d) keeps a snapshot with withdrawn steps.

### Findings for 0.2.0

| finding | outcome |
|---|---|
| The shared block learnt too little at a high rank in a wide model. | [Its step is longer](shared-block-rule.md#the-step-at-a-high-rank) since 92d0872, and the jobs then kept 2 to 8 points more. **Open:** the three with deep cuts still miss. |
| Files that came back after a lost or old disk were learnt twice. | Fixed in 843288c. Five later runs followed the text through the same faults, and none repeated it. |
| A leader logged three rereads, and then lost its disk. The audit said that their steps were "withdrawn, by no reread", and exited 1. | Fixed in c60db89. The same logs then passed, with the ledger rebuilt from the record. |
| Offices never synced their logs. A power cut two minutes after a job emptied most of them, so the audit could check only the servers. | Fixed in 8ca1e21. In the last pass it checked 26 of 32 offices in full. |
| With 400 offices and a budget of 4 MiB, 75 of 6,933 waits after `Busy` took 60-74 s. | Nothing was lost, and the manual gives no limit. The last pass had none, but that job ran faster then. |
| The manual did not say where a later job's logs go for an audit. | It does since e585fb7. |

### What this check did not cover

A pretrained wide model, over 32 offices on separate machines, pseudonyms at scale, a GPU, full disks, skewed clocks, faulty offices and `recover`. Stale drops were rare, and none came in the last pass.
The sums were sampled where they enter the optimizer, and no job had known gradients. After 4e39282 the source changed in the Markdown reader, in the room that a derived cut leaves, in an incomplete job's reasons, in the audit and in the damping of large batches.
Only the repeat at ae3166a has those, and it had no Markdown, derived cut, incomplete job or batch that large.

## The check of merges by version and the new failover, since 23ec46a

**No run lost or repeated a gradient, or a saved step.** The check found [four other faults](#found-in-this-check), which are fixed. One time to resume misses its target.

### Method

Jobs took the deployment route: `init`, `invite`, `server` and `client`. Five virtual machines of 4 cores ran the servers, and three of them
etcd with TLS. Four of 8 cores ran the offices, behind 100-140 ms of delay and 0.5% loss. A loop stood in for systemd, and restarted a node
after 2 s. Three jobs of 100 offices shared the machines and the faults. Their model was the built-in one with six layers of width 64.

| job | what it is for |
|---|---|
| Own cuts | Known gradients and plain SGD. Offices have one to five layers, K is 4 and the budget 1.5 MiB. |
| Sync | Known gradients, with K = 0. |
| Real | True gradients, SOAP, the compact codec and screening, with the same cuts. |

A wrapper recorded each office's decrypted messages, the block that it really held, and its own steps. On servers it recorded each copy of a
checkpoint once it was written. No event log was read, and the checker imports nothing from splitlap.

A known gradient is one value on one weight of every layer. So **every copy of every checkpoint** is compared with its ledger: an office's own layers
with its client set, and the layers above its cut with its server set. One more weight counts the versions, and each gradient carries the count that it was computed at.

| promise | checked |
|---|---|
| once | The weights equal the ledger. A trip has one answer, and its own. Nothing saved is sent again, or taken twice. |
| fresh | Ages at the server's sum, in the office's own steps, and in merges. |
| saved | Three servers have written the same copy before an office hears of it, with 0.1 s allowed for clocks. What is saved never shrinks, was really sent, and is in every later welcome. A generation resumes from the newest checkpoint that anyone heard of. One block's name has one content, at all offices and on disk. |
| accepted | Nothing is sent without credit. Only a stale trip is dropped. No answer, and no credit after `Busy`, takes 60 s. |
| complete | The last ledger has everything. Every office was told so, and exited with 0. |
| The job | It is resolved once, and alike for all. |
| private | A canary's text is in no message from an office, and on no server's disk. |

Thirteen doctored records were each caught. The faults came over 515 s:

- While offices gathered, power was cut on all servers and then on a quarter of the offices, and a server was killed.
- Leaders were killed and paused. Servers died just after a merge, after writing a copy, and between the commit and its news.
- Servers were cut two from three, and one was cut off in one direction. Half of the offices were cut off, and a quarter paused.
- Offices died on `Collect` and on `Taken`. A quarter came back with old disks, and one with an empty disk and a new invite.
- One server came back with an empty disk, and one with an old disk.
- Power was cut on all servers while two disks were capped at 20 operations a second, and at last on every machine.

### Results at 66eae33

**Every check held.** Each figure is one trial, on machines whose speeds vary. Each job ended complete after 11 rollbacks, with a clean `splitlap audit`.
The weights differed from the ledger by under a millionth in every copy. The clusters and invites were made at 120cfc8.

| | own cuts | sync | real |
|---|---|---|---|
| Micro-batches saved | 152,440 | 46,368 | 115,380 |
| Checkpoints | 144 | 139 | 160 |
| Checks, on how many records | 27, 1.6M | 25, 0.5M | 23, 1.1M |
| Refusals, stale drops | 147,049, 13 | 0, 0 | 1,043, 0 |
| Oldest merged, and K | 4, 4 | 0, 0 | 9, 10 |
| An answered trip, s: median, 99th percentile, longest | 0.4, 0.8, 16 | 0.3, 0.5, 1.2 | 1.1, 3.8, 19 |
| The same from its first sending, with faults and absences | 0.4, 8.4, 36 | 0.3, 0.7, 30 | 1.1, 18, 45 |

Seconds run from the last result before a fault to the first one after it, in the worst of the three jobs. For a cut, the last office's figure is its own longest wait.

| fault | first office | last | target |
|---|---|---|---|
| A server killed, or its power cut | 2.5 | 6.8 | 10 |
| Leader paused | 7.2 | 13.7 | 20 |
| Servers cut two from three | 8.6 | 14.3 | 20 |
| What one server sends to the others is lost | 9.9 | **21.1** | 20 |
| Power cut on all servers, or on every machine; with 3-6 s down, and start-up | 25.1 | 29.4 | |

In the one-way cut, 20 and 26 offices of the two overlapped jobs waited over 15 s. The cause was not sought.
After the faults each job was stopped, and `resume` was called a second later. It took 4 s over the operator's slow link. All three went on, after a pause of 18-22 s.

### Results at 73a576a

The first pass had the same faults. Its jobs began with 1,000 epochs, and were stopped and resumed with fewer after the last fault. Each ended complete, with a clean
`splitlap audit`. The weights differed from the ledger by under a millionth in every copy.

| | own cuts | sync | real |
|---|---|---|---|
| Micro-batches saved | 152,440 | 46,752 | 119,394 |
| Checkpoints | 144 | 125 | 148 |
| Refusals, stale drops | 129,812, 12 | 48, 0 | 239, 0 |
| Oldest merged, and K | 4, 4 | 0, 0 | 8, 10 |
| An answered trip, s: median, 99th percentile, longest | 0.4, 0.7, 15 | 0.3, 0.6, 1.1 | 1.0, 2.7, 17 |
| The same from its first sending, with faults and absences | 0.4, 8.1, 113 | 0.3, 1.4, 30 | 1.0, 19, 130 |

Two checks failed through the checker's own fault. The old disks were copied back without `fsync`, so the last power cut truncated 25 offices' credentials. Each
exited with the cause and the cure, and was restored again. And in the real job three offices had four server halves with no client half, in epochs that the
lower count had cut off. The second pass syncs the copy, and keeps its epochs.

### The model

pythia-14m on 3.7M tokens of opinions, at default settings, with 100 offices and three servers of 4 cores on separate machines. The largest office, with 9% of the text, came 150 s
late. Another sent a stuck gradient, and the leader was killed. The job ended as incomplete, and named only the faulty office. Stock `transformers` scored
299 sequences of 512 tokens, from documents that no office had. Pooled training had the same recipe, and also the faulty office's 2% of the text.

| | base | export | pooled | share of its gain |
|---|---|---|---|---|
| At 73a576a | 3.9711 | 3.6752 | 3.6581 | 94.5% |
| At 66eae33, against the same pooled model | 3.9711 | 3.6774 | 3.6581 | 93.8% |

### The upgrade

The release left a `run` and a cluster with etcd half done: pythia-14m, four offices and 133,000 tokens. The same folders were then finished by each version, with the same invites.
Audits were clean, and an office that had not upgraded exited with the cure. A wiped office was told that its snapshot was lost, was not waited for, and was named at the end.
Losses are on 100 unseen sequences, where the base model has 3.9521.

| | half done | finished by the release | upgraded |
|---|---|---|---|
| `run`, at d4962a1 | 3.9032 | 3.8872 | **3.8957** |
| Cluster, at d4962a1 | 3.8966 | 3.8839 | **3.8983** |
| `run`, at 9816cf1 | 3.9004 | 3.8866 | 3.8867 |
| Cluster, at 1aff15e | 3.9066 | 3.8897 | 3.8909 |

### Found in this check

| finding | outcome |
|---|---|
| After an upgrade, one wiped office ended a whole `run` with exit 2, though the message said that the job would go on. | Fixed, and repeated at 9816cf1. |
| An upgraded job kept only 79-87% of the release's gain, with a clean ledger. | Gone at 9816cf1, by which the shared block's damping had changed. The cause was not isolated here. |
| With servers cut two from three, 8 to 12 offices of each 100 did nothing for the whole 22 s. They waited 8 s at each server of the minority. | Fixed in 33480e6. The longest wait was then 14.3 s. |
| A contribution that waited to be decoded while its generation ended left a traceback in the server's log. | Fixed in 33480e6. The second pass had no traceback. |

The changed tests were reviewed too. No fault test's limit, timing or seed was loosened. But the simulator had stopped checking a welcome, and the block
that an office holds, and the test against unsplit training took its merge from the product. The first has its checks again, and the second has a plain sum beside it.

### Not checked here

400 offices, a large model, kept graphs, a GPU, full disks, held bytes, token ids on the wire, and `recover`. Sums between servers
were counted in fp32 only. The recorder slows the nodes, so none of this measures throughput.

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

This checker was written from the requirements, the manual, `protocol/messages.py` and `wire/channel.py`. It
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

## After K was widened

A second checker repeated the record at dc1f0c1, once, on one machine: 12 offices and 3 servers with known gradients, a window of 21 and a K of 30, for 143 s. The leader and six offices were killed, and a server paused for 14 s.
All 25 checks held over 41,400 micro-batches and 42 checkpoints. The oldest age was 21, so it did not reach the bound.
