# Text that was reread after the end was called learnt

**Found by** the independent test of the offices. `client --reread` on a complete job said that it had added 24 steps, and that the job had learnt its text.

**Cause.** A server answered with the ending, and did not look at the office's account. A resumed job with nothing to do ended again after 15 s.

**Fix.** The server compares an office that has added text with the last checkpoint, and refuses it with the number of steps and the cure. A complete job that is resumed waits `clients.gather_seconds` for offices that are away.

**Tests.** `test_text_that_is_reread_after_the_end_is_not_called_learnt` and `test_a_complete_job_that_is_resumed_waits_for_offices_that_may_have_added_text`. The first of them is the first case, in one process.

**Cost.** That office exits 2, and its server reads a checkpoint.
