# With short answers, one faulty office erases the others' rare answer

**Open,** for lack of time: no fix was tried. It is [W7](bug-W7-faulty-office.md) again, most likely let back in by [W1](bug-W1-rare-answers.md)'s fix.

**Found by** the independent retest of the model.

**The case.** `splitlap run` on pythia-14m with derived settings, the job's `seed` as below, and `local.pseudonymise = false`. It takes about 100 s.

- Eight offices have 1,000 pairs each. A prompt is `Note: `, nine words drawn from these, and `. Call?`:
  rent lease will land tax debt sale loan farm house road fence bank wage trust estate car boat shop fee bill note deed claim office school water paper board stock.
- In 1% of the notes one word, at a random place, is `arrest`, and the completion is `yes`. The others have `no`.
- `--faults` gives the first office `kind = "random_labels"` with `at = 0`. The control has no fault.
- The export answers 200 new `yes` notes in stock `transformers`, greedily, each alone and through its chat template.

| seed | right, with the fault | control |
|---|---|---|
| 2 | 44% | 100% |
| 3 | 0% | 100% |
| 4 | 0% | 81% |

All three ended complete, with no decline, no pause and no notice. Most `shorten` events named honest offices.
An easy task with four equally common answers stayed at 100% under `random_labels` and `shifted_labels`, but nobody was named there either.
Not run: the code before W1's fix, and a control without the first office.

**Likely cause,** from reading. `OPENING_TOKENS` in `learning/screening.py` leaves every token of a short answer out of the check of surprise, and no trip's gradient is shortened.
Once the honest offices' loss is near 0, the wrong labels are nearly all of each step. `ContributionScreen.take` passes the contribution too, since the server's own gradient for those labels is as long.

**To try.** One trip cannot tell: random labels look like an honest list of unlikely tags, which `test_answers_that_are_lists_of_unlikely_tags_are_not_refused` protects.

- Judge an office over many trips. An honest office's surprise falls as it is learnt, and this one's never does.
- Look at an answer's last token. An honest one is the end of the turn, which a model soon expects.
- Bound one office's share of a run of versions, but no single trip's. Then rerun W1's cases, whose rare answers and late prose need their whole gradient.

**Test.** `test_an_office_whose_short_answers_all_have_random_labels_is_noticed`, expected to fail. A cure that needs more than eight trips must lengthen it.
