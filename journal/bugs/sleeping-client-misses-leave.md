# A client that waited for its hours kept running after `leave`

**Found by** the independent test of the offices. It was still there a minute after `leave` had said that it stops by itself.

**Cause.** A client learns of it from a server, and outside its hours it has no connection.

**Fix.** `leave` puts an empty file, `left`, in the state folder, and the waiting client stops when it sees it. A client removes an old one when it begins to wait, since a server has just let it in. If the file cannot be written, the client stops when its hours begin.

**Test.** `test_a_client_that_waits_for_its_hours_stops_when_the_office_leaves`.
