# A half-prepared snapshot of 0.3.0 was finished without one file

**Found by** an independent test of upgrades, once: 1 of 330 files was missing.

**Cause.** That run's is not known. 32 finishings of 16 folders of 330 files, half prepared by 0.3.0's code, lost none. In a similar load, the one missing line was there, with a pseudonym in the words by which it was counted. Reading showed one way: 0.3.0 read, but did not list, a file that came as it began to read. The rest of a reading takes only listed files.

**Fix.** The files that such a snapshot's report names count as listed.

**Test.** `test_files_that_the_third_release_read_and_did_not_list_are_finished_too`.
