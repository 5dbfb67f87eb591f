# A passing fault during the first or last score let a ruined model end as complete

**Found by** the second independent test of the core. One reset of the offices' connections, or a pause of the only server, just after the last commit: the job ended as complete with no notice, and its export scored 6.0 against the base's 4.86. A reset during the base's score gave the same export.

**Cause.** An office whose connection ended was dropped from the evaluation, which then marked the checkpoint as scored by nobody. Where the base was scored only at the end, the first checkpoint had become the best unopposed, and was never compared with it.

**Fix.** An evaluation that no later one can make up for goes in rounds: that of the base, of the last checkpoint, and of a finished model that is resumed. An office that comes back is asked again, and so are all that are missing if most are, three times at most. If most have just left, it waits for them. A base that still has no score is tried again at the next evaluation, and the best must always beat it. A last checkpoint that too few scored is named in the notice, and `resume` scores it again.

**Tests.** `test_a_passing_fault_during_a_score_does_not_hide_a_ruin`, with three faults at both ends, and the two tests after it. The three first cases each ended as diverged, in one run, and `export` exited 2.

**Cost and limit.** If most offices leave just then, the end waits 60 s, and a stop 15 s. After a longer cut, [most offices are away](scores-that-do-not-compare.md).
