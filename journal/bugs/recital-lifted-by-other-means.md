# A reread, a step back or a second heir released a model that recites

**Found by** the independent test of the fixes to the operator's tools, each in two of two runs. `evaluate` then found the notes in the fetched model.

**Cause.** A finding was lifted by any clean count of its office, even of other text. After a step back it kept its own number, which is later than the model's. And an heir's hold is a setting, which no card carries.

**Fix.** When an office's text changes, its finding is copied under a name that no office can count for. A step back files later findings under the checkpoint that it goes to.

**Still open:** the second heir. The finding should go into the new job's commit record, and the note of an export, in place of the setting.

**Tests.** `tests/protocol/test_lasting_facts.py`, and the expected failure in `tests/operator/test_ancestry.py`.

**Cost.** After any reread, even one that only adds text or vouches, a finding needs `approve`.
