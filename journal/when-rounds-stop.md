# When rounds stop

## The problem

[Rounds went on until they did harm.](bugs/rounds-went-on-until-they-did-harm.md) The rules that ended them had grown one for each case: a gain of half the root of the wrong answers, two speeds of falling loss, a patience that depended on the lesson's length, and two rules of slipping. Each looked at one office.

## The rule

The job remembers one checkpoint, the *lowest*. An office wants a round while a vouched answer is wrong, unless it has taught a whole lesson since the lowest and the newest weights do not beat that. The main pass clears it. `protocol/round_gains.py` has the comparison.

These choices were made by working through cases, and have tests of the rule. They were not compared in training.

| question | chosen | set aside, and why |
|---|---|---|
| What is summed? | The loss of each office that has a wrong answer on either checkpoint, [less a twentieth where it fell](bugs/a-contradiction-used-all-rounds.md). | That of all offices. The drift of 397 that stay right could outweigh three that were mended, and growing surer of right answers would count as a gain. Each office's relative change: one answer lost would cancel thirty won. |
| Is the loss enough? | Fewer wrong answers are a gain too. | The loss is of a sample, and an answer beyond it can be mended with no trace there. The count alone stays at chance for the first passes. |
| What stops one office's claim from ending all rounds? | A fall at more offices than have a rise is a gain. | A cap on each office's loss. One that hides no honest fall is still more than fifty offices gain in a late round. |
| Whom does a round in vain stop? | Those that have had a lesson since the lowest. | Everyone. An office that such a round had undone would never get one, and [like questions come right only when taught together](lessons.md). |
| What of a pupil that never checked the lowest? | The present weights become the lowest. | Comparing its older check. A shift would then be held to weights on which it had already been undone. |
| When is the lowest handed over? | If the last has no gain, and any office has more wrong answers. It is scored then, and takes over the last's doubts. | Whenever its loss is lower: the last has been checked by more offices, and for recital. Scoring after every round: a swing in the middle of the rounds could end the job as diverged. |

## On real nodes

One run, on SmolLM2-135M-Instruct, from a script that was not kept. Six offices each had three facts in 20 wordings, two letters and two notes. Two of them contradicted each other on a fourth fact. Exports were asked the three facts in three new wordings, in stock `transformers`.

| checkpoint | trips | right, of 54 | the worst office, of 9 |
|---|---|---|---|
| After the main pass | 417 | 47 | 6 |
| After three rounds | 443 more | 54 | 9 |

Three offices had no round, and no letter asked for one. **The contradiction was slow to end.** Its two offices alone had the second and third rounds, since their sampled counts kept improving, and one of them a fourth. The job was stopped there, after 30 minutes on two cores, so its own ending was not seen. No plain training was run beside it.

## What it costs

- One more checkpoint is kept, from a round until the main pass goes on. The history has one more field, `lowest`.
- Noisy labels that are vouched for keep lowering their loss as they are learnt by heart. One long lesson in vain used to end those. They may now go on to `train.rounds`. Two offices with 300 labels each, a fifth of them wrong, had two rounds in one run and all seven in another, in 102 s and 239 s. The old rules gave two. The exports were as good: 99 to 100 of 100 new questions.
- [A run of long numbers](bugs/one-flat-round-ended-the-rounds.md) may rest on its way down, so an office that has gained and still has most wrong gets a second round in vain.
- An office that falsely claims to be undone can end the rounds of one other, as a real contradiction would. Both are named.
- If the lowest is handed over and was not the newest when it was scored, the ending has its held-out loss, and no score of a test folder.

## Shifts that are shorter than a round

Each change of shift makes the present weights the lowest, so no lesson is ever seen whole, and none is in vain. Two cures were worked through and not built, since each would leave answers wrong to save time.

| cure | why not |
|---|---|
| An office stays stuck across such a change | It would have been judged on the end of its lesson alone, where the rate is lowest. |
| Each office compares the ends of its own lessons | In a round of hundreds, some offices' own loss rises by chance while the job gains. |
