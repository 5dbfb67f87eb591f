# `status` did not name a sick server that the others worked round

**Found by** reading, while the test of four servers with one sick was written.

**Cause.** A disk was named only while it held up a save, and with a fourth server it never does. A failed resolver looked like a broken link.

**Fix.** Each server tries its disk and its resolver every 5 s, on threads of their own, and leaves what it finds in its sighting. A download's work on the disk left the event loop too.

**What failed.** The first trial missed a real full disk, because pruning soon freed room for one copy. After a failed write it now asks for the room that the whole job needs.

**Cost.** One small fsync and one lookup each time. A server that is sick before it first reaches the registry can say nothing, and shows as invited.

**Test.** `tests/operator/test_one_sick_server.py`. Its faults are put into the server's calls, not the kernel.
