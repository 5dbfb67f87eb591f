# A cell of a table was held out, and never taught

**Found by** the independent test of the model: a grid of yes and no, by kind of work and court.

**Cause.** A short answer was taken as taught by others if they had it with each word of its question. Every row and column of a grid has both answers.

| way out | verdict |
|---|---|
| Teach the held-out chats that are wrong, in a last round | The export's held-out count would be all right for any labels, and `evaluate` and the next job would score taught text. To keep each such chat's last score would take a record that a lost disk loses. Not built. |
| Hold out no short question | An office of short labels would have no score. |
| Pairs of words in place of words | A table with three sides has those too. |
| **Know a cell by its neighbours** | Chosen. |

**Fix.** A question is a cell if it can be cut in two so that each part, with another rest, has another answer (`records/grids.py`). Earlier messages count as its first word. A label that follows from one word, or from a case in its own words, has no such cut, and still gives its share.
The independent test of this fix gave each cell one of four wordings, and some then had no such neighbours. So a chat is a cell too if those have its answer and most of its words. To ask for all of its words missed whole rows, in two seeds of three.
A cell whose whole row or column has one answer can still be held out, since those teach it. So can one of a table in which hardly two questions are worded alike. The rule shares the digest's second mark with vouching, as no release has only one of them.

**What stays.** One of many long facts has the shape of a letter, and an office of letters must hold some out, or nothing would show overfitting. Vouching for its file keeps it in, and gives it rounds.

**Tests.** `test_no_cell_is_held_out_of_a_grid_that_is_given_once`, `test_every_cell_is_taught_though_each_has_one_of_several_wordings` and `test_every_cell_of_a_table_is_taught_whatever_its_names_and_sides`. Four tests had used a grid to stand for labels, and now have labels that follow from one word.

**Cost.** An office of nothing but tables has no held-out score. Labels that depend on two parts of a question from a small vocabulary are taken for a table too.
