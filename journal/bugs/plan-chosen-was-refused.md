# A job file refused the plan's `chosen`

**Found by** the independent test of the trained model. With slow links, `init` refused the keys that the manual says to copy.

**Cause.** `chosen` also held two figures that only sum up the offices' own settings.

**Fix.** Those two are in `by_office`.

**Test.** `test_a_job_file_takes_all_that_the_plan_has_chosen`.

**Cost.** A program that read `predicting_offices` or `fewest_client_layers` from a plan finds them there.
