# A round undid the answers of an office that had gone

**Found by** the independent test of the model. A branch had all twelve fees right and was switched off. After another branch's round, the export gave one to five of them wrong.

**Cause.** Anchors held an answer to the odds at which it was left, often a third, and weighed by the office's share of the text.

**Fix.** [A learnt answer is held to the model's first choice, and weighs as a pupil's.](../answers-of-the-gone.md) That page has the trials and the cost.

**Tests.** `tests/protocol/test_learnt_answers.py`, `tests/client/test_vouched_anchors.py`, and those of the first choice in `tests/server/test_anchors.py`.
