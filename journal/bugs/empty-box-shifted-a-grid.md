# An empty box moved the rest of a grid's row

**Found by** an attempt at [births in a grid](births-in-a-grid-of-divs.md). Under "Item, Asked, Paid", the row "Roof, (empty), $40" had its sum under "Asked".

**Cause.** Only a box with text got a tab.

**Fix.** Each box knows its column, and gets as many tabs as that takes. So does a form's field.

**Tests.** `test_an_empty_box_keeps_its_column_in_a_grid` and the next.

**Cost.** A row that opens with an icon opens with a tab, as a table's does.
