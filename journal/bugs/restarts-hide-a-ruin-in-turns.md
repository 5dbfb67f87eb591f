# Restarts hid a ruin while offices took turns

**Found by** running the first cases again on the merged code. The loss stayed 2.5 nats above its best through eight restarts and 63% of an office's work, and the job trained on.

**Causes.** A trace of the leader showed that after each restart only one of the two offices at work scored. One of three cannot judge, so the verdict of the very first score stood: "too early to tell". The next score was due 45 s later, and met the next restart.
Besides, the count of how long a rise had lasted began again whenever an office that had not scored made a step. Among hundreds, one always does.

**Fix.** If too few score though enough are at work, the next checkpoint is scored too. The count begins with the first score that rose, and only a real turn of other offices begins it again.

**What failed.** Mending only the count. The real case still failed in 3 runs of 3.

**Cost.** Up to three more evaluations after one that fell short.

**Tests.** `tests/protocol/test_ruin_in_turns.py`.
