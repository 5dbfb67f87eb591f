# Earlier jobs' base models could take the checkpoints' room

**Found by** the review of [the fix that spreads them](replaced-servers-strand-base-files.md).

**Cause.** A new server downloaded every job's model while a byte was free.

**Fix.** It first learns the size of the current job's checkpoints, and leaves room for `checkpoint.keep` and four more. A job that has ended needs none.

**Cost.** A server that joins during a gathering gets earlier models only once training begins, or when `revoke` asks.

**Test.** `test_only_the_current_jobs_model_may_take_the_room_of_its_checkpoints`.
