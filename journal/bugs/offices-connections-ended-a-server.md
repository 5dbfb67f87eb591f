# Offices' connections ended a server

**Found by** the independent stress test. With 1,024 descriptors, a server exited after one office opened 1,100 idle connections to enrol, and after 1,100 offices opened one each.

**Cause.** The cap of four connections was applied after the enrolment and the list of servers had branched off, and nothing capped the total.

**Fix.** `server/guests.py` counts every office's connection at the door, on any path, and any caller's for the list of servers. Each may hold four, and all together half of the descriptors. A further office gets a passing refusal, and tries another server.
The old cap is gone. It also counted other servers, whose fifth connection closed their oldest.

**Tests.** `tests/wire/test_crowded_door.py`. In the first cases, the server now kept 4 of the 1,100 connections, and reached 546 descriptors with 1,100 offices.

**Cost.** A server whose hard limit is 1,024 files takes about 512 offices' connections.
