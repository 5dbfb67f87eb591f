# An office that came only to score got a fixed ten seconds

**Found by** the independent test of slow offices.

**How it showed.** A pilot stayed connected over a poor link while a later office trained. Its last score never arrived, and a model that had
forgotten it was handed over. A lone office that came back only to score was never heard either, and its sound model was withheld.

**Cause.** A round of scoring dropped an office after ten seconds, or eight of the server's usual turnarounds. A session with no trip has no
measured turnaround, and neither flowing bytes nor announced computing counted. An office that had missed its tries put nothing in doubt.

**Fix.** A late office is dropped only if it is also silent by the measure used for trips: `Session.silence` against `Session.short_patience`.
Announced computing is scaled to the office's longest trip. An office that had finished before the others came is asked three times while it is
there, and counts as forgotten if it never answers. Recalls of anchors have no deadline of their own, so they already followed the rule for trips.

**What failed.** The first version waited in every round. But a generation's first save can wait for the scores of its starting checkpoint, and no
save may wait long for a poor link. So rounds before that save keep the short deadline, unless they end the job.

**Cost.** An evaluation, an ending and a stop take as long as the slowest office at work, so one poor link can make evaluations rarer.
Silent computing is still bounded by `clients.patience_seconds`, as it is for trips.

**Test.** `tests/protocol/test_slow_scorers.py`.

**A second find.** Each server guessed from its first commit that no save waited any more. The independent retest showed a commit with no new step, after which a poor link held up every save for minutes. The leader now says in its order whether a save waits.
