# The model told one office the names of another's clients (open for missed names)

**Found by** the first independent tests of whole jobs: 96 of 100 answers named a client in a planted test.

**Cause.** A model recites what it reads often, and names were learnt as they were written.

**Fix.** Offices drop repeats and replace names before anything is tokenised (`pseudonyms.md`, with the costs). In one run of the first case, 0 of 100 answers named a client, and 24 of 24 summaries were exact, against 22 with names kept.

**Tests.** In `tests/records/pseudonyms/test_office_text.py`. It fails closed: `test_without_the_detector_nothing_is_prepared`, `test_the_job_cannot_turn_pseudonyms_off` and `test_real_names_need_the_option_at_every_start`. A released job resumes: `test_an_office_finishes_on_the_snapshot_of_the_first_release`.

**Still open.** A name that the detector misses is learnt, above all one that is an ordinary word, and so are facts that identify a person. `test_missed_names.py` is expected to fail. More rules and a probe have been tried, and leave about one name in a hundred. Fine-tuning the detector has not. A job that 0.1.0 began keeps its real names.
