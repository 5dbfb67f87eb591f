# Births stay real in a web page's grid of `div`s

**Found by** an independent test of the readers. A date under "Date of birth" stayed, in a grid of three columns.

**Cause.** Each `div` is read as a line, so no date stands under its heading. A grid of `span`s is read in rows.

**What failed.** Reading a grid's `div` as a `span`, if it has no children, gave that grid its rows. But an empty box gets no cell. Under "Item, Asked, Paid", the row "Roof, (empty), $40" then had its sum under "Asked". That trades a leak for a wrong answer, so it was dropped.

**Open.** A fix must keep the places of empty boxes too. The expected failure is `test_a_birth_is_found_in_a_grid`, in `tests/records/test_pages_of_forms.py`.
A grid of `span`s [no longer has that shift](empty-box-shifted-a-grid.md).
