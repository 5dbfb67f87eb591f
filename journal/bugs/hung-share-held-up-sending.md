# A share that hung stopped an office's training

**Found by** a library that makes `stat` wait for paths on a share, as a hard NFS mount does. The office saved no step in 25 s.

**Cause.** The look for exclusions before each tensor was given up only if the data folder did not answer `statvfs`. That is not the call that the look makes, and says nothing of a share that is mounted or linked inside the folder.

**Fix.** The probe also calls `stat`. The look is split by device, and each other device has its own thread and probe. One that hangs is left out, as one that fails already was, and the rest is still watched.

**Not chosen.** A deadline, since a slow look would let excluded text out. Giving up the whole look when any share hangs, since a new pattern in the healthy folder would then go unnoticed for as long.

**Still waits.** An ignore file that changes during the hang stops sending until the share answers, since the files that it names must be looked at. So does a share inside the folder that already hangs when the client starts.

**Test.** `test_a_share_that_hangs_holds_up_no_look_at_the_rest`.
