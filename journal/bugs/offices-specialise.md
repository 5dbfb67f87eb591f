# Offices that specialised left a model that did not work

**Found by** the independent test of the model. Four offices each had one answer, which a key word decides. The export got 25 to 54% right, and plain training 100%.

**Cause.** Between merges, which followed the clock, each office's own copy of the client block learnt to tell the servers its answer. The export had a mean of those copies that the server block had never met.

**Fix.** In 0.2.0 the servers step the shared block on summed gradients, [every few versions](../merges.md). An office's own steps were a twentieth as long, and each merge undoes them. They are now shorter still.

**Test.** `test_system_specialists.py` is the harder case, in which 40% of the key words are random. It gave 100% in three runs. With whole own steps and no merges between checkpoints, as released, it gave 34%.
It was then put in lockstep, with a fixed merge period, so that a machine's load changes only the rounding. The rows and the bar of 80% are the same. It gives 100%, and 33% with the release's rule.
A second case runs in overlap, with packed chats, and the first workload is back as a third.

**Afterwards.** The first case needed pseudonyms off, and the export asked through its chat template. Without the template it gave 0 to 100%, which shows nothing about this bug.
With the template it gave 100% at each of three seeds, and in sync mode.
The harder case, at 4,000 rows an office and sequences of 512, gave 89, 89, 93 and 99% in four runs, where plain training on sequences of 128 gives 100%. A sequence then holds 22 rows with one answer, which [copied it from each other](packed-chats-copy-answers.md).

**Own steps, again.** With chats run apart, the first case still gave 100% at three seeds, but the harder one fell to 75, 75 and 81%. The same steps in one process, with no own copies, gave 100%.
Copying had hidden what was left of the first cause: a twentieth of a step still told the servers an office's answer.

| an own step's share of the rate | right, % | held-out loss; the least possible is about 0.47 |
|---|---|---|
| A twentieth | 75, 75, 81 | 0.600 in the last |
| **A two-hundredth** | 100, 100 (seeds 1 and 2) | 0.492, 0.501 |
| None, which the design does not allow | 100 | 0.485 |

`test_an_offices_own_step_is_short_and_turns_with_the_gradient` holds the share. No quick test shows its effect: the case takes 100 s. The effect on prose was not measured, nor were the other cases run again.

**Own steps, a third time.** The independent test of the model ran the harder case with three layers at the offices, 3,000 rows each and seed 5. The job ended complete, and its worst answer was 0 to 3% right.
A window of 1 cured it, since an own step is then seldom in use. So did shorter steps, with the derived window of 4:

| share of the rate | worst answer, % right, and held-out loss: 3 layers | 5 layers |
|---|---|---|
| 0.005 | 61, 0.593; 64, 0.550 | |
| 0.0005 | 100, 0.478; 100, 0.491 | 99, 0.490 |
| **0.00005** | 100, 0.473; 100, 0.489 | 100, 0.491 |
| None | 100, 0.474 | 100, 0.492 |

At one layer, 0.015 gave 41 and 53%, 0.005 gave 100 and 98%, and 0.00005 gave 100% on a loaded core. Two offices with a standard answer each ended at a loss of 0.235 where they had 0.281, and 0.231 is the least possible.
No length was found at which an own step helps these cases, and each tenfold cut had held only until a harder case came. So the steps are now all but nil, and the client block learns through its merges.
A short job of prose ended at 3.814 and 3.833, against 3.798, 3.808 and 3.824 at 0.005, which so few runs cannot tell apart.
The packed test's failures had [another cause](short-job-learns-in-runs.md).

**Cost.** Lockstep waits one more round trip for each merge.
