# The main job by the deployment route

`python -m benchmarks.studies.deployed_job DIR CORPUS hours`: SmolLM2-135M-Instruct at its defaults, with pseudonyms, etcd, shaped links, two servers and 16 unequal offices.
Twelve of them are open for different halves of a day of eight minutes. Each has notes, and 72 to 240 chats that teach two answers. Stock `transformers` is asked 24 new questions for each.
All nodes shared eight cores of a busy machine, so the minutes say little of speed. One run each.

| commit | ending | answers | rollbacks | minutes |
|---|---|---|---|---|
| 4c578de8 | None. It was stopped in its 27th generation: see [the cause](bugs/anchors-taken-for-silence.md). | Not asked | 8 in the first 24 minutes | 45 |
| 1cd1b9ce | Complete, with a clean audit, and handed over with no `approve` or `dismiss` | 100% for each of the 16 | 0 | 36 |
| 62af5c06 | The same | **78% in all.** Five offices gave 100%, four 50%, and the rest 62 to 96%. | 0 | 43 |

## Open

The last run has the rules that [give small offices more steps](bugs/small-offices-had-too-few-steps.md), which were tuned on pythia-14m. The answers that it lacks were never learnt: two offices' own scores show no later fall.
The cause is not traced, and no fix has been tried. Two things differ most from the run before:

- The same text filled 1,490 micro-batches, where it filled 981, and padding shortens a step.
- Small crews get a smaller batch. Of 382 steps, 105 had one trip, against 6 of 216.
