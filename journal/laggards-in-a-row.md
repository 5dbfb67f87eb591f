# What several late offices in a row cost another's prose

**Problem.** `test_anchored_text_keeps_its_gain_through_three_laggards` is an expected failure. A large office teaches its prose, and then three small ones teach tables, one after another.
Anchors hold the first meanwhile, and it keeps under 95% of its gain. Rounds do not help, since they teach only chats.

**The guess** was that 24 unlabelled samples are too few, and that the cure is for a connected office to mix its old prose, with labels, into the laggards' steps.

**Measured** with that test's own steps, in one process: pythia-14m, the server block only, rows of 32 tokens, and three seeds. `code` is the test's text, Python's `textwrap`. `law` is 800 rows of court opinions, with 128 more held out.
*Kept* is the share of the gain that the first office had when it finished. The last table's loss is summed over eight of its taught rows, so lower means that the laggard learnt more.

| while a laggard teaches | code: kept, % | table's loss | law: kept, % | table's loss |
|---|---|---|---|---|
| **Today:** 3 of 24 anchors a step, with three times the trip's weight | 89, 82, 86 | 101-116 | 75, 77, 77 | 91-104 |
| Old prose with its labels, in the anchors' place | 110, 90, 118 | 157-173 | 68, 71, 66 | 160-178 |
| Anchors, and one row of old prose a step | 118, 116, 123 | 160-163 | 78, 80, 75 | 162-163 |
| Half the rate | 95, 88, 89 | 142-154 | 83, 85, 81 | 140-142 |
| Ten times the trip's weight | 96, 91, 93 | 155-171 | 86, 87, 86 | 147-149 |
| After each turn, as many steps of anchors alone, the laggard's too | 94, 85, 86 | 118-142 | 82, 85, 81 | 102-111 |
| 12 anchors a step | 90, 80, 84 | 86-121 | not finished | |
| Anchors of all of the prose | 95, 90, 89 | 115-132 | 85, 87, 84 | 98-117 |
| That, with ten times the weight | 100, 95, 94 | 169-190 | 90, 92, 90 | 160-161 |
| **Control:** all four offices' text shuffled together | 92, 86, 92 | 174-183 | 96, 96, 95 | 208-217 |

**What it shows**

- **Replay is no cure.** It wins only on the tiny text, where a second epoch is still worth more than the first. On opinions it keeps less than anchors do, and the laggard learns less too.
- **Part of the loss is not forgetting.** With all present the first office also ends below what it had alone, and a laggard that teaches alone learns far more than it does then. The weight and the rate only move along that trade.
- **More anchors are the one gain that costs the laggard little:** 6 to 9 points. That took all of the prose, which doubles an office's upload and leaves all of its text on the servers as tensors.
  On real nodes, 128 an office had gained nothing ([earlier](bugs/small-offices-had-too-few-steps.md)).

**Decision.** Nothing changes, and the expected failure stays. On real nodes three laggards cost prose 4 to 5% of its gain with all present, by that earlier page, which is within the tenth that `late` allows.
