# `revoke` let go of the only copies of unlisted work

- **Found by** the second independent test of the operator's tools, on separate processes.
- **Showed as** `revoke` exiting 0 for a server whose checkpoints `status` had just named as saved work that the registry had left behind.
- **Cause.** It looked only at listed checkpoints.
- **Fix.** It refuses while that server has a stray that no other has. The operator moves those out, or gives `--now`.
- **Test.** `test_the_only_copy_of_unlisted_work_is_given_up_only_with_now` in `tests/server/test_upkeep.py`.
- **Afterwards.** The first case holds.
- **Cost.** One more question to each server. A server that is down cannot be asked, and no other knows of its strays.
