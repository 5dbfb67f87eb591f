# Prose with few anchors, or none

**Problem.** Three known issues share it. Late offices cost the others' prose up to a quarter of its gain. After all servers stop, an absent office has no anchors. And where the first layer learns, its anchors expire.

**Measured** with `benchmarks.studies.lost_anchors`: one process, pythia-14m, the servers' block, 800 rows of court opinions and then three laggards. Each figure is one seed's share, in %, of the first office's held-out gain that is kept. **Nothing here is in the product.**

## With no anchors

The laggards teach tables. These ran before the study shuffled the tables' rows.

| what stands in | kept |
|---|---|
| Its own 24 rows, as when nothing is lost | 74, 63, 69 |
| Nothing | -579, -685, -547 |
| Other English: Python's manual | 63, 45, 60 |
| Rows that the teacher writes itself | 83, 83, 81 |
| Nothing. It returns, and its anchors get 108 steps, with targets from the old weights | 62, 56, 58 |
| Nothing. It returns, and teaches all of its text again | 77, 66, 76 |

- **To teach again** is as good as never to have lost them. But an office has agreed to one pass over its prose, and only vouched chats may come more often. It would take new terms for every office, and a count for the check for recital.
- **To be held again** needs no new terms, and wins back under two thirds. A model that lacks so much would rightly stay in doubt, so the ending would be the same. It needs steps with no trip, and an old checkpoint held for as long as anyone is away.
- **Rows that the model writes are the cure to try next.** They need no office, so they would also serve one that never returns. A server knows their tokens, so they would never age where the first layer learns. It would need the lowest layers, and a way to generate with a cache, which `Stack` lacks. They were not tried on answers, which the model would seldom write unasked.

An office that returns while the others still train is already held to the weights that the restart found.

## Where the first layer learns

The plan was to stop stepping that layer while an absent office's anchors need it. It cannot be done within the promises. Every checkpoint steps the offices' halves that it counts, since it may hold no gradient. A latecomer's text can fill more than K checkpoints.
So either its halves are dropped, against *complete*, or an anchor passes K, against *fresh*, or anchors are the embedding's rows, against *private*. Written rows are the one way round. This was reasoned, and not built.

## Holding the outputs too

Twenty-four passages' predictions leave the model free elsewhere. So an anchor's gradient got a second part, as long as the first: toward the teacher's last hidden states, which a server has anyway. In brackets is the laggards' held-out loss.

| | the laggards have tables | code | more opinions |
|---|---|---|---|
| As it is | 72, 67 (1.21, 1.39) | 79, 73 (3.91, 3.90) | 94, 90 (4.40, 4.37) |
| Three times the weight | 85, 82 (1.37, 1.32) | 87, 85 (3.94, 3.92) | |
| Every row as an anchor | | 85, 81 (3.92, 3.91) | |
| **The outputs too** | 93, 91 (1.37, 1.33) | 90, 91 (3.97, 3.95) | 103, 100 (4.37, 4.35) |
| Both of those | | 94, 96 (4.03, 3.98) | |
| The control: all there from the start | 99, 92 (0.87, 0.90) | 99, 96 (3.97, 3.97) | 109, 102 (4.38, 4.35) |

That looked like a fix, so it was built: for prose, outside rounds, while much text is idle, and growing with the job's progress. On real nodes it **failed.** `absences.py apart` ran once each, with one server, no rounds, 120,000 tokens of prose and 204 chats an office:

| | prose's gain, nats | the three laggards' exact answers, % |
|---|---|---|
| As it is | 0.137 | 100, 100, 100 |
| The outputs too | 0.149 | 69, 25, 17 |

A laggard's mean loss had hidden that its answers go unlearnt. Rounds might mend them, but not for one that leaves or allows none. So it was taken out. It may suit a turn in which nobody has chats, which was not run on real nodes.

## Written rows beside its own

With tables as the laggards, and as many passes as before, half of them on rows that the teacher wrote:

| | kept | the laggards' loss |
|---|---|---|
| Its own 24 rows | 72, 67 | 1.21, 1.39 |
| Both | 84, 81 | 1.25, 1.33 |

That halves the loss, and costs the laggards nothing, but is far from the 95% that `test_anchored_text_keeps_its_gain_through_three_laggards` asks. **It was not built.** A server would need to generate, and to keep a teacher for offices of which it has no anchors. Its passes would also need their own lines in the audit.
Servers can now [rehearse public prose](bugs/answers-alone-ruined-prose.md), but only toward the base model. Held to the weights that a round began from, that text won nothing beside the offices' own anchors.
