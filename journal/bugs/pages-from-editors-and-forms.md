# Pages from online editors and forms were misread

**Found by** the independent test of the offices' readers.

| showed as | cause | fix |
|---|---|---|
| After a struck cell, each sum stood under the heading to its left. | A concealed cell was passed over with its tab. | A cell that is laid out keeps its column. |
| A saved form lost its numbers, dates and phones. | Only inputs of type `text` were read. | Every type that shows a typed value is read. |
| Google Docs' clauses 1.1 and 1.2 had no number. | Counters were taken to count nested lists, and these lists are flat. | `counters.py` follows the sheet's resets and increments, in place of that guess. Headings get their numbers too. |
| "Invoice 12" above "450 dollars due" became "Invoice 12450 dollars due". | Only a tag made a block. | `display`, `float` and a flex or grid parent do too. Boxes side by side get a tab. |
| A reversed list counted up. | The attribute was not read. | It counts down. |

**Test.** `tests/records/test_pages_of_forms.py`. **Cost.** Not timed.
