# The main job's time to the release's quality

**This is a projection.** No job of this size has run for more than 22 minutes, and none with real weights. It joins [the paces of two slices](where-the-time-goes.md#the-fourth-table), on the same 16 Zen 4 servers, with what small models learnt.

## What goes in

| | | measured or assumed |
|---|---|---|
| A billion tokens | 2.01M trips of 497 tokens | Measured in the slices |
| The release's pace | 6.43 trips a second, with all present | Measured once. Its largest office kept only 5.7, which is not held against it |
| This version's | 8.10. Its largest office kept 8.1 | Measured once |
| Checkpoints | In both paces | Measured. The slices have more of them than a long job |
| Tokens for the release's final gain | 0.14 of them | [The worse of two stand-ins](rank.md#the-lag), pythia-14m and 70m. **Assumed** to hold for 1.3B weights |
| Scoring | A thirtieth of the time, for both | The most that its rule allows. Neither stretch had one |
| Preparation | 9 minutes, for both | [The largest office's first part](training-on-parts.md#what-it-gains-and-costs), partly by arithmetic. **Assumed:** preparing the rest does not slow its trips. The slices keep names |
| The start, the last scoring and the export | 300 s, and 219 for the release | Measured. The export is the third table's, and is not charged to the release |
| Who needs a round | Half of the offices, once, with 18 trips each | Measured in [the deployed job](what-the-release-learns.md): 8 of 16 offices and 143 trips, on a model of 135M weights. Its other run had 4. **Assumed** to hold for 400 |
| Such a round | 23 minutes | By arithmetic, below. Only rounds of a few offices have run at this size |

## The arithmetic

200 offices send 3,600 trips, which is about 32 steps of the job's batch, with no lag. A step's 128 trips and 48 anchors are worth 190 trips, and take 40 s at lockstep's measured 4.8 a second.
That is 21 minutes. The regrouping and the check add two, as a `stop` did. A round of a few offices is mostly anchors and exchanges, and measured 13 s a step on Zen 5, or 9 minutes for 32 steps with its check.

| hours | the release | this version |
|---|---|---|
| Training | 2.01M / 6.43 = 86.9 | 0.14 x 2.01M / 8.10 = 9.66 |
| With scoring | 89.9 | 9.99 |
| With preparation, the start and the end | 90.1 | 10.23 |
| With the round | It has none | **10.6, which is 8.5 times sooner** |

**So the projection meets the target of 8, by less than any of its parts is known.**

| if instead | times sooner |
|---|---|
| No office needs a round | 8.8 |
| Half of them need three | 7.9 |
| Rounds add 6% to the trips, as they did in the deployed job, whose text has far more chats | 7.6 |
| The model needs 0.15 of the tokens; 0.20 | 8.0; 6.1 |
| The paces are the third table's, 10.8 and 9.5 on Zen 5, which was before this version's last changes | 7.7 |

Absences are left out. They favour this version, which kept 97% of its pace as a quarter left, where the release kept 48 and 77%. What a round costs the prose is left out too.

## What stands in the way

The pace gives only 1.26 of the 8.5, and is within 1.6 times the servers' limit. The rest is the rank's 7.1, which no large model has confirmed. One night's run on real weights would settle it.
