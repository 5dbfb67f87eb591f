# Removing an office's text

**The problem.** After `leave`, the model still quoted the leaver's fee, `submit` built on it with no word, and the next model's card omitted that office.

**Withdraw and retrain.** Unlearning by gradient ascent gives no guarantee that an office could be shown. A model that never had the text does.

## Where the removal is kept

| option | why not, or why |
|---|---|
| A mark on each job's commit record | It needs one write for each job, misses a job that is resumed later, and a recovery chooses among commit records. |
| A key of its own in the registry | A restore loses it, unless servers and `recover` learn a new kind of copy. |
| **A field of the office's roster entry** | The roster already merges in any order, and every server and the operator's folder write back what the registry has forgotten. It took a field and one line of the merge. |

## What it withdraws

The first design let the name be invited again, and withdrew only the jobs up to the removal. Every export would then have had to list the ids of its ancestors' jobs, and older exports have none. Barring the name makes the rule one line: a model is withdrawn if its lineage has a removed name. The office can come back under another.

The lineage was mostly there, in `model.start_taught`. Two cases lacked it, and `model.start_offices` has them: a merged export as the base model, and a start from `fetch`, which numbers the other offices on purpose. That one counts as taught by anybody. The key is set only in those cases, so other jobs can be submitted during an upgrade.

Servers and `export` judge by the checkpoint's ledger. The listing, `resume` and `status` go by the job's figures, which spares a download of each checkpoint. Both count an office that had an account, even if it saved nothing.

## The newest clean ancestor

No job records its parent. But each entry of `start_taught` has the digest of the start of the job in which that office last trained, and the cluster's folder keeps every starting adapter by its digest. Following those finds the earlier starts, and the newest whose lineage is clean is used.

The retraining keeps the last job's derived keys, since a stored job does not say which keys were derived.

`tests/operator/test_removal.py` has a chain of three jobs, a running job, and a restored registry.

## A copy with no card

A tester copied only `peft`'s two files from a withdrawn export, and `submit` started from them. Each export's note now has the digest of its weights and its teachers, and a start with those weights inherits them. A copy that was saved again in another way is still not known.

## Jobs that a recovery loses

After a `recover` from an older backup the registry knew neither the later jobs nor their numbers. The cluster's folder now notes each job as it is submitted, as it does exports, and `recover` adds those that only a server reports. The record lists a lost job if the office could have taught it. Exports are listed by their own teachers, and no longer by their job's number.

## A merged base

No job of the same base is clean then. The merged export's card has the fingerprint of its own base and the digest of its start, which name the job that made it. The search goes on from that job, or else from that base.

## From end to end

`python -m benchmarks.studies.removal` runs a cluster on loopback, with pythia-14m, SQLite and three offices. Each has three facts, which stock `transformers` asks in five new wordings each. Two runs gave the same shares.

| export | the first office's facts | the second's | the leaver's |
|---|---|---|---|
| Job 1 | 100% | 0% | 0% |
| Job 2, from job 1, in which the second's and the leaver's facts are new | 100% | 100% | 100% |
| Job 3, from job 2 | 100% | 100% | 100% |
| **The retraining, from job 1** | **100%** | **100%** | **0%** |
| That job, after an older registry was put back and recovered | 100% | 100% | 0% |

The second office's facts were the risk: the retraining teaches only new text, and the office had taught them once already.
Ten ways to `export`, `fetch` or `submit` a withdrawn model were refused after the removal, after the retraining and after the recovery, and `resume` and `approve` before the retraining. Between the restore and `recover` all are refused too, though most only because the registry is outdated or no server answers.

## Why withdrawn checkpoints stay on the servers

To delete them was considered, and not built. `export --despite-removal` is promised to give a withdrawn model, and the servers have its only copies. One office's `leave --remove-text` would also destroy every other office's saved work at once, and with it jobs that are withdrawn only because nothing names their teachers.

So two promises collide, and `test_a_removal_leaves_no_withdrawn_checkpoint_on_a_server` is expected to fail. To delete them once the retraining has ended would spare the others' work only in the current job, and would still break `--despite-removal`. The guide says how the operator deletes them.
That was tried on real processes. `status` then said for ever that copies were short, so it now leaves withdrawn jobs out. `backup` names what it lacks, and succeeds.
