# Answers under each pattern of absence

`python -m benchmarks.studies.absences DIR CORPUS PATTERN seed=N`, on real nodes with pythia-14m. The targets are 95% of the worst office's answers in stock `transformers`, and rounds that cost prose under a tenth of its gain.
Each cell has seeds 1, 2 and 3. The seed changes the job, and not the text. Every model was handed over.

A run had one core, or two to four for shifts, and some shared theirs, so seconds say little. The code grew meanwhile, from 33da95b0 to ffb45091. Seed 3 is of the last, but for `drowned` and `groups`.

| pattern | the worst office, % | before the last rounds | the most rounds of an office | what they cost prose, % |
|---|---|---|---|---|
| All present: `late:present` | 100, 100, 100 | | none | |
| `late` | 100, 100, 100 | | none | |
| `early` | 100, 100, 100 | | none | |
| `resumed` | 100, 100, 100 | | none | |
| Two shifts: `groups` | 100, 97, 100 | 100, 100, 100 | 1, 3, 2 | It has none |
| Round the clock: `zones` | 100, 100, 100 | 100, 100, 100 | 2, 3, 2 | It has none |
| Four small offices at a deep cut: `deep` | 100, 99, 100 | 86, 64, 78 | 2, 2, 4 | 2, 2, 3 |
| A hundred chats among 3M tokens: `drowned` | 99, 97, 100 | 32, 28, 44 | 1, 1, 1 | 1, 0, 1 |
| Sync mode: `few train.mode=sync` | 100, 100, 100 | 60, 42, 56 | 1, 1, 1 | 1, 2, 1 |
| `restart-in-round` | 100, 100, 100 | 44, 47, 56 | 1, 1, 2 | 2, 2, 2 |

Outside that list, with one seed: `large` had 100% and cost prose 12%, and [`sentences`](long-answers.md) had 100% and cost all of the gain. Both have only a few notes.

## Shifts

The three runs of `groups` took 248, 365 and 304 s, where the main pass takes about 140. **No change was aimed at them before those runs,** so the earlier 92%, and the run that did not end, are not explained. Those had busier cores, on which less of a lesson fits a shift.

`zones` showed one cause of long runs. Its labels are noisy, so no round can help. But a pupil's loss falls as the model leans to its label, at the cost of the offices that are away: from 0.75 to 0.26 for one, while another's count fell to none.
That counted as a gain, and earned a lesson twice as long. Where most answers are right and the lesson is long, only more right answers are now a gain.

| one run each | trips in rounds | the most rounds | the worst office | seconds |
|---|---|---|---|---|
| `zones`, seed 1, before | 2,438 | 5 | 100% | 352 |
| The same, after | 867 | 2 | 100% | 473, on cores that it shared |
| `zones`, seed 2, after | 856 | 3 | 100% | 246 |
| `groups`, seed 2, before | 1,001 | 3 | 97% | 365 |
| The same, after | 755 | 1 | 100% | 208 |

**What still binds.** Each noisy office has one round in vain, since nothing else tells noise from what is not yet learnt. After the last round, the other shift must come and check. And an office that is called in its shift's last seconds spends a round on a few trips.
Not tried: a lesson that is cut to the shift, and heeding no count that is made in the middle of another's round.
