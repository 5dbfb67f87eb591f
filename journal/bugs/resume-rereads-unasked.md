# A client reread its folder at each resume, and an older copy could pass for a new one

**Found by** the second independent test of the offices. A client had been started with `--reread`. At the operator's `resume` it taught a later file, and withdrew 100 of 200 notes that were out of the folder for a moment. In a second case a suspended old box woke after a resume, ended the new box, and withdrew 868 of 1,296 steps.

**Cause.** A resume makes a new `Office`. The option lasted as long as the process, and the incarnation only as long as the `Office`.

**Fix.** The option is spent once the servers accept the snapshot. The incarnation lasts for the job. The leader says that a copy is superseded before it says that its text differs, since that message advises `--reread`. It numbers a new process above any that it has seen, since a recovery can lose generations. Both cases now hold. The first script ends with a reread of its own, so it had to look for the later file before that.

**Tests.** `test_a_resume_makes_no_second_reread_and_no_new_process`, `test_an_older_twin_with_an_older_snapshot_is_not_told_to_reread` and `test_a_new_process_outranks_one_from_a_generation_that_was_lost`. The test of a bad payload required a hello with no incarnation, and now requires the same one.

**Cost.** None in speed or format. Incarnations belong to a job, so in the next job the copy that joins last counts as the newer.
