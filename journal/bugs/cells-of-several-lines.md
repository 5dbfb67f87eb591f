# Ordinary tables were misread, and births stayed real

**Found by** the third independent test of the offices' readers. 0.3.0 had none of the first four.

| showed as | cause | fix |
|---|---|---|
| Three sums in one cell were replaced as a phone, and three children as one person. | A cell's paragraphs were joined by spaces. | A semicolon parts two figures or full names. Each figure is read after its column's heading. |
| A birth stayed in an interview that was typed in a table. | After that join, "A." opened no line. | It may follow a full stop. |
| A merged "Total due" moved the rows above it one column on. | It got a column of its own. | A ruled cell stands under the heading at its left rule. |
| A form's date of accident was replaced. | A column of births went on below other labels. | A date just under another event's label stays. |
| A cell's second birth stayed. | Only its first date was taken. | All are. |
| A birth stayed after "And your date of birth?", a title's full stop, or a time in the margin. | The question needed one of nine verbs, and no stop or digit. | A short or polite question counts, and those marks are passed over. |
| "3 rd March 1969" stayed. | PDFium takes a raised ending for a new line. | A small letter close behind another stays in its word. |
| A bullet in a PDF's cell lost its whole line. | A symbol was a bullet only at a line's start. | Word's own bullet is known by its code. |
| Its leads: "And your wife's?", "Apt.5J", "Apt. PH2", "Apt. C", a birth in three columns or above its label, and dates that wrap in their cells. | No rule had them. | Each has one. "Apartment" before a date no longer makes a flat's number. |

**What failed,** as the retest of these fixes found:
- Any label with "date" ended a column of births, so a heading in two rows left them all real.
- Any symbol that opened a cell was a bullet, so "☐ Granted ☑ Denied" lost its answer.
- Any three words could open a question of birth, such as "Was it a birthday party?".
- Every speaker but the witness was passed over like an objection, so a defendant's later dates were replaced.

**Fixed later.** Births stayed real where a PDF's heading has "Birth" on one line and "Date" on another, and no cell joins them. Taking the next "Date" below "Birth" for that heading was tried, and replaced the date of a signature under "Birth Mother". Now "Birth" must be alone above a cell "Date", or two lines of headings with a "Name" must line up word for word. Births under other split headings still stay.

**Not chosen.** A semicolon after every paragraph, which would part a label from its value and break headings such as "Date of / birth".

**Tests.** New cases in `test_planted.py`, and in `test_printed_forms.py` the three from `test_figures_and_names_in_one_cell_stay_apart` on.

**Cost.** Another date in a birth's cell is replaced too. Not timed.
