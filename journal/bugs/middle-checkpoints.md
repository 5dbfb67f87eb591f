# Kept checkpoints in the middle were never repaired

- **Found by** the independent test of the operator's tools.
- **Showed as** checkpoint 3 of 200 damaged on one server at a time, and lost with no notice. It still did on 0.2.0.
- **Cause.** The scrub read only the newest three and the oldest.
- **Fix.** It reads every kept copy of every job, at 10 MB/s. A damaged copy is left out of the server's census, so
  `status` shows it, and is replaced in the next round. The pace goes by bytes: it was 100 times the last scrub's
  duration, so a server that was paused during one did not scrub again for hours.
- **Test.** `tests/server/test_upkeep.py::test_a_damaged_copy_of_any_kept_checkpoint_is_replaced`.
- **Afterwards.** The script holds: each damaged copy was replaced.
- **Cost.** Up to 10 MB/s of reading on each server. Damage can go unseen for one pass.
