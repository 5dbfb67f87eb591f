# A best that could not compare gave way to a ruined model, and was pruned

**Found by** the third independent test of the core, in four ways. The first was a known issue in part.

| case | it showed as | the export's loss in stock `transformers`, before and after |
|---|---|---|
| All offices reread in mid-job, which changed their held-out text. | A ruined checkpoint was "the best", and the finished model was deleted. | 6.09, 3.14 |
| The roster doubled, and one newcomer was late. | The same | 5.75, 3.24 |
| `held_out_batches` changed in mid-job. | "Complete", with no notice | 6.27, 3.15 |
| Three offices of seven chose a new best, and then all scored it. | Most found it 0.2 nats worse than the second best, and it was handed over. | Now the second best is handed over |

**Cause.** Only a generation's start and the base could be scored again. A best whose scores no longer spoke for the job gave way to anything that beat the base, and was then dropped as a rival. More scores of the best itself were never set against the rival.

**Fix.** An evaluation is judged only when its scores can compare. If they cannot, each server loads the kept best, and the offices that lack its score give one. So too for a best that a few have replaced, and for the base if no majority has confirmed the best. A replaced best stays until it is beaten on the same text. A choice by a few no longer counts as a judgement, so the notice calls it unchecked. The older guesses remain for a best that no server can load.

**Tried.** Asking before the evaluation, and only after a reread, mended the first case alone: another number of tokens shows only in the scores. Letting any few score any best was rejected on paper, since one group's best would then look like the whole job's.

**Tests.** `test_a_reread_in_mid_job_does_not_hide_a_ruin`, the last tests of `tests/protocol/test_verdicts.py`, and `test_offices_score_the_kept_best_again_after_a_reread` on real servers. A seeded test with a known true loss found the case of the base.

**Cost.** Up to three more rounds in such an evaluation. Each server reads or fetches the checkpoint, and each office that is asked downloads its client block. `StartEvaluation` has a new field, and the history in `record.json` several, all with defaults.
