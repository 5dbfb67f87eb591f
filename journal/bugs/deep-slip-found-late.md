# A slip in a sub-folder's ignore file was found only after files were read

**Found** by a check on a real cluster that mistakes exit 2 before any file is read. The client opened a file, enrolled and fetched the model first. No file below that ignore file was opened.

**Cause.** Files were read as the walk came to them.

**Fix.** The walk ends before it gives its first file.

**Test.** `test_a_slip_in_the_last_folder_is_refused_before_the_first_document`.

**Cost.** A client's first start lists its folder once more.
