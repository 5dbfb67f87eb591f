# Holding the answers of an office that has gone

**Problem.** A branch learnt twelve fees and was switched off. Another, whose questions differ by one word, then had one round. The export gave 4 and 5 of the first one's fees wrong, in two runs.

**Why,** from a log of each anchor's pass in the second run. Rounds stop once answers are right, and the first branch's weakest were then right at odds of 0.25 to 0.46. Anchors held them to those odds, with about half of a trip's weight in a step.
So a lost answer pulled back with a sixth of the force with which the pupil pushed. The main pass lost none. The round lost up to seven within its first six steps, and ended with three to five lost, because it ends when the *pupil* is right.
[Ten earlier rules](cheaper-rounds.md) had changed the anchors' weight, number or temperature, one at a time, and prose's with them.

## Options

`benchmarks.studies.gone_offices`: one process, pythia-14m, twelve fees an office, six anchors a step. Each figure is one seed's count of the absent offices' wrong answers. The latecomer had all of its own right in every run.

| rule | one has gone, of 12 | the latecomer's rounds | four have gone, of 48 |
|---|---|---|---|
| As it was | 2, 4, 0, 0, 0 | 1, 1, 1, 1, 1 | 2, 3, 1 |
| The teacher's first choice as the target | 0, 5, 0, 0, 0 | 1, 1, 1, 1, 1 | |
| All anchors three times as heavy | 1, 0, 0, 0, 0 | 1, 2, 1, 1, 1 | |
| Both | 0, 0, 0, 0, 0 | 1, 2, 1, 1, 1 | 1, 0, 0 |
| First choice, and half a trip for each pass of chats | 0, 0, 0, 0, 0 | 2, 2, 1, 1, 1 | |
| **First choice, and a pupil's weight for each such office** | 0, 0, 0, 0, 0 | 1, 2, 1, 1, 1 | 0, 0, 0 |

With one gone and five pupils, the old rule lost 1 and 0, and the chosen one none. Neither half is enough alone. The chosen rule is the only one that also reaches a small office among large ones, whose share of the text is nothing.

In a wording that was never taught, the four had 28, 34 and 19 wrong when they left. The old rule left 25, 33 and 30, and the chosen one 25, 33 and 23. Over all ten cases a latecomer's rounds cost prose 0.033 nats under the old rule, and 0.036 under the new.

## The rule

- The office marks, in each anchor, the places of its **vouched** answers. Nothing else is sharpened, so no letter or confidence is.
- They are held to the first choice only if the office's last check found them right: all of them in a main pass, and most in a round. Otherwise an office that left before its rounds would have its wrong guesses drilled.
- In a round, such an office weighs one pupil more. All anchors together still weigh at most three times the trips, and their number is the same.
- Vouched answers are the last chats to give way when room is short.

A server still has no label. It has the model's own prediction, as before, and now knows which answers are vouched for.

**Set aside, and not run.** To undo a round that has changed an anchor's first token: the pupil would then stay wrong instead. To weigh each token by its teacher's doubt, which needs no check: a teacher at chance would get twenty times the weight.

**On real nodes,** the same two branches then had all 24 fees right in the export, in two runs of two. With two servers, two branches that had gone and four that came later, all 72 were right, in one run.

**Cost.** A pass over such an anchor sweeps the whole head twice for those places, where it could draw rows. That was not timed. A latecomer may need one more round, since it no longer wins by taking the other's answers.

**Left.** Nothing proves that the answers stayed, so the ending still names the office as unchecked. An answer that is beyond an office's share of the room has no anchor. An anchor's coarse code can give another first choice than the model itself, where two are nearly tied.
