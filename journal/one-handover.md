# One function chooses the model

The choice was made in the leader's ending, again for `status`, and a third time in the simulator. A save or a stored score made none, and named the newest checkpoint.
So a job that was stopped and left with no leader handed over a checkpoint that its scores had refused.

`protocol/handover.py` now has the rules. Every save, score and ending stores its answer in the verdict, and a recovery carries that over. Commands only read the verdict.

## A latecomer's text

| option | why not |
|---|---|
| Never go back past a saved step | An overfitted job could not hand over its best. |
| Any office that prefers the last can insist | One office whose text ruins the model would always prefer it. |
| Weigh votes by text | A small new office would still be left out of a complete model. |
| **The last stays if the best has half as large a share of an office's steps as of those who prefer it, or lacks twice as large a share, short of a ruin** | Chosen. A ruin ends as diverged, and names that office. |

None but the last was built. It uses the bars that the verdicts already had.
