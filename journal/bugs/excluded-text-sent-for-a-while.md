# Excluded text was sent for a while, and a large folder stopped its office (S6, H5)

**Found by** the independent tests of offices and of limits. With 20,000 folders, sealed text was sent for 13 s. With 100,000 files, one deletion every 5 s took an office from 43.9 trips a second to none.

**Cause.** The whole folder was looked at after a rest of fifty looks, and nothing else in between. Each deletion had all of it listed again, before the next tensor.

**Fix.** Before each tensor the client looks at the files of that tensor's own documents, and at the ignore files above them. Only a change there forces a whole look. A deletion has its own folder and the closed ones listed again. The first listing is made before the office takes credit.

Holding each tensor until a whole look has ended was rejected by reasoning: on a share that takes longer than K versions.

The first version watched one file of each text, and missed a move once that copy had been deleted. Its independent check found that.

**Test.** `test_a_tensors_own_files_are_looked_at_while_the_whole_folder_rests`, `test_a_deletion_has_only_its_own_folder_and_the_closed_ones_listed_again`.

**Cost.** In one run of the case with 100,000 files, the office made 40.1 trips a second before the deletions and 46.7 during them. A few calls of `stat` for each document of each tensor, and one listing at each start. A summed gradient is not traced to its files. A tensor whose file has just gone still waits for one look at every folder.
