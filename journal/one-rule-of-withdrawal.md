# One rule for withdrawing text

**The problem.** Text that is deleted is taught until a reread, but text that is moved into an excluded folder is not. So `records/excluded_later.py` and `records/saves.py` had to tell a move from an editor's save, by inodes, times of birth and a second's grace. Some moves look just like saves, and were still taught.

**The proposal.** Text that no kept file holds is not sent. Nothing then needs telling apart.

**Tried.** `_Search.doubted` returned every file that had gone or changed, and nothing else was altered. Of the 183 tests in `test_exclusions.py` and `test_changing_folders.py`, 35 then failed.

- Two are the expected failures of a move within one tick, which now passed. So the rule cures that leak.
- The expected failure of a file that is saved, moved over an excluded one and saved again still failed. Its cause was not looked into.
- The other 33 were not read one by one. By their names, most require that a plain edit or deletion withdraws nothing, which the rule changes on purpose.

**Not kept.** A withdrawal rewrites the snapshot, begins a new session and counts as one of a job's 500 rereads. Under this rule every office would pay that for each corrected word, also one that excludes nothing, and after 500 it could add no text. An edited paragraph would also lose its old wording at once, while its new one waited for a reread.

## What was kept

The rule holds wherever a move is possible: once a closed file has come or changed, or a closed folder cannot be listed. An office that excludes and hides nothing pays nothing, and its edits still count from the next job.

- `records/saves.py` is gone, with the second's grace, the backup that vouched for a save, and the guesses by a file's name and by the lines that it kept. Two facts stay: a file with its old inode and birth was written in place, and a move keeps a file's format.
- A withdrawal that adds nothing is counted in `overflow`, which 0.5.0 already sends, and takes none of the 500 places. Only a job's first takes one, since servers heed withdrawn numbers only after a reread. Each has a ledger of its own, so text that was never learnt can still come back.
- All four expected failures of such moves now pass.

**Cost.** A save by replacing, beside a new closed file of its format, withdraws the lines that it removed, and their new wording waits for a reread. With a closed folder that cannot be listed, so does every such save and every deletion. A withdrawal still rewrites the snapshot and begins a new session.
