# Printed tables and forms kept identifiers, and were misread

**Found by** the independent test of the offices' readers. The last two rows were its leads. The cut sum and the two columns came up in the fixes' own tests.

| showed as | cause | fix |
|---|---|---|
| A PDF's column "Account no." stayed real. | A ruled table got tabs only if a cell was empty, and never with two columns. | Its rules always give its cells. With two columns they must hang from a rule, unlike a pleading's margins. |
| An SSN that wrapped stayed in part, and a sum became "$73,25 0.00". | A cell's lines were joined with spaces, or taken for entries. | They are joined as a paragraph's are. A word that fills its cell goes on if that completes it. |
| A birth below its label in a boxed form stayed. | Two lines in each cell were taken for two rows. | A label with a number or a colon joins its value. Any other heads its column. |
| A pleading's line numbers stood in mid-sentence. | The caption's table has no numbers, so they seemed not to count the lines. | A table's lines are left out of the count. |
| "Convicted? Yes No" | A browser prints ticks as shapes. | `pdf_ticks.py` reads them. |
| Excel's 1 1/2 was 1.5, and a phone lost its groups. | Such formats and conditions gave the bare value. | They are worked out. |
| A scan lost the labels before dot leaders, and "$2,995.00" was learnt as "2,999.00". | Tesseract reads dots as letters, and then misreads their line. The check made the same mistakes as the first recognition. | The dots are wiped before the check. |

**What failed.** Any ink in a box first counted as a tick, and an icon with an "i" became one. The mark must now be a shape about as wide as it is tall.

**Open.** A label or a sum that the first recognition got wrong is left out, and the rest of its line stays: 3 of 6 labels on one page. The report names the page. A page whose only drawn boxes are ticked gives no ticks.
A bare number that is [too wide for its cell](framed-columns-and-cut-names.md) stays in pieces, since two of them would be drawn the same. Each piece is judged by itself.

**An attempt at the sum without its label** left out each figure to the right of a word that the check refused. It was tried on three made scans, each with one misread word. The bare "$95.00" went, as it should.
But two sums that were right and still made sense went too: "The rent is $950.00 a month." became "The rent is a month.", and "insurance $95.00" became "insurance". So it was dropped. Taking the check's own reading of the label was not tried.

**Tests.** `tests/records/test_printed_forms.py`, and `test_a_cell_is_read_through_its_format`. **Cost.** Not timed.
