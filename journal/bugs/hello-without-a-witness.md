# Offices that could not train spent a job's time and its tries for a score

**Found by** the independent test of the core, with one server of three left. `max_seconds` ran on while nobody trained, and another job ended with no score.

**Cause.** An office with [no second server's word](revoked-server-with-no-witness.md) still said hello, and hung up at the welcome. For that round trip the leader counted it as present.

**Fix.** It says no hello until it has that word, unless the job has ended. A lone server may still tell it so. It costs nothing in training.

**Test.** `test_an_untrusted_server_gets_a_hello_only_to_tell_the_ending`.
