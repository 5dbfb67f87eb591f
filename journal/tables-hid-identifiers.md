# A table's layout hid identifiers

**Problem.** The patterns were written for spaces. "PIN", two tabs and "9921" stayed real, and so did a birth in a column with no heading.
The PDF reader worked round that by importing the patterns and flattening such tables, which lost their empty cells. Word's and HTML's tables had no such guard.

| option | result |
|---|---|
| Let each pattern take tabs | Not built. Earlier fixes did so for three labels, and each of some twenty patterns would need it. |
| Match all patterns again on the rows joined by spaces | Every ledger would suffer: "450, 900, 1350" in three cells has a phone's shape. |
| **The same, but two bare figures that each have a heading stay apart** | Chosen. A phone in three headed columns stays real, as it did before. |

The whole ranking of patterns runs on the joined rows, so that sums and laws are protected there too. It only adds to what the rows with tabs give.

For births the rule was turned round. It had taken the dates under a birth's heading. Now it spares only those under another heading, and reads a line with no tabs as it reads a table with none.

**Numbers.** Each of the two property tests in `test_tables.py` fails on 200 of 200 seeds with 0.2.0, and on none now. TAB, WNUT and the notes did not change.

**Columns.** Joining rows left the commonest layout alone: 4471 under "Account no", 1970 under "Year of birth" and a sort code under its heading all stayed real. So each short cell is also read after its heading.
Doing that to whole dates took a deadline from a form whose first row ended "Birth certificate", so they keep the rule for births.
That rule now reads commas as borders too, since a CSV pasted into a chat kept all its births. A cell that is only a label marks its whole row. One that merely ends in a label does not, or "Review file" would take a row of hours.

**Sums.** Joining rows also replaced 2500 beside "Loan" under "Amount", and a rent for each of months 1, 2 and 3. A figure now stays apart if its column or row ends with one of the patterns' words for money.
The first row of a table is exempt, since it may be a line of prose with tabs. In 3,000 random tables no digit that 0.2.0 hid is now shown. The hard passages with a needless replacement fell from 15 to 14.

"Claim", "Invoice" and "Loan" head both numbers and sums, so the column decides: a written sum in it, or figures that all end in 0, with two zeros or more in all. The rest are replaced and named, since a lost sum costs less than a reference that stays.
Of the 3,000 tables, 5 now show a figure that was hidden before this rule, and none one that 0.2.0 hid. It added 12% to the time for 5,000 rows, in one run.

**Cost.** The patterns take 2.4 s for a table of 5,000 rows, against 1.6 s with rows alone and 0.7 s in 0.2.0, in one run each.

**A wrong guess.** The test first demanded that every date under another heading stays. The first date after a heading "Born" does not, since wrapped prose looks the same. It is counted among the hard passages.
