# On Windows, a folder that an ACL bars did not count as shut

**Found by** reading, in the independent test of the operator's tools. A file that was moved into such an excluded folder would not have been withdrawn, and a barred folder would have been awaited as a share that is down.

**Cause.** `is_shut` asked `os.access`, which on Windows knows only the read-only flag.

**Fix.** It tries to list the folder. An ignore file counts as out of reach if it cannot even be seen.

**Test.** The new case of `test_a_move_into_an_excluded_folder_that_cannot_be_listed_withdraws`, with a stand-in for the refusal. It has not run on Windows.

**Cost.** One more call for each excluded or hidden folder, in each listing.
