# The server that was left up might not have the model

- **Found by** the independent tests of the tier and of the operator's tools.
- **Showed as** a failed `fetch` from the one server left up after the end. 13 of 16 had no copy.
- **Cause.** Only three servers store a checkpoint. Both scripts held on 0.2.0, but only because a member of the last
  generation still had the tensors in memory. One that had restarted, sat out or joined later did not.
- **Fix.** Once a job has ended or is stopped, every server gets every kept checkpoint, so it does not matter which one
  the scores prefer. Until then `status` names the servers that lack one.
- **Test.** `tests/server/test_upkeep.py::test_any_server_that_is_left_up_serves_the_model`.
- **Afterwards.** Both scripts hold. One waited for four servers in a status, which now needs an office first.
- **Cost.** Each stop copies `checkpoint.keep` checkpoints to all servers. The server also needs its registry: see
  [a cut-off server's answers](cut-off-server-answers.md).
