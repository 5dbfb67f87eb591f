# What each pattern of absence costs

`python -m benchmarks.studies.absences`: real nodes on pythia-14m, two servers and two or three shared cores, asked in stock `transformers`. Each small office has about 3% of the text.
Answers are in %, and prose is its gain in nats. One of an office's six answers is 17 points. `rival` is never away.
The aim is 90% of the answers with all present, and 95% of the gain. Bold figures miss it. Some patterns have only one seed.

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

## Open

**A second shift may never be learnt.** In one of four runs of `groups`, at seed 2, four of six offices gave none of their answers, and the model was handed over.
Their held-out loss was still 2.3 to 2.9 when they finished. A doubt needs a rise above an office's own lowest loss, so there was none. The job had no lag.
The likely cause, unproven, is that the first shift's anchors contradict the second's look-alike questions. No fix has been tried, and no test shows it. Another run withheld a sound model.

At a deep cut, one of several small offices [can still lack answers](bugs/answers-drowned-in-a-step.md).
In one process, giving the offices' layers the anchors' gradient, at the crew's own rate, left a laggard at the same 75%. So [that they hardly learn in its turn](offices-layers-in-absences.md) was not mended.
