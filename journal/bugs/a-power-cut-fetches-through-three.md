# After all servers were killed, a large job stood for two minutes

- **Found by** the main job's run at full size, with links of a gigabit.
- **Showed as** 115 s with no trip. The next generation then had 14 servers of 16, and a second regrouping followed.
- **Cause.** Only a checkpoint's holders, and spares, had it on their disks. Eleven servers fetched 1.2 GB each from those few, and half of them had it only after 85 s.
  Every one had had it in memory for minutes.
- **Fix** (`server/upkeep.py`). In a job whose checkpoint is over 100 MB, each member writes the newest out from its memory, once that is committed. No commit waits for that.
- **Weighed.** Fetching a piece from each holder, and passing the pieces on. That needs 10 s at best, and a new protocol.
- **Test.** `test_every_member_of_a_large_job_can_restart_from_its_own_disk` in `tests/server/test_upkeep.py`.
- **Cost.** Sixteen writes for each checkpoint, where there were three to nine. Each server already needed room for all that are kept.
