# A stop just after a resume left a halted job running for good

**Found by** the independent test of the core. It was never released.

**How it showed.** A stopped job awaited its offices' scores. After `resume`, and `stop` 0.7 s later, it showed as running, and neither trained nor ended.

**Cause.** The leader learnt of a resume only by seeing that no stop was wanted. It looks once a second, so it still took the job for halted, and never wrote the ending that the resume had cleared.

**Fix.** The leader follows the serial of the last resume. Each new one lifts the stop before it, so a halted generation ends, and the next one obeys the new stop.

The record also refuses a halt that was meant for other settings, as after a resizing. So a halted generation now ends for any regrouping, which also lets a server return. That case was only read.

**Tests.** `test_a_stop_that_follows_a_resume_at_once_ends_a_halted_job_again`, and `test_a_halted_job_regroups_for_new_settings`.

**Cost.** None.
