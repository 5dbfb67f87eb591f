# `resume --set` stored settings that no node could use

**Found by** the independent test of the operator's tools, in three forms.

1. While a job gathered, a sequence length that `init` refuses was stored. Each office that came exited 2.
2. A job of release 0.1.0 was pinned to a mistyped commit. The right one was then refused, and exports named the wrong one.
3. The first fix left out the starting adapter, so a lower `model.lora_rank` ended every server. The retest found that.

**Cause.** Keys that are fixed once a job begins were checked only by `init` and `submit`. A first pin was never compared with the base model.

**Fix.** Before a job is resolved, a change to its model or its shapes passes the same check as `init`. A new `model.revision` must have the job's fingerprint.

**Tests.** `test_a_setting_that_no_node_could_use_is_not_stored` and `test_a_setting_that_the_starting_adapter_does_not_fit_is_not_stored`.

**Cost.** Those changes need the base model on the operator's machine, or the hub, and take as long as `init`'s check.
