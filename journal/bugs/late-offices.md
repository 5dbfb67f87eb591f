# The last office took over the model, and the first one back trained alone

**Found by** the first independent tests of whole jobs, and that of the operator's tools.

**What was left.** The [reserve and the weights](../absent-offices.md) had mended the late office, the large offices' share and the small ones that finish early. After `resume --set train.epochs=2`, the first office back still trained half of its epoch alone.

**Cause.** Only a new job gathered its offices.

**Fix.** A resume marks the commit record, until a checkpoint has new work. A leader then waits for every office with work left, or `clients.gather_seconds` after the last arrival. Neither gathering waits for a dismissed office, which the independent test of the operator's tools found that a new job's did.

**Tests.** `test_a_resumed_job_gathers_its_offices_and_a_regrouped_one_does_not`, `test_the_gathering_does_not_wait_for_a_dismissed_office`, and for the rest `tests/protocol/test_absent_offices.py` and `test_an_office_that_returns_gets_its_share_under_a_limit`. The resumed job waits for its second office. The case of the late office kept 101% of the others' gain, before this fix and after.

**Cost.** With an office away, each resume starts up to a minute later.
