# With no lag, an office that vanished had had no round

**Found by** the study of absences, and listed as a known issue. On real nodes an office with 48 chats vanished at four fifths of a job of 900 trips, and the export gave 17% of its answers.

**Cause.** Only a job with a lag had early rounds. One in lockstep, on one server or of a narrow model had none, however long it was.

**Fix.** Any job has them if the round is at most a tenth of its trips, which is the share that a limit gives to rounds. That office then had 87.5%, in one run of each.

**What failed.** Judging a round's size by the offices' offers. Chats are spread over twice as many micro-batches as their lesson took, so no round came. It now goes by the lessons that the check has planned.

**Cost.** That job took 192 s and not 168, with 52 trips in rounds and not 26. Prose gained 0.1825 nats and not 0.1856.

**Left.** A job with under 320 trips for each office with chats has no early round, since two would be a fifth of it or more. Nor does an office that goes in the first quarter, or allows none.

**Tests.** `test_in_a_long_job_an_office_has_rounds_before_it_can_vanish`, and the first of `tests/protocol/test_open_rounds.py`.
