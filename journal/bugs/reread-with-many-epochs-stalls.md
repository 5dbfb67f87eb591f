# A reread in a job of 100,000 epochs stalled the server

**Found by** an independent test, as a lead. On the real programs, `status` stopped answering once two offices had added text.

**Cause.** Added text has a range of numbers in each epoch, and the leader listed them all several times a second for each office, only to count them.

**Fix.** `Account.due_but` counts without listing. In the same case the server now reports every second, and saves.

**Test.** `test_a_leader_does_not_list_every_epoch_of_added_text_each_second`, and `test_counting_an_accounts_work_agrees_with_listing_it`.

**Cost.** None. An office in such a job is still slow: it took about a minute to start after deleting a note, and two together saved about 6 micro-batches a second.
