# A list of names was ignored after one reread without it

**Found by** the independent test of the offices. A listed name was sent 38 times.

**Cause.** The snapshot is searched for listed names if the list differs from its mark. That stayed the first reading's.

**Fix.** The mark is that of the latest reading.

**Test.** `test_a_list_of_names_counts_again_after_a_reread_that_lacked_it`.
