# Passing trouble ended a client

**Found** by the independent test of the office's client. A share that was down at boot, a full disk at a resume or a busy hub ended the client, mostly with exit 2, which its service never restarts. A share that hung stopped its training.

**Cause.** Every explained error counted as a mistake. The index of the office's tensors was written at each set-up. The look for exclusions ran on the compute thread. Nobody read the results of a session's three background tasks.

**Fix.** One rule, in `client/patience.py`: an error is waited out if a disk, a network file system or the supply of files caused it, or if it names a path that is away and that the client has started with before. Trusting any path after the first start was rejected, since a mistyped one would be awaited for ever. Looks run on their own thread, and are given up only while the folder itself does not answer `statvfs`. A plain deadline was rejected, since a slow look would then let excluded text out. [A later fix](hung-share-held-up-sending.md) covers a share that hangs *within* a folder that answers. The fix costs the start of a thread for each tensor. A background task that fails ends its session.

**Test.** `tests/client/test_passing_trouble.py`.
