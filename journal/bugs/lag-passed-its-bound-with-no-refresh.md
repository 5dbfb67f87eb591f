# With no refresh, gradients lagged beyond `max_lag`

**Found by** the independent test of the core.

**How it showed.** With `correction = "precondition"` and `max_lag = 1`, 580 of 586 gradients had a logged lag over 1, and up to 7. K held. *Fresh* says that a lag is within `max_lag`.

**Cause.** Such a gradient is computed on the weights of its forward pass, so its lag is its age, and `max_lag` was ignored.

**Fix.** Only a refresh can keep a lag below the age, so a `max_lag` below K now brings the refresh back, whatever the correction. None is derived for a correction that has no refresh.

**Tests.** `test_a_correction_with_no_refresh_keeps_within_max_lag_too` in `tests/protocol/test_lag.py`.

**Cost.** Such a job that an earlier release began has a derived `max_lag`, so it goes on with the refresh, unless that is raised to K.
