# Two moves into an excluded folder were taken for editors' saves

**Found by** the independent tests of [two earlier fixes](closed-files-known-by-place.md). A file was saved, moved into an excluded folder, and another took its place.
It was still taught if the save had left a `.bak`, or if it was moved over an excluded file of another name.

**Cause.** A backup vouched for whatever file lay beside it. A closed file in an old place counted as saved there.

**Fix.** A save makes a file and puts it in its place at one go (`records/saves.py`). So a backup vouches only for a file that came within a second of it, with no closed file born in between.
And a closed file whose status changed over a second after its birth counts as having come. All these times are the file system's own, so a share's clock may be wrong.

**Not chosen.** Doubting every pair of saves. Two people who save in Word, one in a sealed folder, would have the other's edited paragraphs withdrawn.

**Tests.** `test_a_replaced_file_is_withdrawn_though_its_backup_lies_beside_it` and `test_a_file_that_is_saved_anew_and_moved_over_a_closed_one_is_withdrawn`. Both now let time pass between the steps, as a person does.

**Cost.** A closed file that is saved by replacing and later written over raises a doubt, which costs only lines that have left the kept files.

**By the text.** Times cannot tell a script's save and move from two saves, but a save keeps some of a file's lines. So a file that is replaced by one with none of them is in doubt, whatever the times say (`test_a_save_is_told_from_a_quick_move_by_the_lines_that_it_keeps`).
A file of one line is exempt, since any edit replaces all of it. One whose every line is edited, as a closed one is saved, loses its old text until a reread.

**Left,** if the file has one line or shares one with its successor. A file that is moved over an excluded one within a second of its save, or is saved there again before the client looks, leaves just what two saves leave. So does a save, move and replacement within one tick of the clock. Both have expected failures.
