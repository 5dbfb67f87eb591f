# A server that had recovered was left out all the same

**Found by** the second run of the main job through faults. A server was five times as slow as the others for half a minute, and was told to sit out. The regrouping waited 80 s for a checkpoint.
By then the server had had offices again for 40 s, at the others' pace. It was left out, timed itself at once, and had to wait for another regrouping.

**Cause.** Only a server that was already out could find itself quick again.

**Fix.** A server that has been told goes by its own last report under load. If that is within three times the others' pace as the generation ends, it joins the next one as any other does. No message changes.

**Test.** `tests/protocol/test_slow_spells.py`. Without the fix it takes two regroupings, and with it one.

**Cost.** The first regrouping is still made, though nobody leaves. A server that is quick just then and slow again later costs one more.
