# A full disk killed a server at its start, and tore its log

- **Found by** the independent test of the tier.
- **Showed as** a traceback when `/tmp` was full too, and as a log that began with half a line once the old one was removed.
- **Cause.** Importing torch asks for a temporary folder, and every TLS context passed its key through a temporary file.
  A short write left the rest of its line for the next write, which went to the new file.
- **Fix.** Keys pass through a file in memory, for etcd and for renewals too. With no usable temporary folder, `/dev/shm` is
  taken. A short write is cut back to its last whole line, which also covers a log that is emptied in place. 0.2.0 already
  lets a server rejoin while nothing can be saved.
- **Tests.** `test_certificates_need_no_room_on_the_disk` and `test_a_log_cleared_on_a_full_disk_begins_with_a_whole_line` in
  `tests/storage/`, `tests/server/test_full_disk.py`, and `test_a_server_that_returns_while_nothing_can_be_saved_stops_no_training` in
  `tests/protocol/test_failover.py`.
- **Afterwards.** Both scripts hold. The first seemed to hold on 0.2.0 only because `status` now lists invited servers too, so it must count
  those that serve.
- **Cost.** Nodes need `/proc`.
