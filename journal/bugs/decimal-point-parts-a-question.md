# A decimal point turned a label into a name

**Found by** the independent test of a year's use, in 6 of 42 chats. "Best wishes" also became a name.

**Cause.** The point ended a sentence, so those chats seemed to ask another question, too seldom for a closed set.

**Fix.** A point before a letter or digit ends none. A letter's closing at the end of a line is a term.

**Tests.** `test_a_decimal_point_does_not_make_another_question` and `test_a_letters_closing_is_no_name`.

**Cost.** None is known.
