# A removed office's model was still handed out, or built on

**Found by** the independent test of the operator's tools, in six ways. A retraining started from the withdrawn model itself, which had replaced its base's folder. A merged export on a hub lost its lineage, and so did one that was the base of a job of 0.4.0. `leave --remove-text` succeeded while a server of 0.4.0 still served the model. A pilot's retraining took in every office. And a job that was stopped with no leader could be resumed and approved.

**Cause.** Four places answered "who taught it", each from what it had at hand, and took a missing answer for "nobody". The retraining judged a base by its stored job, used whatever its path held, and skipped `submit`'s checks.

**Fix.** [One answer](../one-list-of-teachers.md), in `protocol/removal.py:teachers`, which every way out asks. The retraining requires the clean base's fingerprint, and passes `check_new_job` before it stops anything. A merged export is known by the digest of its weights, and by its card on a hub. Both commands wait for the upgrade's end.

**Tests.** `tests/protocol/test_lasting_facts.py`, the last five of `tests/operator/test_removal.py`, and the hub's card in `tests/learning/test_hub.py`.

**Cost.** The commit record has each teacher's name. `export` and `submit` hash a merged model's weights once more, and `submit` asks a hub for one more file. No removal can be given in the middle of an upgrade.
