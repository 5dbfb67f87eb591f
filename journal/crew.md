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
A server has no tokens, so it cannot anchor the offices' layers. They now have [their own rule](offices-layers-in-absences.md). A job of turns waits for those who missed one to score its model, for up to half a grace.
In a turn the servers also exchange three numbers a step, to share the anchors' weight by drift. Large tiers and larger models were not measured.

## On real nodes

pythia-14m, with three offices of prose and small ones of 3% each. Answers are of 72, in stock `transformers`. Each figure is one run.

| case | the laggards | the rival | gain on prose |
|---|---|---|---|
| All present, with four small offices | 64, 72, 72 | 72 | 0.220 |
| One laggard, sync | 72 | 72 | 0.221 |
| All servers restart in its absence, two seeds | 72; 72 | 72; 72 | 0.223; 0.222 |
| Two laggards, three seeds, drift within each server | 63 to 72 | 72 | 0.221 to 0.228 |
| Three laggards, likewise | 59 to 72 | **34**; 71; 72 | 0.214 to 0.221 |
| Two or three, three runs, drift over the tier | 60 to 72 | 72 | 0.213 to 0.227 |
| Three that return 12 s apart, two seeds, drift within each server | 60 to 72 | 70; 67 | **0.201; 0.151** |
| The same, drift over the tier | 61 to 72 | 72; 72 | **0.172; 0.161** |
| The same, with half of the draws shared equally | 72 | **57** | **0.183** |
| One laggard at a cut of 4 of 6 layers | **42**, against 68 | 69 | 0.215 |
| Plain SGD | 0, as with all present | 0, likewise | **-0.086**, against 0.076 |

[Later runs](absence-patterns.md) take up the last five.
