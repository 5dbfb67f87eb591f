# A server's memory grew

**Found by** earlier runs with 2 MiB tensors: 21 to 25% in 35 minutes. **Cause:** glibc's caches kept the holes between tensors from joining.

**Fix.** 0.2.0 turns those off (`test_a_command_starts_again_once_with_its_arguments_and_the_operators_settings`). `test_the_holes_that_tensors_leave_are_used_again_by_larger_ones` shows the cause and the cure. [memory.md](../memory.md) has the runs.

**Still open.**

- A second hour, at 516f320 with all nodes on one core, missed the aim too, at 4.1%. It had 2,170 trips, 13 rollbacks, up to 66 of 70 MiB held, and a clean audit. One lasting server rose from 580 to 604 MiB in minute 24, and the other from 583 to 593 in minute 32. Neither grew afterwards.
- In the first run of an hour, a server grew by 3.5% after minute 20, in one step, against an aim of 3%. It is in the README's known issues. The step came in one of two servers, after 22 minutes.
  `test_the_heap_stops_growing_under_a_steady_load_of_tensors`, which is expected to fail, shows such steps under the server's allocator settings. The same 32 blocks are freed and allocated in random orders, and a rare order leaves no hole that fits.
  In two trials, 30 and 38 of 64 heaps grew by 3% or more after the first third, by up to 17%. That this caused the servers' steps is a guess. Left to try: a run of several hours with busy servers, and tcmalloc.
- `server.memory_mib` leaves out the checkpoints that a server holds (`test_a_servers_budget_covers_the_checkpoint_that_it_holds`). No fix keeps released jobs working. The key is documented as the
  budget for what offices send and are sent, and jobs set it by that. Taking the checkpoints off it would refuse every job whose checkpoints are larger than
  it: with `adapter = "full"`, the weights alone of 1.3B parameters are 5.2 GB, against a default of 4,096 MiB. A server cannot hold less either, since it keeps the committed checkpoint and the open one so
  that a save or a rollback needs no network. A limit on the whole process would be a new key.
- That was then tried. A job with checkpoints of 108 MiB and a budget of 16 MiB saved 20 of them, and its server peaked at 1,234 MiB, against 921 MiB before any save: about three checkpoints more (one run each).
  With three reserved from the budget, the same job's server exited before its first step, though the job is valid by the released manual. That was undone. Reserving only where they fit was rejected too:
  a server also holds whole copies while it checks, fetches or sends them, so no fixed share would make the promise true. [checkpoints-in-memory.md](../checkpoints-in-memory.md) has the fix that came later.
