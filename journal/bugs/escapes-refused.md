# Sound patterns with a backslash were refused

**Found by** the independent test of [the fix before](slips-in-exclusions.md). `~\$*`, which release 0.3.0 took rightly, stopped the client.

**Cause.** To catch `SEALED\*`, nearly every escape was refused by its spelling.

**Fix.** A backslash before a sign is an escape, as in git. It is refused only where a kept entry's path has a slash in its place. That also catches `Clients\#12`.

**Tests.** `test_odd_names_can_be_excluded`, `test_a_backslash_that_stands_where_a_folder_ends_is_refused`.

**Cost.** Such a slip is refused only once its folder exists.
