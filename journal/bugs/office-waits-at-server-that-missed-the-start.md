# An office waited for ever at a server that missed the job's start

**Found by** the independent test of the servers. The job ended without it.

**Cause.** A server learnt of the start only once it had the model and the registry, and kept its offices until then.

**Fix.** It looks for the start while offices wait, and lets them go after 12 s without the registry.

**Test.** `test_a_server_that_misses_the_start_lets_its_offices_go`.

**Cost.** One more read a second while offices gather.
