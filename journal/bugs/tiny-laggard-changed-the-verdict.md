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

**A second fix** made that sixteenth the one rule for what a turn can explain: rule 5 of `protocol/turns.py`.

- Case 3 ends without the absent office's score, if most have scored and none of them is forgotten.
- An office's rise between two of its scores is its own, if it trained and missed no turn that counts. That holds during turns too, and excuses no earlier loss.
- A latecomer kept the last checkpoint at any rise under 0.15 nats. Now the others' own rise is weighed by their steps, against the most that its text could gain: all of its loss. Its measured gain was not chosen, since a large office's prose would then be left out for a slight rise. [That part was undone](forgotten-pilot-was-handed-over.md#a-fix-beside-it-that-was-undone).

**Cost of that.** If a tiny turn damages only an office that is switched off, though its anchors are held, no score shows it.

**Tests.** `tests/protocol/test_tiny_laggard.py`.
