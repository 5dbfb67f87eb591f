# An ending waited for the score of a pilot that had exited

**Found by** the independent test of absences. A widened pilot's ending came a minute after its generation began, with nothing left to do.

**Cause.** An office that a generation has not seen gets a minute to return from a restart. One with `--stay` needs that, and the leader could not tell the two apart.

**Fix.** `Hello` says whether the client exits when the job ends. One that does, and had finished by the last ending, gets only the 15 s that all get.

**Beside it.** After any `resume`, each generation took every finished office for one that the earlier ending had let go, even if it had finished since. Its score was then not awaited. An ending now records each office's steps.

**Cost.** A trailing field, and two more in a checkpoint's history.

**Tests.** `tests/protocol/test_exited_offices.py`.

## Scores that it already had

**Found by** the simulator's offices that keep hours, at seed 1691. An ending waited days for offices that had scored.

**Cause.** A last round gives way when a newcomer must first score the base. If an earlier round had already judged that checkpoint, nothing took it up again, so its scores never counted.

**Fix.** The ending finishes such a round before it looks at who is missing. **Test.** `test_an_ending_does_not_wait_for_scores_that_it_has_gathered`.
