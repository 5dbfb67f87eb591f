# Phases that end

## The problem

At full size, daea5802 saved 53% of its calm pace through five faults. They brought 13 generations and eight scorings, with 1,443 offices' scores: about 130 s of the whole tier, by the 37 s that 400 take. `stop` took 157 s.

Why so many scorings, by reading the leader beside that table:

1. A generation scored its start after any rollback, and whenever the slot for scorings was taken as the last one ended. A count of answers took that slot too.
2. An office that came over 15 s into a generation counted its answers, as if it had been away for the night.
3. Just after a regrouping many offices look stalled, and are skipped. Too few scored, so the next checkpoint was scored as well.
4. A regrouping threw away the scores of an overtaken checkpoint. So joins waited for scorings, under four rules of when to stop waiting.

## The rule

A phase fixes its list as it begins, and whoever comes later belongs to the next. [The architecture](../docs/architecture.md#phases) has the table.

| choice | options | why |
|---|---|---|
| When the next scoring is due | Seconds to go, in each merge and commit, as before; **a time on the job's clock, in the history** | Seconds to go are stale after any unplanned end. The job's clock rolls back with the work. It took a field out of five records. |
| A scoring that a regrouping overtakes | Begin again; close it with those who have scored; **go on, on the same checkpoint** | Offices score side by side, so the scores come late and together. With a join every 40 s, the first two never get one. |
| Its weights | Load the checkpoint; **keep them in memory** | Loading is a whole checkpoint for each server that holds no copy. Only a server that was not scoring, and now has an office that must, still does. |
| One office's score | Whole or nothing; **from its last micro-batch** | The office keeps its sums, and sends that micro-batch again. |
| A stop's slowest scorer | Wait; leave it out; **stop, and withhold the model** | To leave it out would hand over a model that may recite its text. |
| When a stop ends | At its commit; **at its verdict, or after 45 s** | A small job then ends as it always has, in one step. |
| A stop with all offices away | Hand over an earlier checkpoint; score with the first to return; **wait for most** | No earlier one has had its check for recital, and one office in 400 is no check. |
| A drain's end | None; drop what has not begun, at once; **hang up after 20 s** | A drain computes at full pace but for its tail. At full size it took 20 s, and once 50. |

**Not built.** A returning server could wait for the next fault's regrouping, and in `assistant-faults` that would save about 8% by arithmetic. That holds only because it has a fault every 200 s. In a real night it is best to join at once.

## Why the slowest trips took minutes

They were undone. The table times a trip from its first arrival at a server, also if a fault then rolled it back. After all servers were killed, 796 trips of up to 160 s before were done again, behind an outage of 67 s. That gives the stretch's median of 182 s.
A small office then waits for its turn in the data plan, which comes every 80 s, for each such trip. A stretch has about 1,400 trips, so its slowest 1% are within 60 s only if a fault undoes hardly any. No scoring or phase is the cause, and the cure is to undo less.

## Measured

The simulator ran the five faults of `assistant-faults` with 8 servers, 200 offices, trips of 1.1 s, steps of 2.5 s and saves of 20 s. Its time is virtual, so each cell has three seeds, and not three timings. It is kinder than the real run, above all since its regroupings take 2 s.

| | saved, of the calm pace | offices' scores after the first scoring | `stop`, s | its verdict, s |
|---|---|---|---|---|
| 8f9c5fa7 | 63, 65, 64% | 276, 333, 303 | 90, 68, 86 | the same |
| 820e4316: scorings by the clock, with fixed lists | 72, 68, 74% | 6, 8, 0 | 71, 69, 71 | the same |
| 92659cf5: the deadlines too, and others' changes | 74, 73, 74% | 6, 8, 0 | 47, 45, 46 | 75, 71, 71 |

**80% is missed.** Read roughly from one such run's timeline, of 1,300 s:

| what is left | s |
|---|---|
| All are killed: the outage, and the work since the last checkpoint | 140 |
| Five joins: each a drain's tail, a last merge and a refill | 90 |
| SIGTERM: a drain, and a save while nobody trains | 40 |
| Deaths and the pause, with the work that they undo, and running a server short | 60 |

The next try is to hand the last merge on at a SIGTERM too, as a join does. That needs a rule for when the leaver may go.

On 16 real servers with 150 offices, a stop ended after 45 s, and its verdict came after 142 s. Of those, 43 s were a second round, in which one late office made all 61 that hold nothing out count again. Now only the late one is asked, at once.

The two scripts of the limits' test hold. With offices returning, 4 of 14 checkpoints were scored, where none had been. A `stop` took 15 s, with 13 of 15 absent offices yet to come.

## The last scoring's tail

At full size, equally loaded servers were 90% busy, and took 53 to 151 s, since their hosts took their cores. Moves before the scoring cannot see that. Now a server that has finished takes offices from the one that would end last, and they go on from where they were. Seconds in the simulator:

| | moves in the drain, as before | **moves in the scoring** |
|---|---|---|
| Speeds change by 0.7 to 1.9 as it begins, three seeds | 158, 149, 80 | 94, 108, 78 |
| Steady speeds, four cases | 86, 100, 85, 94 | 88, 102, 88, 90 |
| One large office and 24 small ones, on round trips of 0.2 and 1 s | 17, 23 | 19, 29 |
| Equal servers | 57 | 58 |

The last row was 68 at first: an office that was moved just as it finished began again. It now keeps its last score. Moves in the drain were also tried at a job's limit, and gained nothing. No real servers have been timed with this.
