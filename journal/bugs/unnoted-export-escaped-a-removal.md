# An export made on a full disk escaped a removal

**Found by** the second independent test of the operator's tools. With the cluster's disk full, `export` to another disk exited 0. The record of a later removal did not list it, and a job started from its two files.

**Cause.** Its note was written last, and any failure was passed over, so that a reader of the folder could export.

**Fix.** The note is written and synced before the export is put in place, and without it there is no export.

**Test.** `test_an_export_that_cannot_be_noted_is_not_handed_out`.

**Cost.** `export` from a cluster needs to write in its folder. From a server's folder or a backup it does not, and the record says that it lists none of those.
