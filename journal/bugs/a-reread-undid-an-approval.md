# One office's reread took back the approval of a stopped job

**Found by** the independent test of the operator's tools. It was never released.

**How it showed.** A stopped job awaited its offices' scores, and was approved. One office came with a new note, the job saved another checkpoint with no new step, and every `fetch` was refused.

**Cause.** A stopped job has a generation for its scores, and that saved a reread as any generation does. An approval is of one checkpoint's digest.

**Fix.** A job that has stopped saves nothing more. The office tells its reread again after a `resume`.

**Test.** `test_a_halted_job_saves_no_reread`.

**Cost.** None.
