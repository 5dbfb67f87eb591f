# A later job misjudged a share that was down as it began

**Found by** the independent test of the offices. If the mount point held an empty folder or a marker file, the job ended as complete with none of the share's 20 new files.
If it was empty, the share was awaited, but a job of new text then taught 446 of its learnt lines again.

**Cause.** Only empty folders were taken for mount points. And the record of learnt lines was cut down to the files in sight.

**Fix.** A place that was a mount, is none now and has none of its files is awaited, as within a job. The manifest keeps those files' names until then. What they held stays learnt.

**Tests.** `test_a_later_job_awaits_a_mount_point_that_is_not_empty` and the next.

**Cost.** A former mount point that now has only other files must be renamed or excluded.
