# Commands reported success and were lost

**Found by** the independent tests of the operator's tools, the core and plain use: a `resume` during a pending `stop`, a `stop` while `run` started, and one of two `resume --set` at once. Later, `resume` accepted new `model.cuts`.

**Cause.** A leader carried out any stop that it had once seen. `run` cleared the stop just before its servers started. `resume` wrote the whole job back blindly.

**Fix.** A leader ends a job as stopped only if the stop is still there (see [the lost resume](resume-at-the-end.md)), so `resume` no longer waits for it. A stop has its time, and `run` clears only one from before its own start. `stop` does not take the last run's ending for that of a run which holds the folder. `resume` applies its settings by compare-and-swap. `model.cuts` and `model.start_rank` are refused by name.

**Tests.** `tests/operator/test_stop_and_resume.py`, `test_a_stop_while_a_run_starts_again_ends_it` and `test_a_job_that_has_begun_keeps_its_cuts_and_its_start`. All four first cases hold, that of `run` with `local.pseudonymise = false`. On a live cluster, 29 changes to keys were made in turn, and none cost a rollback or a node. That shows that training went on, and not what each key did.

**Limits.** A `stop` takes effect only once `run` has prepared its texts. Epochs below those already trained end the job as complete, with more steps saved than it calls for.
