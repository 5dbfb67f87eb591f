# A server that ran anchors was taken for a silent one

**Found by** the first run of [the main job by the deployment route](../deployed-job.md).

**How it showed.** With no fault, generation after generation ended with "no gradients from server-1 for 10 s". Near the end, when most offices were idle, that came about once a minute, and the job had not finished after 45 minutes.

**Cause.** Anchors' passes run in the middle of a step, and each server has its own number of them. The exchange's deadline allowed only for the optimizer. The tests' models are too small to pass it.

**Fix.** A server that still runs anchors tells the others so every second, and all go on once none does. A hung pass is ended by its lane's watch, as before.

**Not chosen.** A longer deadline. No length fits every model, and it would delay the notice of each real death.

**Cost.** One or two more exchanges of a single number in each version that has anchors. It was not timed alone. While a server of 0.3.0 takes part, the old deadline holds.

**Tests.** `tests/server/test_roll_call.py`. The same job then ran in one generation. In the independent test of slow passes, steps of 141 and 251 s ended none.
