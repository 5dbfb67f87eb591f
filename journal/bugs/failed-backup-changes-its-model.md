# A backup that failed changed what the earlier one exports, and two could run at once

**Found by** two suspicions of the third independent test of the operator's tools.

**Showed as** a backup that got a diverged job's last checkpoint but not its best, and exited 2. `export backup` then gave that last one. Only the test has shown this: one real run onto a full disk did not. Four backups at once to one folder failed with "cannot write", and now all succeed.

**Cause.** Copies went straight into `checkpoints/`, where one that is newer than the record counts as saved. The folder had no lock.

**Fix.** Copies wait in `.incoming`, and move in just before the record is written. A later run uses those that are there. A backup locks its folder, and a second waits.

**Tests.** `test_a_backup_that_fails_leaves_the_earlier_ones_model_as_it_was` and `test_a_backup_has_its_folder_to_itself`.

**Cost.** One more read of each new copy. A crash between the move and the record still leaves the newer checkpoints as the default.
