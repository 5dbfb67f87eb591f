# A reread, a step back or a second heir released a model that recites

**Found by** the independent test of the fixes to the operator's tools, each in two of two runs. `evaluate` then found the notes in the fetched model.

**Cause.** A finding was lifted by any clean count of its office, even of other text. After a step back it kept its own number, which is later than the model's. And an heir's hold is a setting, which no card carries.

**Fix.** When an office's text changes, its finding is copied under a name that no office can count for. A step back files later findings under the checkpoint that it goes to.

An heir's hold is no longer a setting, which a `resume` could also lift, but part of its lineage: `model.start_recited`. That only grows, goes on the card of each export and fetch, and into the cluster's note of an export, by which a copy with no card is known. `submit` also looks at what that checkpoint has been found to recite since. The commit record was the other place for it, but a job's keys lie in every checkpoint, and so outlive any recovery. Release 0.5.0 cannot read the key, so such a `submit` waits for `upgrade --finish`.

**Tests.** `tests/protocol/test_lasting_facts.py`, and `tests/operator/test_chains.py`, which draws chains of jobs against an oracle that knows each model by its weights. It has adapters, merged and fetched models, lost cards, pilots, removals, holds, restores and commands that are cut short, but no upgrades.

**Cost.** After any reread, even one that only adds text or vouches, a finding needs `approve`.
