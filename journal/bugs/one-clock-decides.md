# One machine's clock ended a job, or advised ending an upgrade

**Found by** the independent test of the operator's tools. A leader that was 25 days ahead ended a job without an invited office. With the operator six minutes ahead, `status` advised `--finish` before any office had tried the release.

**Cause.** The reader compared its own clock with dates from other machines.

**Fix.** Each server's own sighting shows its clock. A credential has expired only by every live server's clock. A sighting's age goes by the clock that stamped it, or by the earliest if that server is down.

**Test.** `test_a_date_has_passed_only_by_the_clock_of_every_server_that_is_up`, `test_an_office_is_present_for_an_upgrade_by_the_clock_that_saw_it`.

**Cost.** Sightings gain the field `by`. If every server that is up is ahead, as a lone one may be, it is still believed.

## No date ends a wait

A lone server that was weeks ahead still ended a job without an invited office. No clock can be checked against nothing, so the rule is gone, and `Expiries` with it. An office whose invite or certificate has expired is awaited for its grace, which is elapsed time, like any that is away. `status` says that it needs a new invite, and `dismiss` ends the wait.

**Test.** `test_a_lone_server_whose_clock_is_weeks_ahead_gives_no_office_up`.

**Cost.** Each job waits a week, by default, for an invite that nobody will use, until it is revoked or dismissed. It already did for the invite's first 30 days.
