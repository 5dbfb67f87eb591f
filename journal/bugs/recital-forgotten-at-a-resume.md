# A model that was withheld for recital was handed out after a `resume`

**Found by** the independent test of the operator's tools. The recited office left, the job was resumed for one more epoch, and another office fetched the model.

**Cause.** The verdict was read from the offices' marks, which are kept only for the start, the best and the latest checkpoint. The first scoring that the office missed erased it.

**Fix.** The counts that find recital, or lift a finding, are kept apart from the marks: in the history, and in the commit record, which hands them to each new leader. Only that office's later count at chance, or `approve`, releases the model. A step back keeps later findings, and drops later clean counts. A job that starts from an export whose card tells of recital waits for `approve`, since the card does not say whose text it is, and so no office's count could clear it.

**Tests.** `test_a_finding_stands_through_scorings_in_which_its_office_counts_nothing`, `tests/protocol/test_lasting_facts.py`, and `test_the_heir_of_a_model_that_recites_waits_for_approval`.

**Cost.** A few numbers in the commit record for each finding. A finding that 0.5.0 has already pruned is gone.
