# One rule for withdrawing text

**The problem.** Text that is deleted is taught until a reread, but text that is moved into an excluded folder is not. So `records/excluded_later.py` and `records/saves.py` must tell a move from an editor's save, by inodes, times of birth and a second's grace. Some moves look just like saves, and are still taught.

**The proposal.** Text that no kept file holds is not sent. Nothing then needs telling apart.

**Tried.** `_Search.doubted` returned every file that had gone or changed, and nothing else was altered. Of the 183 tests in `test_exclusions.py` and `test_changing_folders.py`, 35 then failed.

- Two are the expected failures of a move within one tick, which now passed. So the rule cures that leak.
- The expected failure of a file that is saved, moved over an excluded one and saved again still failed. Its cause was not looked into.
- The other 33 were not read one by one. By their names, most require that a plain edit or deletion withdraws nothing, which the rule changes on purpose.

**Not kept.** A withdrawal rewrites the snapshot, begins a new session and counts as one of a job's 500 rereads. Under this rule every office would pay that for each corrected word, also one that excludes nothing, and after 500 it could add no text. An edited paragraph would also lose its old wording at once, while its new one waited for a reread.

**What must come first.** A withdrawal has to be one message on the open session, batched, and not counted as a reread. An edit's new wording then needs a way in.
