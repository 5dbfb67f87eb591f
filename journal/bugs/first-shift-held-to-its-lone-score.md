# A sound model of two shifts was withheld

**Found by** the study of absences: `groups`, seed 1. All six offices gave 100% of their answers.

**Cause.** An office counts as forgotten if its loss ends well above its lowest. The first shift's lowest was 0.11, from before any other text had been learnt. Its text partly contradicts the others', so after its second turn it scored 0.62, as they did.

**What failed.** Counting an office's lowest only from when it had last made half as many steps again. Seed 2 was then handed over with 88% of one office's answers, at a loss of 1.23. The sound model had ended at 0.98. A second run of seed 1 was withheld all the same.
So the rule hid real forgetting, and no limit on loss parts the two. It was undone.

The shift's loss had been 4.0 after the others' first turn, in spite of its anchors. The cure is more likely there.

**Not shown again.** Two earlier runs waited about four minutes for last scores. These two waited 26 and 23 s, until the other shift opened.

**Mended later** by [counting right answers](../verdict-by-office.md), which do part the two. It stays open for an office that has none to count.

**Tests.** `test_a_shift_is_not_held_to_a_score_from_before_the_others_had_taught`, `test_a_shift_whose_answers_are_right_is_not_held_to_its_lone_loss`.
