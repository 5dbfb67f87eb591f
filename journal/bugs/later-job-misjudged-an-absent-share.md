# A later job misjudged a share that was down as it began

**Found by** the independent test of the offices. If the mount point held an empty folder or a marker file, the job ended as complete with none of the share's 20 new files.
If it was empty, the share was awaited, but a job of new text then taught 446 of its learnt lines again.
A first job went without 35 files that its client had already read, if the box restarted before its mount was back, or consent came in an outage.

**Cause.** Only empty folders were taken for mount points. And the record of learnt lines was cut down to the files in sight. Only a job's manifest remembered shares.

**Fix.** A place that was a mount, is none now and has none of its files is awaited, as within a job. The manifest keeps those files' names until then. What they held stays learnt.
Every listing notes its shares in the state folder (`records/shares.py`), and every reading that begins afresh awaits those too.

**Tests.** `test_a_later_job_awaits_a_mount_point_that_is_not_empty` and the next, and `test_a_first_job_awaits_a_share_that_a_waiting_client_has_seen`.

**Cost.** A former mount point that now has only other files must be renamed or excluded.
