# A rolling upgrade never ended

**Found by** the independent test of the operator's tools. An office went off while on trial, or `--to 0.3` was given for 0.3.0, or a box's system Python was 3.9.

**Cause.** A trial kept its place for ever, and releases were compared as text. The timer's script had a `match`, now gone.

**Fix.** An office that goes silent on trial frees its place and is named. It counts towards a halt, since the release may be the cause. The release takes the servers' spelling.

**Test.** `test_an_office_that_goes_silent_on_trial_frees_its_place_but_two_halt`, `test_a_short_number_names_the_release_that_the_servers_have`, `test_the_timers_script_has_no_syntax_that_an_older_system_python_lacks`.

**Cost.** Two silent offices halt an early wave until one returns.

**Second fix.** The first run on a real Python 3.9 still failed, at an annotation that it parses but cannot evaluate. None is evaluated now, and any error of the script's counts as a failure, not a skip.
