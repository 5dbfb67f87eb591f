# A restore undid a stop if the server that had forgotten it started first

**Found by** the independent test of the operator's tools. A job was backed up, and stopped at the same checkpoint. etcd and one of three servers' disks were lost. That server started first, from the backup. The others followed it, the job trained on, and the stopped model was pruned.

**Cause.** In a commit's position the generation counted before the endings, so one generation that had saved nothing outranked the stop.

**Fix.** Endings count first. The others now wait and ask for `recover`, unless work has been saved past the stop by then. A position's parts have names.

**Test.** `test_a_generation_that_saved_nothing_does_not_outrank_a_stop`.

**Cost.** The last two numbers of a position change places in a server's word, a lease that release 0.1.0 does not have.
