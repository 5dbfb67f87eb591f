# A large folder was read again unasked

**Found by** the independent test of the offices. The end of `--hours`, an exclusion or a resume had notes taught that were filed later, while the log denied it.

**Cause.** A reading that was broken off went on as a reread. So it also held out a second share, and took `--keep-names` from the new command line.

**Fix.** The rest takes only what is owed, on the first reading's terms. A new line is not even read as context.

**Tests.** `test_the_rest_of_a_reading_takes_nothing_that_was_filed_later`.

**Cost.** A line that is edited while its preparation is broken off is taught in neither form until a reread. The report names its file.
