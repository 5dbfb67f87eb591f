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
