# Offices that came late, early or round the clock were not learnt

Found by the independent test of the exported models. Each job was "complete". These are real nodes on pythia-14m, with one run each after the fix.

| case | right answers before | after |
|---|---|---|
| A small office is late | 12 to 22 of 72 | 72 |
| It comes with `resume` | 0 of 72 | 72 |
| It opens first | 57 to 60 of 72 | 72 |
| The worst of six time zones | 0 of 12 | 12 |

**Cause.** The rate was cut to the share of the text that was present, and had decayed by the job's progress. Only two shifts had anchors.

**Fix.** [The crew's rule](../crew.md), which also has what failed and the costs.

**Tests.** In `tests/protocol/test_crew.py`, those of small laggards, of an office that opens first, and of zones round the clock.
