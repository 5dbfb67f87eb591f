# A client that started without its share never trained again

**Found by** the independent test of the offices. `client --stay --reread` started before the share was mounted. Each retry said "has no usable text", though the share was there.

**Cause.** The reading that a client makes as it starts kept its error, and raised it at each use.

**Fix.** A reading that failed is not used, so the folder is read again.

**Test.** `test_a_reading_that_failed_at_the_start_is_made_again`.
