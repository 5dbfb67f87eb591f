# Missing scores still let a ruin become the best, and a finished model be pruned

**Found by** the independent retest of the verdicts, in three ways.

1. A server restarted while offices scored the kept best again. The next generation ended at once as complete, at a loss of 6.3 against the finished model's 3.3.
2. That scoring got no answer. The ruin became the best, with no notice.
3. Three offices of five reread and went home. The other two replaced the best, which was then pruned.

**Cause.** A new generation did not wait for offices that had scored the last checkpoint, whatever else they owed. A best without scores no longer spoke for the job. So beating the base replaced it, fewer offices could outvote it, and no branch kept it. Each [earlier fix](best-never-scored-again.md) had closed one such branch.

**Fix.** Three rules.

- `History.held` keeps a checkpoint that most chose or an ending handed over, until most find a later one no worse. Only `_judged_and_held` frees one. Offices score a held one again as they do the best.
- Only a comparison with a trained best lets a new checkpoint replace it, and scores that it has lost still count towards how many must compare. Without one, the ending says "unchecked", and `resume` asks again.
- The end waits for an office that owes any of these scores.

**Tests.** `tests/protocol/test_held_checkpoints.py` has one for each case, and a seeded one in which offices come, go and reread, and kept checkpoints fail to load.

**Tried.** At first an earlier second best could still stand in for a best that nobody had compared. The seeded test showed worse checkpoints becoming the best that way. Now it does so only if the new checkpoint is worse than it, and never for a held best.

**Cost.** As a rule the held checkpoint is the best, and costs nothing. Each stop or ending while most offices are away holds one more until they are back, and they then score each. `record.json` has each held one's scores, and `is_unchecked`. An unchecked last checkpoint is still the one handed over, with its notice.
