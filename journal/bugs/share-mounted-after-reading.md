# A share that came back before the office joined was erased

**Found by** the independent test of the offices. `client --reread` read the folder while a share was away, and waited for a server. The share was mounted meanwhile, and its 20 notes were erased.

**Cause.** Mounts were looked at when the snapshot was made, and not when the files were read.

**Fix.** The walk notes mounts and empty folders. The stored report has two new fields for that, `mounts` and `bare_folders`, both empty by default.

**Tests.** `test_a_share_that_was_away_when_it_was_read_keeps_its_text`.
