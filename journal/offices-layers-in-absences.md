# The offices' layers while text is idle

[A frozen first layer](anchors.md) has replaced parts 2 to 4 of this rule.

Anchors are stored outputs of the offices' layers, so they have no gradient there. Those layers were [all but stopped](bugs/offices-layers-stopped-in-absences.md) whenever much text was idle.

## The rule

1. **A merge keeps the job's batch and decay.** A client half weighs what any other does at that point of the job. A laggard that goes last has the low rate of the job's end.
2. **Its step is shortened as far as anchors cancel the crew's gradient in the server block** (`server/opposition.py`). With everyone there, the others' client halves would have cancelled it.
   The cancelled share is the regression of the anchors' running sum on the crew's, taken on the audit's checksums. Its median was about 0.1 for prose against German, and 0.9 for offices that give different answers to like questions.
3. **An office that falls idle is first taken to oppose,** by its share of the anchors' weight, and the cancelled share falls by at most 5% a version.
   Layers that move early mark new trips, so the server block can tell them from anchors. The anchors then seem to agree: the measure fell to 0.03 while an office was being forgotten.
4. **They keep the least share while idle offices [cannot teach again](bugs/unopposed-layers-forgot-a-pilot.md).** No figure below has this part.

[The patterns' runs](absence-patterns.md) have the results on real nodes.

## What was tried

Screens in one process on pythia-14m, with the product's layers and optimizers and no codec, from a script that was not kept. Figures in a cell are seeds.
*Zones* and *lone* give the worst office's right answers in %, at a cut of 1. *Lone* is one office by day and three by night, with two passes. *German* is its gain in nats when it never meets the prose, at a cut of 4 of 6 layers.

| the offices' layers | German | zones | lone | zones on real nodes: handed over |
|---|---|---|---|---|
| All present | 0.770 | | | |
| A 64th of the rate | 0.603 | 100, 0, 100 | 100, 91 | 2 of 2 |
| Part 1 alone | 0.749 | 0, 0 at a cut of 4 | | |
| That, sparing the steepest quarter of LoRA's directions | 0.730 | 100, 100, 100 | | **1 of 3** |
| Sparing half | 0.696 | | | **0 of 2** |
| Parts 1 and 2 | 0.739 | 100, 100, 74 | **26, 0** | |
| Parts 1 to 3, and sparing a quarter | 0.671 | 100, 100, 100 | 100, 100 | 2 of 3 |
| **Parts 1 to 3** | 0.694 | | 100, 100 | 4 of 4 |

- Pulling the layers back towards where the idle left them gave zones 91.
- **A small laggard cannot teach the offices' layers.** Its text fills two merges, since a merge must hide its words. At the crew's own rate those two took a small office that was never away from over 90% to 0, at a cut of 4.
- At that cut the laggard itself gets 57 to 96%, from the two layers that are left. Three times the server's rate gave it 91 to 100%, and took the other small office to 77 to 94%.
  Less damping and lighter anchors made the same trade, and more anchors changed nothing.

## Costs

While much text is idle the servers exchange 8 KB more a step. Every turn now ends with a recall, since the layers have moved. Neither was timed.
