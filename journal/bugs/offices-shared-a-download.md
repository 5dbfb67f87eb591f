# Offices of one box spoilt each other's download

**Found by** [the deployed job](../deployed-job.md), on a machine with an empty cache.

**How it showed.** Offices that started together exited with "cannot write to ….partial: No such file or directory. Make room."

**Cause.** Where the hub does not supply the detector, each office gets it from the servers into the same draft. The first to finish renamed that.

**Fix.** An office locks the folder that it downloads into, and then looks whether another has already finished.

**Test.** `test_offices_that_start_together_get_a_folder_once`.

**Cost.** An office that is paused in that download holds up the others of its box, as it does in one from the hub. Not timed.
