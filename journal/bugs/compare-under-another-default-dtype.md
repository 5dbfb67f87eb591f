# `splitlap.compare` corrupted its caller's heap

**Found by** the independent retest of the fixes to exports and local runs. After `torch.set_default_dtype(torch.bfloat16)` the process aborted.

**Cause.** The model is checked and scored in the caller's process, and the kernels write fp32 into tensors that were made with the default dtype.

**Fix.** A comparison sets the default to fp32 and restores it at its end. The one tensor that the kernels make at import names its dtype.

**Test.** `test_a_comparison_from_start_to_export` compares under float64, a step that was not run on the old code. The first case now completes.

**Cost.** The caller's other threads see fp32 as the default meanwhile.
