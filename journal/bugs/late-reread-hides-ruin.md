# A reread in mid-job let a ruined model end as complete and best

**Found by** the second independent test of the operator's tools. A finished job was extended at too high a rate. After one more checkpoint, both offices added a note with `--reread`. The job ended as complete at a loss of 2.5, against the finished model's 1.4.

**Cause.** A reread dropped the office's scores, though adding text leaves its held-out text as it was. Only a job's start is [scored again](resumed-model-not-rescored.md).

**Fix.** `Hello` has a digest of the held-out text, and the history keeps it beside the scores. A reread drops them only if it has changed.

**Test.** `test_a_reread_in_mid_job_does_not_hide_a_ruin`. The first case ended as diverged at the finished model, in one run.

**Cost.** A field in `Hello`, and 16 characters for each office in `record.json`.

A reread that does change the held-out text is [mended apart](best-never-scored-again.md).
