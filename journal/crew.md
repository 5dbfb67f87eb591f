# One rule for any absence

The [cut rate](absent-offices.md) and [two shifts](shifts.md) were tuned on loss, and [lost whole offices' answers](bugs/absent-offices-not-learnt.md).
The rules that replace them are in `protocol/leader/crew.py`.

## What was tried

These are screens of a prototype, in one process on pythia-14m, and most are one seed. The late office has 3% of the text. The *rival* is a small office that was never away.

| rule | the late office's answers, % | the rival's |
|---|---|---|
| All present | 100 | 100 |
| The cut rate | 51 to 64 | 0 to 17 |
| The laggard's own rate, with four times the reserve | 32 | 4 |
| The crew's own rate and a small batch | 100 | 0 |
| That with anchors drawn by size | 100 | 0 |
| **That with anchors drawn by drift, at equal weights, and an early probe** | 100 | 100 |
| The same with the job's progress, the cut rate or a whole batch | 0 | |

Limiting each office's lead over the absent took four times the days, and still lost one of six zones. One teacher for all idle offices gave a zone 0.
Anchors at their whole weight, 30 times the trips', left the late office 58%, so they weigh at most 3 times.

## What differs from the prototype

- An anchor keeps its own target, in the budget. A set of weights for each idle office would grow with their number.
- A turn waits for lost anchors, and recalled ones get their targets from the weights that waited. A majority does not wait for an office that worked beside it, or each restart would stall a large job.
- The offices' layers are slowed only while anchors stand for a quarter of the crew's text, not a sixteenth. This and the next were reasoned, not measured.
- An office that left near its start counts by what it has taught.

## Costs

Every job now keeps anchors. A laggard's text is added to the job's end, at its own link's speed. An office that falls idle costs a server 24 forward passes. None of this was timed.
The offices' layers still learn at a 64th in a turn: a server has no tokens, so it cannot anchor them. If a minority ends a job of turns, the ending waits for the others to score it, for up to half a grace.
Drift steers the draw only within a server. Deep cuts, large tiers and larger models were not measured.
