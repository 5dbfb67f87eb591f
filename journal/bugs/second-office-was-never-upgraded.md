# A box's second office was never upgraded

**Found by** the independent test of installations. Its timer never restarted it, and the first office's timer deleted the release that it ran.

**Cause.** The timer looked only at the installation, which the first office had already switched.

**Fix.** The installation has a link for each office, to the release that it was last restarted on. An office whose link is not the release in use is restarted once it is told to move, or its release is rejected. No release that a process runs is deleted, and each keeps getting the timer's report. Sparing only the linked ones failed the next independent test: after a reboot an office runs a release that it was never linked to. Restarting all of a box's offices at once would be simpler, but would ignore their waves.

**Test.** `test_a_boxs_second_office_is_restarted_for_a_release_that_the_first_installed`.

**Cost.** A client that restarted by itself is restarted once more.
