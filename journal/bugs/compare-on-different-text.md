# `compare` gave its two modes different text

**Found by** the independent test of the model. It printed 194% and 0% of the gain kept.

**Cause.** With `--out` among the files, the deal skipped only its own run, so async read sync's shares too. And a kept run was reused whatever it had read.

**Fix.** No run's or report's files are ever read as data (`lab/outputs.py`). Before a mode begins, the files must be as the other mode read them, and
after it, each office's snapshots must have equal digests.

A short job also had one checkpoint, so both modes reached the quality at their ends. A job that keeps every checkpoint now cuts one after each
further tenth of its time, 1 s apart at the least. A default for `every_versions` would need the job's size, which is known only once the offices have gathered.

**Tests.** `test_no_run_or_report_among_the_files_is_dealt`, the end of `test_a_comparison_from_start_to_export`, and `test_even_a_short_comparison_has_a_curve`.
In the first cases both modes now get the same text, and the reused run is refused.

**Cost.** Up to about 35 more checkpoints in a mode's first five minutes, each with its merge and its scoring. Their effect on the measured speed-up was not measured.
