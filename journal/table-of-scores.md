# A table of scores

**Problem.** `History` had 26 fields, and a copy of a checkpoint's scores for each part that it played: first, latest, best, rival and held. Every new or lost score had to reach five places, and a new measure would have too.

| option | |
|---|---|
| Store only scores, and derive the best from nothing each time | Considered, and not built. Pruning is irreversible, so the rows that made a checkpoint the best are gone. It needs a mark on each row that it once was the best, which is the stored number again. |
| One row a checkpoint, and the verdict as numbers | Chosen. In `ranking.py`, `ranked` derives the best and the pins from the table and the last verdict, and `owed` whom to ask. |

Old and new ran the same 2,500 seeded stories of 13 evaluations, with absences, invites, rereads, noise and failed rescoring, where each checkpoint's true loss is known:

| | old | new |
|---|---|---|
| Mean loss of the model handed over, above the true best so far | 0.0872 | 0.0867 |
| The same for the best that is kept | 0.0308 | 0.0306 |
| False divergences | 0 | 0 |
| Most checkpoints pinned | 6 | 5 |
| A healthy job's history at 10,000 offices | 3.08 MB | 1.73 MB |

In 2,179 stories every verdict and point of the curve is the same, and in 2,386 without the change below. The rest were not traced one by one: the table has one set of the base's scores where there were two, and every row remembers its lost scorers.
All 32,500 of the old code's states gave the same verdicts after migration. It has 19 fields, but the code grew by about 35 lines, and 60 of migration. The hope that it would shrink was wrong: the rules are the bulk.

## Stops that no office can compare

Each held one more checkpoint: 29 after 28 stops. Offices were asked to score the held ones only if most were there, and two offices that disagreed never freed any.
Now whoever is there scores them once three are held, and a tie goes by the middle two's mean. The same stops hold 3, or at most 4 if each has another office.

The test that was expected to fail had all offices there, and no answer to any request for a kept checkpoint. That means that the servers cannot load it, and to free it unseen is the hard cap that lost seed 142 its best model (`bugs/stops-hold-without-end.md`). Such checkpoints stay, and a test now says so.
