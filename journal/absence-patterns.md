# What each pattern of absence costs

`python -m benchmarks.studies.absences`: real nodes on pythia-14m, two servers and two cores, asked in stock `transformers`. Each small office has about 3% of the text.
Answers are in %, prose is its gain in nats, and the figures in a cell are seeds 1, 2 and 3. `rival` is never away.

Unless a row says so, only the last `restart` row has the [fix of the last trips](bugs/last-trips-stepped-as-a-laggards.md), and none has the [guard for finished offices](bugs/unopposed-layers-forgot-a-pilot.md).
`fees` is only half learnt with all present, and one of its six answers is 17 points, so its column is noisy.

| pattern | fees | rival | prose |
|---|---|---|---|
| All present | 58, 50, 67 | 97, 100, 99 | 0.221, 0.213, 0.220 |
| `late` | 100, 100, 78 | 100, 99, 89 | 0.217, 0.212, 0.220 |
| `early` | **17**, 57, **36** | 100, 94, 100 | 0.220, 0.212, 0.221 |
| `half` | **50**, 53, **50** | 92, **82**, **61** | 0.222, 0.215, 0.221 |
| `resumed` | 100, 100 | 100, 94 | 0.218, 0.208 |
| `resumed`, seed 3, with the first fix; and with both | 78; 71 | **79; 67** | 0.220; 0.218 |
| `hundredth`, with both, which has no control | 54 | 69 | 0.292 |
| `restart`, before the first fix | 96, 100 | 100, 94 | **0.130, 0.173** |
| `restart` | 100, 100, 82 | **83, 83, 83** | 0.219, 0.213, 0.220 |
| `late`, sync | 79 | 96 | 0.219 |
| All present, a cut of 4 | 71 | 65 | 0.215 |
| `late`, a cut of 4 | **32** | **44** | 0.214 |
| The same with Adam, which has no control; and with the 64th | 12; 32 | 21; 10 | 0.140; 0.145 |
| All present, plain SGD | 0 | 0 | 0.087 |
| `late`, plain SGD | 0 | 0 | **0.079** |

| four small offices | the three laggards | rival | prose |
|---|---|---|---|
| All present | 68, 46, 100 | 100 | 0.219 |
| `together` | **47, 17, 40** | **50** | 0.214 |
| `apart`, seed 1 | **49**, 64, 100 | **68** | 0.208 |
| Seed 2 | **29**, 93, 100 | **75** | 0.204 |
| Seed 1, with the 64th | 39, 94, 100 | 60 | 0.207 |
| Seed 1, 96 anchors an office | 44, 71, 100 | 65 | 0.211 |
| Seed 1, three times the anchors a step | 65, 93, 100 | 93 | 0.210 |
| Seed 2, up to nine a step | 31, 93, 100 | 72 | 0.205 |
| Seed 1, chats over 128 micro-batches | 86, 19, 86 | 99 | 0.216 |

The last four are attempts, and none was kept. The last one also gave 65 and 72 for `late` at a cut of 4, and deserves more seeds.

In `zones` and `groups`, all six offices gave 100% in each of three seeds. Seed 1 of `groups` was withheld all the same, and the other two waited about four minutes for last scores.

Bold figures miss the aim: 90% of the answers with all present, and 95% of the gain.
