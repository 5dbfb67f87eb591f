# Rounds were judged on part of what was wrong

**Found by** the independent test of answers. An office had 18 wrong chats, and its rounds were judged on 3.

**Cause.** Wrong answers beyond the sample counted only while the sample had none. So 18 wrong could look better than 5, and the worse checkpoint could be handed over.

**Fix.** An office always reports them, and the comparison of two checkpoints adds them. A round's rate and "mostly wrong" still go by the sample, since old doubts could inflate those.

**Test.** `test_wrong_answers_beyond_the_sample_count_whatever_the_sample_has`. It was not run on real nodes.

**Cost.** One more number in each stored check, which is 0 in older ones.
