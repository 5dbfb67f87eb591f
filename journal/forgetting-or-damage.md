# A rise over the starting model: forgetting or damage?

**Problem.** Release 0.2.0 ended a sound job as diverged if its starting model had learnt the held-out text. The cure in `held-out-families.md` let an office with no record vote only past the base model's loss.
That handed over damaged models: 3.80 to 4.49 on the built-in model, whose base has 6.59. It also left three holes. A ruin went back to a lesser ruin, as "the best". Forgetting between two later checkpoints still ended a job. And an office with a record took moved text for new.

**No score tells the two apart.** Both give a start, a later loss above it, and a base above that. These were considered, and none was built:

| evidence | why not |
|---|---|
| The loss on training text | It rises under too high a rate, but falls under too many epochs, just as in a sound job. It can convict, and never acquit. |
| An office's gain over the base, against the one that the earlier job measured | No export records that gain, and offices differ by more than the 0.15 in question. |
| Asking the other offices what they taught | Either could then test a guess at the other's text. |

**So the doubt gets its own ending.** All offices score the base model if the job starts from an export. A rise short of it, with no clear gain before, ends no job early. That costs a truly damaged job the rest of its time, and `status` shows the doubt meanwhile.
At the end, offices with a record call it diverged, as in 0.2.0. Otherwise the model is kept but held, by the approval that `clients.fetch` already had. The bar is 0.2.0's for a divergence, 0.15 nats.

Built-in model, two offices, a start at 3.85, one run each:

| rate | with no record | with a record |
|---|---|---|
| 0.01 | 3.80, handed over | 3.83, handed over |
| 0.3 | 3.96, handed over with a notice of the rise | Diverged |
| 1 | 4.27, in doubt | Diverged |
| 3 | 4.31, in doubt | Diverged |

**A wrong guess.** The first version gave the 0.15 to whichever checkpoint was handed over. On pythia-14m, with two offices' opinions swapped after 12 epochs, a second job overfitted, went back to its first checkpoint, and exported that: 2.887, from a start of 2.761.
A job that goes back could as well go back to its start, so an earlier checkpoint now has no allowance.

**Not chosen.** Calling the doubtful job diverged makes `resume` start again and gives offices no way to fetch a sound model. A bar of 0.03 would hold back sound jobs that 0.2.0 handed over, such as the 3.652 to 3.735 of `bugs/next-job-scored-on-taught-text.md`.

## A doubt outlives its scores

The doubt was first derived from the table alone. A reread, or another `held_out_batches`, drops scores. So after `resume --set train.held_out_batches=0`, an office fetched the very checkpoint that had been refused, with no approval.
Each ending now notes its doubters in `doubted_by`, and each counts until it has compared again. Keeping only the commit's flag was not chosen: the notice and `run` go by the scores, and a few offices could have cleared it for all.

## An office that first joins in a later job

It has no record, and its held-out text stays in doubt in the jobs after that. The export's card does not name it, so it could be taken to have taught nothing. But an office that comes back under another name, with a new state folder, is not named either, and the model has learnt its text. The guide allows just that after a removal or a lost box. Nothing that the office or the servers have tells the two apart, and to ask the others what they taught would let it test guesses.
A wrong guess would end a sound job as diverged, where today a damaged one is only held. So the rule stays, with its expected failure. The office's notice now says that it has no record of a job that taught the starting model, which is true in both cases.
