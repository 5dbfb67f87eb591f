# `revoke` waited for a hung disk, missed a down server's work, and failed on NFS

**Found by** the independent test of the operator's tools, from reading. Each test below then showed it.

| what happened | cause | fix | test in `tests/server/test_upkeep.py` |
|---|---|---|---|
| It waited 30 minutes for each checkpoint | The server that was to take it could list its disk, but not write | A server hangs up on the operator once [its disk hangs](sick-server-went-unnamed.md), and the next is asked | `test_a_revocation_passes_over_a_server_whose_writes_hang` |
| It let go of the only unlisted work | Only that server knew of it, and was down | A server names its strays in its sighting | `test_unlisted_work_holds_up_a_revocation_though_its_server_is_down` |
| It crashed on NFS | It locked a file that was open only for reading | It locks a folder, as all else does | `test_a_revocation_takes_no_lock_that_nfs_would_refuse` |

**Cost.** A disk that takes over 20 s for one fsync is passed over too. Work on a server that has been down since before the recovery is still known to nobody. No real NFS was tried.
