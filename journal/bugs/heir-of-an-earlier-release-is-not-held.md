# A job that 0.5.0 started from a reciting model was not held

**Found by** the independent test of the operator's tools. The heir was submitted on 0.5.0, and ended after the upgrade. An office fetched it with no `approve`, and it recited.

**Cause.** The hold rested on `model.start_recited`, which only `submit` sets. And `submit` looked for findings only in `Commit.recitals`, which 0.5.0 did not keep, or on a card, which in 0.5.0 left out the ancestors.

**Fix.** `upgrade --finish` traces each job's recital as it does its teachers, oldest job first, into `Orders.base_recited`. It and `submit` ask one function. That reads the exports' notes, the cards, the verdicts of 0.5.0, and what any job with the same base and start has inherited. If a start is an export of which neither note nor card is left, or a base is away, the job inherits any earlier job's finding.

**Tests.** `test_finishing_an_upgrade_holds_the_heirs_of_a_reciting_model`. The seeded chains now begin under a stand-in for 0.5.0, and also draw holds and offices that come back under another name.

**Cost.** A sound job whose start has left no trace waits for `approve`, if any earlier job recited. `--finish` names it. Until then the cluster keeps 0.5.0's rule, since its servers would drop the new order.
