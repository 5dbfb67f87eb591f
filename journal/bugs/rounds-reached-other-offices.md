# A round's repeats reached other offices, or no weight at all

**Found by** the design review of 0.5.0, and by the independent reading of the promises.

**How it showed.** A round's client halves counted for no cover, since a lesson repeats itself, but they stayed in the sum that waits. If the main pass went on, that sum was sent to every office with the lesson at up to 32 times its weight.
`merge_text.py` read 14.1 points over its control from such a merge, against a bar of 5 and 0.0 for a covered one (pythia-14m, cut 5, rank 64, one run). If the job ended instead, those halves moved no weight: a fifth of all, in a job that was called complete.

**Cause.** The cover discounted what the sum did not.

**Fix.** A round trains only the servers' layers. Its trip ends with a `Result` that has no tensor 4, and the server puts it into both sets of the ledger at once, and logs `waive`. Anchors, rehearsed chats and the layers that a server runs for a shallow office stay out of its merges too.
An office of an earlier release needs its tensor 4, so it still contributes, and the server throws that away. The audit and the simulator's referee excuse a waived half only in a round.

**Tests.** `tests/protocol/test_round_halves.py`, and every seed of `python -m simulator --rounds`.

**Cost.** With a deep cut, a round has fewer layers to teach. It had few more before: a pupil counted as one micro-batch of cover, so most rounds never stepped the shared block, and [a trial with frozen layers](../cheaper-rounds.md) was no worse. A round's trip saves a tensor, a backward pass and its contribution. That was not timed.
