# A fixed sample of the offices spoke for the job

**Found by** the independent retest of scores and verdicts. Three offices of twelve had tables that overfit, and nine had letters that kept gaining. With names that sort first by CRC-32, the three ended the job as diverged, 2 of 2 times. The export scored 2.25 and 2.83 on the nine's text, against 1.90 and 1.81 for the last checkpoint. With other names the job completed, but its curve said 0.85 where the true loss was 1.62. A diverged job's final figure is such a point.

**Cause.** A brief evaluation asked one office for each ten micro-batches since the last, at least four, and always the same ones. A best that they chose had only their scores, so a recount of all offices could not overrule them.

**Tried.** Asking all offices up to 32 cured that case, but 17 of the 32 could still outvote all the others. A new sample each time cannot help, since only an office's own scores compare.

**Fix.** Every office that is there scores all its `held_out_batches`, every time. The sample, the brief scores and the recount are gone. What followed from that:

| rule | why |
|---|---|
| A commit no longer ends an evaluation's queue. | Its head would be a sample again. |
| Evaluations take at most a quarter of the time, and a thirtieth if that gives 15 points. | It bounds the cost. |
| The first cut waits 5 s at most for the base's score. After a rollback, the rest score the base. | With 400 offices that score can take minutes. |
| A stop is saved without waiting for an evaluation. An office that is to move trains on until it has scored, and one on a slow server leaves at once. | The same. |
| Offices that are not most of the job speak for it only if they are 16 and a third of it. | Any 16 did, even of 400. A third leaves a verdict to offices that work in shifts, at the risk that one shift's text is unlike the others'. |

**On the real programs,** with 40 offices of which the first 18 had tables, in one run each: the old code ended as diverged, and its curve rose to 1.83 before its last full score of 1.56. The new code completed, and its curve rose from 1.43 to 1.57 with no such jump. Both handed over their checkpoint 9, which beat the last on fresh text of both kinds. So that workload shows the curve, and only the simulator shows a wrong best. With fewer distinct sentences both kinds overfitted, and the new code rightly ended as diverged.

**Cost.** In the simulator, with 400 offices of 100 micro-batches and 16 servers at 0.25 s a pass, one seed:

| `held_out_batches` | the job's seconds, before and after | points on the curve | first save |
|---|---|---|---|
| 1, which this job would derive | 1,558, 1,613 | 25, 14 | 33 s, 32 s |
| 8 | 1,712, 1,771 | 14, 5 | 32 s, 34 s |

It was not timed on real machines. A planned regrouping and the end of a stop wait for the evaluation in hand, which took 113 s in the second row. A server's crash loses it, unless it is of the base or the newest checkpoint. `Evaluate` and `Score` lose their brief fields, and `record.json` has only full scores, as in release 0.1.0.

**Tests.** `tests/protocol/test_sampled_scores.py`, with 12 and 70 offices, and `test_the_base_is_scored_though_checkpoints_and_a_fault_overtake_it`.
