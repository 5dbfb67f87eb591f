# A job of two shifts that ended early forgot one of them

[Anchors and the balance](../shifts.md) made complete jobs right. One that a stop or a limit ended could still hand over a model that never gave one office's answer.
All runs are real nodes on pythia-14m, one each, from `benchmarks.studies.short_turns`. "Right" means at least 90% at all four offices. With all present, 1,500 trips are enough for 100%.

## What was wrong

| cause | how we knew | the rule now |
|---|---|---|
| Nothing held back an unbalanced model. | Known. | It is in doubt, however the job ends. Anchors earn no exemption, since they have no labels. |
| An office joined a shift only after a tenth of its text. A short turn or a low limit made no shift, and so no anchors. | 120 trips by day, then 1,550 by night: 0% at the lone office. | It also joins by the time that it has been there. |
| Groups that began together stayed one shift for good. The rule above made that likelier. | 50 trips together, then a turn each: 0 of 10, twice. | One that misses two thirds of the others' stay joins afresh. |
| With hours back to back, the first 10 s of a turn counted for the last one, and a moment with both connected dropped all anchors. | Seeded turns; a real job that stalled. | Nothing trains until the turn is clear, and anchors stay until the newcomers have joined. |
| A third group shares a shift with one that it never meets. | Balanced, with 10, 2 and 0 of 10. | Always in doubt. |
| A first turn that was cut short left only outdated anchors. | Below. | It ends with a recall. |

## Freshness matters, and number does not

| the first turn's anchors | right at the end of the second turn |
|---|---|
| The newest 64 trips, the lone office first | 3 of 4 |
| The newest 64, the three first | 0 of 2 |
| The newest 512, the three first | 0 of 2 |
| **A recall at its end,** the three first | 4 of 6 |

In four of those six, the study let a second of training slip in after the recall. Both misses are among them. In one, an office had only 41% at the end of its own turn.

So an office says when its hours end, and the leader keeps the last part of a first turn for the recall. Making the other shift wait for a recall would also cover a box that is switched off, but costs a day. It was not built.

## A balance is no proof

We first took a model that both shifts had scored as safe. But the balance finds only the least bad blend. Of six jobs that a limit ended in the second turn, four were wrong after it, with 0%, 29%, 49% and 83% at one office.
Four that reached a third turn had 100% everywhere, though two had wholly forgotten the first shift in the second. So the doubt lasts until the first shift has made half as many steps again.
Those four made 72% to 210% again, so the half is a guess.

An office's own loss is a poor test: where answers conflict, a sound model is also far from the best for each. What the blend gains over the last weights tells more.
It was 0 to 0.025 nats in nine right runs with anchors, and 0.10 to 0.24 in four without. Over 0.06, the model is in doubt.
An undertrained model gained 0.12 from longer steps alone, so what every office gains is not counted.

## Ordinary jobs

In the simulator, with the rules before and after, no job that napped or lost an office ended in doubt.

| job | seconds before; after |
|---|---|
| The largest office off for two thirds of the time | 644; 644 |
| One of three leaves for good | 726; 726 |
| Two, four and eight offices that nap at random, two seeds each | 303 to 362; 303 to 448 |
| 100 offices, each off for a third to two thirds of the time | 1,754; 412 |

That crowd had passed for two shifts near its end, when those that were there had finished. With all present offices scoring the blends it then never ended, because each arrival had 32 rounds of its own. Rounds now sweep through the blends once for all.

## Deep cuts

Five of six layers at four offices, with English in one shift and German in the other. With all present the gains are 0.192 and 0.983 nats.

| the offices' rate under anchors | turns of 200, then 400 trips | turns that last until the reserve |
|---|---|---|
| A 64th | 0.159 and 0.680: 71% | held-out loss 4.175 |
| Whole | 0.195 and 0.926: 95% | held-out loss 4.005 |

The whole rate outdates the anchors, and [lost the lone answer](../shifts.md#anchors) in longer jobs. At this cut it left three offices at 0%, even after a third turn. So the 64th stays, and such a job should keep one layer.
