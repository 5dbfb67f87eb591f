# A reread ignored a new `--column`

**Found by** the independent test of the offices. `--reread --column Notes` added nothing unless some file had changed too.

**Cause.** Only the files' digests were compared. **Fix.** The snapshot records the columns. A forgotten `--column` leaves the table unreadable, so its text stays.

**Test.** `test_a_reread_follows_the_choice_of_columns`. **Cost.** None.
