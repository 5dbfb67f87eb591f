# Offices with one standard answer were paused for "the same contribution"

**Found by** the independent test of the model.

**The case.** pythia-14m in sync mode. Two offices have 8,000 different pairs each, and each office always gives its own answer.
One job ended incomplete, and another as diverged at a held-out loss of 0.234, where 0.231 is the least possible.

**Cause.** A contribution was a repeat if it agreed with the last within the codec's noise, which is a cosine of 0.985. Sums over many such chats agree better than that,
once the rate has decayed. The sum that was sent again was larger, and so agreed better still.

**Fix.** A contribution's own signs seed its rounding. One direction is then coded alike at any length, and any other gets fresh noise, so the error stays unbiased.
The bar is now a cosine of 0.9999, which that noise keeps an honest office well under. The payload's format is the same, and news keeps the seeds that all servers share.

**Test.** The last two lines of `test_a_repeated_contribution_is_noticed_only_within_an_epoch`.

**Afterwards.** Both jobs ended complete with nothing rejected, as did the asynchronous one that had ended as diverged. The office with a fixed contribution in `test_system_rogues.py` is still named.

**Cost.** A hash of one bit a weight for each contribution. A box that sends a fixed direction with a little noise of its own now passes, since honest text does the same. Its length is still cut.
With `wire.codec` at `fp32` or `bf16` there is no such noise, and the bar was 0.9999 already. No job was seen to reach it.
