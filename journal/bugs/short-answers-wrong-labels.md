# With short answers, one faulty office erases the others' rare answer

It was [the faulty office](faulty-office.md) again, let back in by the fix for [rare answers](rare-answers.md).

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

**Cause.** `OPENING_TOKENS` in `learning/screening.py` leaves every token of a short answer out of the check of surprise, and no trip's gradient is shortened.
Once the honest offices' loss is near 0, the wrong labels are nearly all of each step.

**Fix.** No measure of surprise tells random labels from an honest list of unlikely tags. But every honest answer ends in a stop token, whatever it says.
A snapshot records those tokens, and `Hello` carries them. On every trip the server compares m(h) - g at each answer's last token with their rows, and declines it if most are another row.
That does not depend on the model's state, on other offices or on how rare the answer is, and nothing is shrunk.

Two kinds of honest text need not end so. Prose that a reread has shortened has no prompt before it, and is not checked. A snapshot of 0.1.0 can have a chat's earlier answers with no stop token, and names none.
That is why the office names the tokens, and not the server. Judging an office over many trips was not tried: a late office with a new kind of answer would look the same for as long as it was refused.

**Tests.** `test_an_office_whose_short_answers_have_wrong_labels_is_noticed`, `test_text_that_need_not_end_in_a_stop_token_is_not_refused`,
and on real nodes `test_of_offices_with_short_answers_only_the_one_with_wrong_labels_is_named`.

**Afterwards.** The office was named in all seven runs below that had the fault, and no other office had a trip declined.

| right on the rare answer | seed 2 | 3 | 4 |
|---|---|---|---|
| Random labels, with this fix alone | 100% | **0%** | 100% |
| Neither the fault nor that office, before the fix | | 100% | 100% |
| Random labels, once [packed chats](packed-chats-copy-answers.md) were kept apart too | 100% | 100% | 100% |
| Shifted labels, likewise | | 100% | |

The case of rare answers still gave 100% at each of three seeds, with none of its 7,602 honest trips a run declined.

We did not find why the run in bold missed. The job has about 70 rare rows and 100 updates, and a control had missed in part before.

**Cost.** A field in `Hello` and in the snapshot. With no refresh, a sweep of the head for the answers' last tokens. A fault that spoils only the inside of a short answer still passes, as false text does.
