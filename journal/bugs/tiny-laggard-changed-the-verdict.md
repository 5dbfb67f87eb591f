# One tiny laggard changed the verdict on everyone's work

**Found by** the independent retest of the rules for turns. Release 0.3.0 did not have it.

**How it showed.** An office with 2% of the text came back when three others had finished, and made eight steps.

1. The three had overfitted. The job chose the last checkpoint (unseen loss 4.53) over the best (4.19), and withheld it.
2. Only one had overfitted. A sound model was withheld as having forgotten that office.
3. One was switched off once it had finished. The ending waited for its score.

**Causes.** Any office that was apart made the job one of turns, which allows the last checkpoint a rise of 0.5 nats. And forgetting was measured from an office's lowest score ever.

**Fix.** Turns widen that allowance only if they are over a sixteenth of the job's steps, or of those since the best. Until turns begin, forgetting is measured from the latest score of an office that trains on.
On real processes, case 1 now ends as diverged and hands over the best (4.16, against 4.55). Case 2 is handed over with 36 of 36 answers for both offices that taught some.

**Cost.** If a tiny laggard itself raises the others' loss by over 0.15 nats, long after the best, the job ends as diverged. The notice names it.

**Left,** for lack of time. No fix was tried.

- Case 3. That score is the only sign of anchors that failed, so the wait stays. It lasts up to half a grace.
- A latecomer still keeps the last checkpoint at a rise of under 0.15 nats that came before its first step. The best would lack its text.
- Offices need not score between their last step and a laggard's first. Their own rise since their latest score then counts as forgetting, as does any once turns have begun.

**Tests.** `tests/protocol/test_tiny_laggard.py`, with an expected failure for each of those three.
