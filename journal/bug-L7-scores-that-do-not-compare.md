# L7: scores of different offices or text were compared

**Found by** the independent tests of the core and of the operator's tools. The first office to join was the whole median. A checkpoint that only a new office had scored became the best, and the true best was pruned. An upgrade forgot the best's scores, and then showed a loss that was nats too high.

**Cause.** Any offices in common made a median, and none in common counted as no rise.

**Fix.** `History._judged`. It takes four offices that can compare, or most of the job's, and they must be half of those that scored, or 16. More than half must agree, in either direction. An office with nothing to compare gives only its reference for later. Another number of tokens means other text, and drops the old score. At the end, late offices compare with the base. A rise must also exceed what chance gives on so few tokens. A minority's overflow stays out of the reported loss. The full scores that release 0.1.0 kept of its best become references at the first evaluation.

**Tried.** The whole roster as the quorum for a new best: one invited office of two that never came then left the job with no best at all. So the best needs most of those that have ever scored.

**Tests.** The first nine of `tests/protocol/test_verdicts.py`. In the first cases, the first office no longer ends the job, the best stays exportable, and a new `held_out_batches` costs nothing. Their set-up needs `--keep-names`, and a lone office now stops at half of its text. The case of the new office no longer makes the model worse, since the rate is cut to its share. The upgraded job keeps its best and goes back to it, and its curve is right.

**Cost and limits.** While too few offices are there, the best does not move and no rise ends the job. If it ends so, the notice says what the few found. Having late offices score the best checkpoint itself would close that gap, but every server would have to load it. After a change of `held_out_batches`, one line of an office's own log still sets its new score beside the old one.
