# Small offices lost answers when they came late or early

**Found by** [the study of absences](../absence-patterns.md).

**How it showed.** An office with 432 chats on six fees gave 17 to 57% of them if it opened early, and about half if it came at half time. It could cost another small office half of its own.
But it gave only 50 to 67% with all present, and a run in one process did no better.

**Cause.** An answer is learnt by the number of steps that hold it, and these had too few to be more than half learnt. Any disturbance then tipped them.

| where steps were lacking | fix |
|---|---|
| The chats filled 32 micro-batches, in a job of 130 steps. | They fill 128, the fewest steps that a job derives. |
| A laggard that trained alone had a quarter of the job's steps. | A crew with at most half of the text gets that share of the batch, and so as many steps as the job. |
| One that joined at half time had half of the steps, at a quarter of the summed rate. | A small one goes last. Any other's short answers weigh twice as much, in the server block only. |

**Tried,** in one process on pythia-14m, with the product's packing, layers and optimizers and no codec. That script was not kept. There are four small offices, and a cell has two seeds.

| case | rule | the worst office's answers, % | prose's gain |
|---|---|---|---|
| All present | 32 micro-batches | 69, 50 | 0.196, 0.195 |
| | 64 | 93, 91 | 0.199, 0.200 |
| | **128**, as in all rows below | 100, 100 | 0.199, 0.201 |
| Three go last, one by one | A batch of 3, of the job's 11 | 87, 84 | 0.189, 0.188 |
| | That at half the rate; and at 1.6 times | 43, 32; 71, 51 | 0.194, 0.191; 0.184, 0.183 |
| | That with eight anchors a step; and with 128 an office | 90, 97; 79, 88 | 0.191, 0.188; 0.190, 0.187 |
| | **A batch of 1** | 100, 100 | 0.191, 0.188 |
| | That at half the rate | 100, 100 | 0.192, 0.190 |
| Three join at half time | No rule | 76, 78 | 0.196, 0.196 |
| | **Twice the weight** | 100, 97 | 0.194, 0.193 |
| | Half the batch, at a lower rate | 100, 96 | 0.194, 0.193 |
| | They first catch up alone | 100, 100 | 0.196, 0.196 |

Starting the decay again for a joining office cost prose a tenth of its gain.

**Real nodes reach fewer steps than one process.** An office's trips come in bursts, so 136 of them joined 88 to 93 of 139 versions, and those of one that came at half time 47 of about 77. The pacing was not changed.
So the weight alone did not suffice there. These are `together` in the study, whose prose gains 0.219 and 0.212 with all present:

| three join at half time | seed | the worst office's answers, % | prose's gain |
|---|---|---|---|
| 1.5 times the weight | 1, 2 | 89, 60 | 0.208, 0.206 |
| Twice | 1 | 93 | 0.206 |
| They first catch up alone | 2 | 97 | 0.207 |
| **They go last** | 1, 2 | 100, 99 | 0.213, 0.210 |

Catching up also made all wait for one slow office, which the simulator refused as a breach of *progress*.

**Cost.** An office with few chats sends up to 255 short micro-batches, where it sent up to 63. A turn has up to four times the versions, each with its exchange and anchors. Neither was timed on idle cores.
An office that loses a snapshot of chats from an earlier release cannot make the same one, and needs `--reread`. A late office's faulty answers can do twice the harm.

**Tests.** `test_few_pairs_still_reach_many_steps_and_many_are_packed_tightly`, `test_a_small_crew_has_as_many_steps_as_the_whole_job`, `test_the_answers_of_an_office_that_joins_at_half_time_weigh_more`, `test_a_small_one_goes_last_instead`.
