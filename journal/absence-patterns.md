# What each pattern of absence costs

`python -m benchmarks.studies.absences`: real nodes on pythia-14m, two servers and two or three shared cores, asked in stock `transformers`. Each small office has about 3% of the text.
Answers are in %, and prose is its gain in nats. One of an office's six answers is 17 points. `rival` is never away.
The aim is 90% of the answers with all present, and 95% of the gain. Bold figures miss it.

"Before" is the worst office's answers over up to three seeds, before [small offices got more steps](bugs/small-offices-had-too-few-steps.md). That page has the attempts.

| pattern | seeds | the other small offices | rival | prose | before |
|---|---|---|---|---|---|
| All present | 1 †, 2 †, 3 | 100, 100, 100 | 100, 100, 100 | 0.222, 0.214, 0.223 | 50 |
| `late` | 1, 2, 3 | 100, 100, 100 | 100, 100, 100 | 0.214, 0.214, 0.218 | 78 |
| `late`, sync | 1 | 100 | 100 | 0.213 | 79 |
| `early` | 1 †, 2, 3 † | 100, 100, 100 | 100, 100, 100 | 0.219, 0.213, 0.221 | 17 |
| `half` | 1, 2, 3 | 100, 100, 100 | 100, 100, 100 | 0.218, 0.211, 0.220 | 50 |
| `resumed` | 1, 2, 3 † | 100, 100, 100 | 100, 100, 100 | 0.218, 0.214, 0.220 | 67 |
| `restart` | 1 | 100 | 100 | 0.216 | 82 |
| `hundredth`, which has no control | 1, twice | 100, 100 | 100, 100 | 0.291, 0.290 | 54 |
| Four small offices, all present † | 1, 2 | 100, 93 | 100, 100 | 0.219, 0.212 | 46 |
| `together` | 1 †, 2 †, 3 | 100, 99, 100 | 100, 100, 94 | 0.213, 0.210, 0.215 | 17 |
| `apart` | 1 †, 2, 3 | 100, 100, 100 | 100, 100, 94 | 0.211, 0.202, 0.210 | 29 |
| All present, a cut of 4 † | 1 | 72 | 93 | 0.218 | 65 |
| `late`, a cut of 4 | 1, twice | 100, 100 | **82, 76** | 0.209, 0.212 | 32 |
| `late`, plain SGD † | 1 | 0 | 0 | 0.086 | 0 |

† These ran with the looser packing, but before the crew's rules had their last form. Plain SGD learns no answers with all present either.

In `zones` (seeds 1 †, 2 † and 3) and `groups` (seed 1), all six offices gave 100%. Every model was handed over.

## With [heavier answers](bugs/answers-drowned-in-a-step.md)

| pattern | seeds | the worst office | prose |
|---|---|---|---|
| All present | 2, 3 | 100, 100 | 0.214, 0.222 |
| `late` | 1, 2, 3 | 100, 100, 100 | 0.214, 0.210, 0.218 |
| `early`; `half`; `resumed` | 2 | 100; 100; 100 | 0.211; 0.212; 0.214 |
| `restart` | 2, 3 | 100, 100 | 0.211, 0.216 |
| All present, sync | 2 | 100 | 0.214 |
| `late`, sync | 2, 3 | 100, 100 | 0.215, 0.217 |
| `hundredth`, all present | 2, 3 | 100, 100 | 0.294, 0.292 |
| `hundredth` | 2, 3 | 100, 100 | 0.291, 0.291 |
| Four small offices, all present | 2 | 100 | 0.210 |
| `together` | 1, 2 | 100, 100 | 0.213, 0.203 |
| `apart` | 2 | 100 | 0.203 |
| All present, a cut of 4 | 1, 2, 3 | 100, 100, 100 | 0.212, 0.209, 0.215 |
| `late`, a cut of 4 | 1, 2, 3 | 100, 100, 97 | 0.207, 0.204, 0.208 |
| Four small offices, all present, a cut of 4 | 1 | 71 | 0.205 |
| `zones` | 2 | 100 | |

All of those were handed over. The simulator's `--absences` passed seeds 0 to 1,999 at 80a7a8dc.

## Open

**Two groups miss the aim.**

| `groups` | runs | the worst office | handed over |
|---|---|---|---|
| Seed 1 | 1 | 100 | **No** |
| Seed 2, at 80a7a8dc | 3 | 100 | **No** |
| Seed 2 | 2 | 100 | **No** |
| Seed 2 | 1 | **0** | Yes, wrongly |
| Seed 3 | 1 | 100 | Yes |

[Why a sound model is withheld](bugs/first-shift-held-to-its-lone-score.md) is known. In the wrong one, all four offices of the second shift got only the first shift's answers.
Their held-out loss was 2.3 to 2.9 as they finished, against 0.5 in a sound run. They had no lower score, so none counted as forgotten.
The first shift's anchors may have held them back, which was not tested. The heavier answers do not apply to that job. No fix has been tried, and no test shows it.

**At a deep cut,** one of four small offices still lacked 29% of its answers.

## What the rule costs

| | all present | `late` |
|---|---|---|
| Seconds, at seeds 2 and 3 | 78, 79 | 128, 123 |
| Versions | 139, 139 | 253, 255 |
| Most of a server's budget in use, MiB | 37, 31 | 36, 36 |
| The largest server, MiB | 631, 617 | 666, 652 |

All nodes shared two cores of a busy machine, and the laggard came after 5 idle seconds. Both columns keep anchors. [The offices' layers](offices-layers-in-absences.md) have their own page.

## Leads from reading the code

| lead | outcome |
|---|---|
| An office that is always on spends `max_seconds` | [Fixed for a tiny one](bugs/idle-clock.md) |
| A server that sits out keeps withdrawn anchors | [Fixed](bugs/anchors-outlive-their-office.md) |
| A job of new text takes forgotten text for learnt | Not run. [The least replay](bugs/new-text-forgot-a-quiet-office.md) teaches all of a small office's again. |
| Weights under a limit begin again in each generation | True, and not changed. A weight that tends to 4 is 2 after 8 of that office's trips, and 3.6 after 72. |
| Short turns may hide a ruin | [Fixed for restarts](bugs/restarts-hide-a-ruin-in-turns.md). Turns of under a tenth of an office's work were not run. |
