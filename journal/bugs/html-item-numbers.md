# A web page's list ignored an item's own number

**Found by** the independent test of the offices. `<li value=7>` was learnt as "3.", and the items after it were wrong too.

**Cause.** Items were counted from the list's `start`, and `value` was never read.

**Fix.** An item's `value` is its number, and the list goes on from it.

**Test.** `test_an_html_list_goes_on_from_an_items_own_number`.
