# Text was erased because it could not be seen for a moment

**Found by** the independent test of the offices. A share that came back during a reread, was away for three seconds, or was an empty bind mount lost all its text.

**Cause.** Three places each had their own idea of "gone". Files that the second of two walks found had no stamp, a failed `stat` counted as a move, and only an unmounted folder could be bare.

**Fix.** A reading walks once, and `presence.py` tells gone from out of sight for all three.

**Tests.** `test_a_share_that_returns_during_a_reread_keeps_its_text` and the two after it.

**Cost.** A mounted or linked folder that is emptied on purpose keeps its text until it is removed or excluded. The report names it.
