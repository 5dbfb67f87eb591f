# One life cycle: pure rules, numbered orders, and a simulator

## The problem

Some 80 bugs came from stop, resume, hold, backup and `recover`. Their rules lay in five shells, were ordered by wall clocks, and had only been run by scripted stories.
Each fix added a branch for its own story.

## Step 1: move the rules, unchanged

`apply`, `plan_recovery` and `may_delete` went to `protocol/lifecycle/`. The 348 nearby tests passed, with only their calls changed.
Recovery needs to know whether a copy is good, and reading each costs half a second at full size. So `Sources` asks through one abstract method, once for each checkpoint that matters.

## Step 2: the simulator

A seed is 120 events on four servers, in 28 ms: commands, backups, recoveries from random folders, restored or emptied registries, old or empty disks, damaged copies, a second leader, and losses that rise.
One event in ten loses the answer to a write, and one in ten has a rival writer between its read and its swap. In half of the seeds the operator's clock jumps by an hour.
The rules, the loop, the recovery's writes and `History` are the real ones. The servers' and the operator's shells are stand-ins, so a mistake in a real shell needs a test of its own (`tests/operator/test_orders.py`).

The referee gives every registry, snapshot and folder the set of commands that it could know of. Whenever a server follows the registry, or a recovery ends, the last command in their union must be in effect.
That is stricter than what 0.2.0 promised, whose manual told the operator to repeat a lost stop or approval.

With the old rules (66e396f), 472 of 1,000 seeds failed. Each counts under its first failure.

| what was undone | seeds |
|---|---|
| A stop or a resume | 191 |
| New settings | 118 |
| An approval | 109 |
| A dismissal | 35 |
| A hold | 8 |
| A pinned copy was deleted | 11 |

A few of those were the referee's mistakes, mended later: it expected a `resume` of an earlier job to make that job current again after a recovery, and did not count a checkpoint that a recovery took up as saved. They were about 2% of seeds under the new rules.
Before that it had also forgotten that a divergence gives up checkpoints on purpose.

## Step 3: orders

| option | why not, or what it gave |
|---|---|
| One serial for all the orders, and the highest copy wins | Not built. A `stop` on an outdated registry would outrank, and so undo, a hold that the registry had lost. |
| A random id for each stop, which a resume withdraws | Not built. The sets only grow, and a resume on an outdated registry cannot withdraw a stop that it never saw. |
| A key of their own | Not built. A resume would be three writes, and an ending could not be fenced by one swap. |
| Servers write a lost order back by themselves | Not built. It would spare the wait for a stop, but a resume brings settings and reopens a job, so there would be two recoveries. |
| **A serial for each kind of order, in the commit record, merged by the maximum** | With the first two fixes below, 73 of 3,000 seeds failed, 53 of them by the referee's mistake. |

A serial from the registry alone is not enough: a restore sets it back, and a new stop then loses to an old resume. So the operator's folder counts too.
With two copies of that folder and an outdated registry, two commands can still be ordered wrongly. On a tie a stop or a hold wins. The simulator has one folder.

The settings stay in their own key, and are written before their serial. A leader can therefore read a new serial with its old settings. It keeps no copy until it has read both.

**The cost.** A server that returns with an order which the registry lacks now stops the tier until `recover`, even if the others have saved past it. That is how holds had lifted themselves.
A leader's commit reads the record and the settings first, and each look of a server reads two keys fewer. The record grows by a name for each dismissed office.

## What else it found

| fault | seeds | fix |
|---|---|---|
| A paused server pruned a saved checkpoint whose commit a restore had undone. Only a restart made it wary. | 9 of 1,000 | So does a gap of 4 s between looks, or a recovery. An uncommitted copy may then stay as a stray. |
| After a recovery had outdated the verdict, a backup dropped the best | 1 of 1,000 | It takes every kept checkpoint until there is a verdict. |
| A generation that saved nothing, on an outdated registry, made `recover` pass over saved work unasked | 11 of 3,000, two of them the next row's | It refuses unless it reaches every waiting server's newest checkpoint. |
| Two steps back had one date, under a slow clock | 2 of 5,000 | They take serial numbers too. |
| A retried command took a higher serial than the folder had noted | 2 of 3,000 | The folder notes it afterwards as well. |
| `recover` left out a best that no server had, and the next backup pruned its last copy | 2 of 3,000 | It is marked as lost, and copies of those stay. |
| `recover` guessed an unlisted checkpoint's ancestors by number, and mixed two histories or left out the best | 5 of 5,000 | Each checkpoint has a `timeline.json`. |
| A job that had been current later outranked its own saved work; a copy from just after a step back passed for an ancestor; a backup with no verdict pruned the best | 3 of 10,000 | A line each. |

Seeds 0 to 19,999 then passed, and the last 5,000 of those had prompted no fix. They made 101,411 recoveries, 35,011 steps back and 393,591 deletions.
In 1,247 the closing recovery was refused. In a sample of 69, 57 had no checkpoint left in any folder with a record. In 2 the operator was told what to copy, in 7 only strays were left, and in 3 only a copy that the chosen history did not list. `recover` takes up neither kind.

Of the next 5,000, seed 20,505 failed by another mistake of the referee. It judged a replaced leader's attempt to give up an awaited checkpoint, which the swap then refused. It now judges what is committed, and all 5,000 pass.

Each of 27 mutations of the rules is caught: 20 within the first 200 seeds, and the rarest at seed 2,308.

## Not done

- The timeline is only added to checkpoints. `lineage`, `marks`, `restores`, `gone_back_to`, `recovered_at` and `resumed_at` remain, since offices and the audit read them. So the code has grown by about 950 lines, beside the simulator's 800, where the plan was to lose 1,100 lines.
- A second look did not build the timeline either. The six fields are not one thing. `lineage` follows from checkpoints' digests, so it covers an unlisted copy of 0.2.0, which has no generation's id. `marks` has the last 16 generations whether or not they saved, and `restores` is never trimmed.
  `recovered_at` orders jobs as well as histories, and `resumed_at` is on the wire. One list would keep all those rules, and add a migration to the code that decides what is deleted.
- Most branches for 0.1.0 stand for something that it never stored, such as digests, dates or an owner, which no migration can supply. `storage/migration.py` has every stored value that has a new form: orders, scores, flat moments, packed values and the logs' block ids.
  Snapshots and exports keep their own readers, since those packages lie above and below `storage/`.
- Format 3 makes 0.2.0 ask for an upgrade when it opens a checkpoint, but not when it reads the registry. We renamed the two stored keys of the scores on which it failed first, and it then failed on the job's new keys. So the names went back.
  That failure has a use: a 0.2.0 that could decode the commit record would write it back without its orders.

## The last five rules

When a server restarts, when a job waits for its checkpoint, how it ends, what may be approved and when a backup is refused have since moved from the shells. An approval now takes its checkpoint inside the swap.
The simulator runs the real rules for approvals, a backup's start and a lost best, and two more mutations are caught, 29 in all. Seeds 0 to 4,999 pass. It runs neither the restart nor the wait, which `test_endings.py` covers.
The scores are in `table-of-scores.md`, and the record's size in `large-values.md`.
