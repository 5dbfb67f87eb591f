# Scores of different offices or text were compared

**Found by** the independent tests of the core and of the operator's tools. The first office to join was the whole median. A checkpoint that only a new office had scored became the best, and the true best was pruned. An upgrade forgot the best's scores, and then showed a loss that was nats too high.

**Cause.** Any offices in common made a median, and none in common counted as no rise. The best's table of scores also mixed those of several checkpoints.

**Fix.** The rules at the top of `protocol/evaluation.py`. A checkpoint's table has only its own scores. Offices that cannot compare with the best have a rival, which is kept too. Another number of tokens means other text, and drops the old score. At the end, late offices compare with the base. A rise must exceed what chance gives on so few tokens. A minority's overflow stays out of the reported loss. The full scores that release 0.1.0 kept of its best are its table.

**Tried.** The first fix kept one table, and took any four offices as enough. The independent retest broke it five ways:

| case | why |
|---|---|
| With 12 offices, an overfitted checkpoint became the best. | Those outside the sample kept their score of the base as the best's. |
| A divergence went back to an early office's checkpoint, past the finished model. | Newcomers' first scores were filed as the old best's. |
| A ruined model ended as a success. | Two invited offices that never came counted against the two that saw it. |
| Four small offices of nine ended a healthy job. | Four were a quorum in any job. |
| A stop at night handed over an overfitted model. | An evaluation that nobody answered erased the last rise. |

Shifting the other offices' old scores by the sample's change was rejected on paper: offices gain unequally from the base, by more than the limits.

**Tests.** `tests/protocol/test_verdicts.py` has each case. In the first cases, the first office no longer ends the job, the best stays exportable, and a new `held_out_batches` costs nothing. Their set-up needs `--keep-names`, and a lone office now stops at half of its text. The case of the new office no longer makes the model worse, since the rate is cut to its share. The upgraded job keeps its best and goes back to it, and its curve is right. The retest's five cases each gave the right ending and export in one run. In the first, the export's loss in stock `transformers` went from 1.67 to 1.21.

**Leads from a reading of that fix.**

| lead | outcome | test |
|---|---|---|
| Dismissed offices count as voters. | They must, since the model has their text and is theirs too. Leaving them out was tried: it is the case of four offices of nine again, in which five were dismissed. Revoked ones have no say, and no longer keep a new best from being chosen. | `test_revoked_offices_have_no_say_but_dismissed_ones_that_trained_do` |
| An old rise survived `held_out_batches = 0`, and discarded all later training at the export. | With scoring off, a rise counts only for the checkpoint that had it. | `test_an_old_rise_does_not_discard_what_was_trained_with_scoring_off` |
| One office's overflow enters the reported loss. | Only if most of those that scored have one. | `test_one_offices_overflow_is_left_out_of_the_reported_loss` |
| Long prompts turn scoring off. | Not reproduced. A chat that does not fit is left out and named, and one that fits always has its answer. | |

**Cost.** Room for one more checkpoint. A reported loss is that of the offices that scored the last checkpoint, however few.

**While most offices are away.** No rise ends a job then. It does once they are back (`test_a_ruin_ends_the_job_once_most_offices_are_back`). Letting the few end it was tried, and ended healthy jobs, as the table shows. But if the job ended first, the last checkpoint was handed over, however bad.

Now the few decide the hand-over alone: the best, if most of them find the last 0.15 nats worse. They must have kept up with the job since the best, or have done four fifths of that work if it was only their own best. Otherwise one group would give up another's turn. An office that never scored the job's best scores it first. If that is the base, a rise of 0.5 hands over nothing.

Tests: `test_a_ruin_is_not_handed_over_while_most_offices_are_away` and the two after it. On the real programs, a finished job of five offices was extended at a rate of 0.3 with three dismissed. In stock `transformers` the export's loss went from 3.10 to 1.62, in one run each. The cost: if the few have only overfitted, or one that is alone lies, the model lacks what was trained since most offices last scored. `export --checkpoint last` has it.
