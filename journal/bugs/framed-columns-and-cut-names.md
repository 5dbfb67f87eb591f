# Framed columns, cut names, legends and objections

**Found by** the independent tests of the offices' readers, and their retests.

| showed as | cause | fix |
|---|---|---|
| A Word page of three ruled columns inside a border became one line, with tabs in its sentences. 0.3.0 read it rightly. | Three ruled cells were always a table's row. | A box with no other row above or below it is prose, if it has paragraphs or a sentence runs from one side into the next. |
| "Vanden berghe" and "orla.ve nn@ex ample. com" | Pieces were joined only into a word of the dictionary. | They are also joined into an e-mail address, and into a name whose pieces are no words. |
| A colour legend was read as ticks. | Any dark box counted as ticked. | A form has one ink, so fills of several are swatches. |
| A birth stayed real after "MR. VENN: Objection." | The question had to stand just before its answer. | Objections, rulings and "You can answer" are passed over. |

**What failed.** Taking every lone box of prose for a frame cost the tabs of a table's row that stood alone on its page. So did any sentence that seemed to run on, as the retest found. The first side must now be taller than a cell.

**Open,** each with an expected failure, since the page would look the same if the other reading were right:
- A bare number, a name in capitals or one made of words ("Wither spoon") stays in pieces. Joining those would merge two entries of a browser's table, whose widest entry always fills its cell.
- A legend of white and one colour is read as ticks, and boxes that are all ticked as none.
- A table of one row and three cells loses the ends of paragraphs whose last lines are full, as in 0.3.0. Its words keep their order.
- A figure under a lone "Case" is replaced. Sparing it was the earlier rule, and [left a form's numbers real](form-fixes-that-reached-too-far.md).

**Tests.** `test_three_ruled_columns_inside_a_pages_border_are_prose`, and new cases in `test_printed_forms.py` and `test_planted.py`.

**Cost.** Of 45 PDFs of the earlier tests, only the legend is read otherwise. Not timed.
