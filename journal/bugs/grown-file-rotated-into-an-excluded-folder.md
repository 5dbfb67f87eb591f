# A file that grew, and was then rotated into an excluded folder, was still sent

**Found by** the independent test of offices. A line was added to `diary.txt` during a job. It was then moved to `SEALED/diary.txt.2026` and begun anew, and 24 of its lines were sent in the next 41 steps. Likewise under its own name, if the new file could not be read for a moment.

**Cause.** A closed file stood for a replaced one only by its old size and time, or by its format, which a new ending hides. And a replacement that could not be read was to be judged later, but nothing looked again.

**Fix.** A closed file of no format counts if its name has the other's stem or ending. The watch asks before each trip whether such a locked file can now be read, and no other withdrawal settles the arrival meanwhile.

**Tests.** In `test_exclusions.py`: `test_a_running_office_sees_a_move_though_a_larger_file_takes_its_place` and `test_a_move_is_judged_once_the_file_in_its_place_can_be_read`.

**Cost.** An editor's excluded backup now withdraws what a save has removed more often. While the new file is locked, the old text is still sent, since to withdraw it would cost a saved file all of its text.

**Under a wholly new name** it was still sent, as the independent test of the fix showed. Knowing it by its inode and birth still missed one that had been saved anew. So any closed file that comes now counts, and the rules of format and name are gone. A save by replacing, beside any such file, withdraws the lines that it removed and begins a new session.
