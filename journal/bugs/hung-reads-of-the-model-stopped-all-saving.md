# Hung reads of the model on one server stopped all saving

**Found by** the independent test of the servers. Eight offices asked a server for the base model while its disk hung. No checkpoint was committed afterwards.

**Cause.** Each left a read in the server's one pool of eight threads, on which a cut is reported too. Enrolments used that pool as well. The file was also opened and closed on the event loop.

**Fix.** `Supplies` and the door each have their own threads. Only those touch a file that is sent, and a read is awaited no longer than its receiver stays.

**Tests.** `test_hung_reads_of_the_model_hold_up_no_other_work_and_keep_no_caller` and `test_a_caller_who_waits_for_the_registry_holds_up_nothing_else`.

**Cost.** Up to 16 more threads in a server.
