# Reading the code and the manual afresh

## The problem

About 80 commits followed the release (fec9534) in quick succession. So one micro-batch, one checkpoint
and one generation were followed through the code at 3f0c142, and the manual was tried on a fresh clone.

## The code

Each promise still has the one home that [promises](../docs/promises.md) names. vulture found nothing dead
but libraries' hooks and fields. A search for repeated runs of six lines found only declarations and signatures.

| found | changed |
|---|---|
| Five modules passed on other modules' names. | Each name is imported from where it is defined. |
| The leader's effects were in two files, and its rule for slow servers stood twice. | `protocol/leader_effects.py`, and one method |
| Three shells set the pace deep inside the shard. | `Shard.set_pace` |
| `lanes.py` held both a child process's plumbing and the scheduling of passes. | `server/lane.py` |
| `presiding.py` also chose who takes part. | `server/lineup.py` |
| `plan` had its own copies of two intervals. | It takes the protocol's. |

300 simulator seeds wrote identical logs before and after: 113,237 events.

`Collection` and `Scoring` both queue offices for a share of the budget. They stay apart, since only one
has deadlines and only the other has passes. `Leader._advance` is the hardest function to read, and was
left: the order of its branches is the schedule, which the published figures depend on.

## Faults, all fixed

| fault | how it showed |
|---|---|
| A `Job` made in Python kept LoRA's learning rate with `adapter = "full"`. That rate diverges. | By reading |
| In sync mode an idle server said `Busy` to every office at each cut. | `make demo` reported 40 refusals. |
| `status` called a stopped job's offices done. | One had 290 of 8,000 micro-batches saved. |

## The manual

On two cores of a fresh clone, these worked as written: `make demo`, `make lint`, `make test` (1,061 passed
in 6.5 minutes at 39c325d, and 28 need a GPU), `run`, the example fault plan, `audit`, `compare`, `plan`, `status` in each
form, `export`, both Python examples, the simulator and `benchmarks/channel.py`. So did a cluster on loopback, from `init`
to `leave`. With the fault plan, twelve epochs of 20,000 tokens ended as diverged, probably by overfitting, and the audit held.

Not run: whatever installs system-wide (see [deployment.md](deployment.md)), the benchmark scenarios, the studies
behind the tables in `links.md`, `privacy.md` and `plan.md`, and the TensorBoard and Prometheus servers.

## Left as it is

- `compare` uses the job's own checkpoints, 30 s apart by default. On 20,000 tokens each run had one, so time to
  quality could not be resolved. The manual says to set `checkpoint.every_versions`, which a default should make needless.
- A job whose held-out loss rises by overfitting is told to lower its learning rate.
- A restored backup has the old roster, so whoever was revoked since must be revoked again. The manual says so.

# The second reading, for 0.2.0

One micro-batch, one merge, one checkpoint and one server's failure were followed against [the architecture](../docs/architecture.md), at about c88fe61.
It left out one rule: a merge of too few micro-batches waits. The numbers that it gives are the code's.

| found | changed |
|---|---|
| `server/worker.py` also held all that is special to a GPU. | `server/gpu.py` |
| The snapshot had its own copy of the folder lock. | It uses `storage/files.py`. |
| The codec's `pack` and `unpack` had no caller. | Deleted. vulture finds nothing else but hooks and names that are looked up. |
| `resume --set train.sequence_length=512` was ignored in silence by a job that began at 128. The rule for a job file that leaves the key out was applied twice. | Only `run` applies it, and `resume` refuses. |

A search for repeated runs of six lines found 32 pairs. Those that were read are declarations, signatures and the pages' heads.
The recipe asks a correction only whether it refreshes, so a package's own gets the same job as `refresh`. A test now says so.

`operator/control.py` (status, control, reading checkpoints) and `client/node.py` (the loop over jobs, one session) each do more than one thing, in about 420 lines. They were not split.

## Tests that had been changed

Every change to an existing test since 0.1.0 was read. No test had lost a fault or a seed. Four things were weaker than they should be.

| change | verdict |
|---|---|
| `churn` killed the leader only after the first save, since before it all offices score again ahead of training. | That stall is one that the target rules out. The first kill is again before the first save, and the stall was then fixed. |
| The referee allowed a trip or a drain 40 passes at the worst slowdown so far, to the end of the run: up to 48 s more than the bound of 20. | An allowance is right. With none, four tests with very slow passes fail, though 910 seeds with a slow server pass. It now ends with the slowness. |
| Granite became trainable, and no test was left in which a split is refused for its numbers. | There is one again. |
| The test of own cuts went from 400 offices to 100. | Its bound on memory is checked at 400 again. |

The others follow a change of design, and are as strict:

