# A rewritten note was withdrawn, and a moved form was not

**Found by** the independent test of [the fix before](moves-were-guessed.md). A short note that was rewritten went once any hidden or excluded file was saved. A filled form that was edited, renamed and moved stayed, if its blank took its place. So did a moved folder whose files a hidden one had links to.

**Cause.** A changed file counted as moved if it had lost half of its lines, which tells nothing of a move. A closed file's mark had its name but not its place, so a link vouched for it anywhere.

**Fix.** The half is gone. A reading keeps each kept file's inode and time of birth, and each closed file's place. A changed file is in doubt only if it is another file now, and a closed one of its format has come or one of its name has changed. An inode's number alone would not do: ext4 gives it to the next file. A closed file's coming raises doubts until one withdrawal has answered it.

**Tests.** `test_a_note_that_is_written_over_stays_whatever_closed_file_is_saved` and the three after it, and `test_a_file_is_not_withdrawn_as_it_is_being_saved` as release 0.3.0 had it.

**Cost.** An editor's save by replacing, together with a new closed file of that format, cannot be told from a move without opening that file. The lines that the save removed are then withdrawn, and the rest stay.
