# A closed file was known only by its place

**Found by** the independent test of [the fix before](edited-note-taken-for-moved.md). A note that was saved by replacing lost its edited paragraph, once an excluded namesake was written over. A file that was edited and moved over an excluded one was still taught.

**Cause.** Nothing told a closed file that was written over from one whose place another had taken.

**Fix.** A reading keeps the inode and birth of closed files too. One that is still itself raises no doubt about a changed file. One that has a kept file's inode and birth is that file.

**Tests.** `test_a_note_that_is_saved_anew_stays_though_its_closed_namesake_is_written_over` and the next.

**Cost.** One more `statx` for each closed file. If both namesakes are saved by replacing, the note's edited lines are still withdrawn. A file that is saved by replacing, and then moved over a closed one of another name, is missed if another takes its place.

**A failed attempt at the `.bak` case.** Without the rule that a backup shows an edit, `test_a_replaced_file_is_withdrawn_though_its_backup_lies_beside_it` passes.
But a file that never moved then loses its text, in `test_a_file_that_is_shortened_stays_though_its_backup_is_excluded`.
Births cannot tell the two apart: in both, the old inode is the backup's, and the kept and the closed file are new. [Their order can](moves-taken-for-saves.md).
