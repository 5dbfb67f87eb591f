# A reread forgot a move into an excluded folder

**Found by** the independent test of the offices. A linked folder's files were moved into `SEALED/`, and after `--reread` all 100 of their lines were taught. Release 0.3.0 withdrew them.

**Cause.** Doubts were left to the reread, which keeps the text of files that it cannot see. It then marked the moved files as long closed.

**Fix.** Files out of sight are judged before a reread too. A reread that could not read some file takes no further closed one for known.

**Tests.** `test_a_reread_withdraws_files_whose_move_emptied_their_share` and the next.
