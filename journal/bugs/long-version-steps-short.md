# A version that outgrew its batch stepped as if it had one

**Found by** the independent test of the servers. With SGD and a lag, the server block lacked the weight of 3 to 13% of the micro-batches, and `audit` passed.

**Cause.** A short version took a shorter step, but a long one no longer step. The audit saw each sum, and not the step that was made of it.

**Fix.** The step is as long as the version is large. SOAP's damping grows with it, so steep directions move no further than before. Each `step` line has a micro-batch's weight, which the audit checks. The first case's two jobs now agree to 0.3 of a micro-batch.

**Tests.** `test_a_micro_batch_has_the_same_weight_in_a_version_of_any_size` and `test_the_audit_sees_a_long_version_that_steps_as_if_it_had_one_batch`. The reference in `test_system_lag.py` had copied the cap.

**Cost.** Exact batches step as before. The study of the learning rule was patched to alternate versions of 10 and 6 micro-batches, at a batch of 8 and a lag of 1. With SOAP on pythia-14m, 768 trips of 128 tokens gained 0.1339 and 0.1386 nats before, and 0.1350 and 0.1340 now, on two seeds. That is 1% less, and within the seeds' spread.

**Adam needed another form.** A longer step also lengthens its momentum of older gradients. So a long version now joins its moments with more weight, and the step keeps its length: `test_adams_step_is_no_longer_for_a_version_of_several_batches`.
Gains in that study with Adam, from 672 trips of 64 tokens, on two seeds:

| versions, at a batch of 8 | release 0.3.0 | a longer step | more weight |
|---|---|---|---|
| 16, 4 and 4, with a lag of 1 | 0.183, 0.178 | 0.176, 0.171 | 0.182, 0.181 |
| 32 and six of 4, with a lag of 3 | 0.151, 0.151 | 0.151, 0.140 | 0.165, 0.164 |