- A joining server downloads exactly two checkpoints, not one: one while the others train, and the newer one that they regroup from.
- An expired certificate is one day past its life, as before. The life is now 730 days.
- A tight budget's count of scores is still exact. Latecomers score the untrained model at the end.
- The audit and the referee leave out an office that has left, as the command does. The referee still checks its saved work by the weights.
- A tensor that is not finite is declined, where its office was expelled. The test names each such office and its reason.
- The integer layers are compared on B alone at the office, since A no longer learns there. OPT and eight relatives are tested in fp32 only. Once, forced to bf16, their servers' gradients erred by 1 to 3%.
- `plan`'s deadline is 6.1 points too hopeful in its worst case, and the bound moved from 6 to 7. The manual states it.
- The recipe's bits, batch and cuts are choices, and their tests moved with them.
- The reread test no longer copies files that a running server renames. Large files, gathering and the line-up are tested where their code has gone.
- The export test follows the manual's path. A job with K = 3 gets a window of 3, not 4, since results overtake each other. Both are exact.
- The readers now read Windows encodings, which their tests refused; encodings that they would misread are still refused. A control token in a note is now named and skipped. The held-out share keeps its bounds, but is measured on the text before pseudonyms.
- The graphs' random faults run 40 more seeds, to keep their count of reserved trips. An office that has lost all its files and its snapshot must now add nothing.
- The test of a poor link allows 40 s between saves, not 20: a cut may wait 30 s, and the worst gap is 36 s. It asks of each poor office only a server half. The one on 0.2 Mbit/s has no client half merged in 200 s. That is [a chosen trade](failover.md#a-poor-link-again).

# The third reading, for 0.3.0

Searches covered all the source at 3685781: repeated lines, expressions and constants, unused names, and optional arguments that no caller gives.
The life cycle with its shells, the top level of `records/` and about half of its readers were also read. The leader, the shard, the kernels, the PDF reader and the pseudonyms were only searched.

| found | changed |
|---|---|
| A server could give out a model that was held for approval. | [Fixed](bugs/held-model-fetched-from-a-stale-server.md). |
| `client/node.py`, `records/snapshot.py`, `server/watch.py` and `operator/folders.py` each had two jobs. | `client/session.py`, `records/batches.py`, `server/witness.py`, `protocol/lifecycle/choice.py` |
| `operator/control.py` had status, commands and the reading of checkpoints. | `operator/status.py` and `checkpoints.py`, with `opening.py` for what all three share |
| These stood twice: the codec's default bits, the test of an approval, an office's pace, a point of the loss curve, and two studies' job and sweep. | Each stands once. The studies print what they did. |
| `read_with_places`, the local etcd's namespaces and one offset in a frame had no use. | Deleted. vulture finds only hooks and names that are looked up. |
| About 200 docstrings in `protocol/`, `server/` and `storage/` opened with a reason, an argument or a fragment. | They open with what the thing does. A knock is now a probe, and a server's word its report. |

**Left as it is.**

- `look` (poll) and `news` (delta) keep their names.
- `lane_pace.py` and `leak.py` share only the shape of an argument parser.
- `records/` stays at about 13,950 lines, against a target of 10,700. About ten lines were redundant. What was read of the rest decides how some file is read, or opens a stored snapshot.
- Every branch for an earlier release reads stored data, but one: the status 426, without which an office of 0.1.0 would give up and not wait for its upgrade.

## Is any rule of the life cycle left in a shell?

Yes, a few. Apart from `init`, only `apply` and `plan_recovery` decide what the commit record becomes, and only `may_delete` lets a good copy go. No modules import each other in a circle, and `operator/` imports nothing of `lab/`.
Four more decisions have since moved there: who may fetch the model, where the leak above was, who holds an ended job's copies, what a salvage pins, and which strays a revocation would strand.
Tests check them, but no simulated seed runs them yet. These are still the shells', each a comparison between two reads or calls:

| rule | where |
|---|---|
| Whether an office's hello is from before a recovery | `server/node.py` |
| Whether a stop came during a `resume`, and which settings that may change | `operator/control.py` |
| Whether `revoke` would strand a listed checkpoint's last copy | `operator/holdings.py` |
| Whether a server was away, and whether its settings are as new as its orders | `server/witness.py`, `server/watch.py` |

## Tests that had been changed

| test | verdict |
|---|---|
| `test_cut.py`, the servers' links | Weaker. Once merges were charged, it got one layer with links of any speed. The bound of 6 layers is back. A second case makes merges free: it gets 7 layers, and 23 with no limit on links. |
| `test_cut.py`, full size and odd reports | Weaker. The largest office again needs over one layer, from 3,072 MiB on. At 2,048 all now get one, which is pinned. Reports again vary in every field. |
| `test_replica.py`, with a lag | Weaker, at 0.99. It is 0.9 again, over four times the steps, since a lag now shortens them. |
| `test_kernels.py` | Accepted. Only the new builds without VNNI have 0.019, and they need 0.0168. The old builds keep 0.015, and the removed test is in `test_fusion.py`. |
| `test_recipe.py`, `test_plan.py`, `test_lanes.py`, `test_checkpoint_store.py` | As strict. They pin the new values. `plan`'s lockstep window is only bounded, but `test_recipe.py` pins the rule. |
