# A bind mount was not known as a mount

**Found by** the independent test of the offices. While one was away, 227 files were given up.

**Cause.** `os.path.ismount` compares devices, and a bind mount within one file system has the same.

**Fix.** The kernel is asked too, by `statx`.

**Test.** `test_a_bind_mount_is_a_mount`.
