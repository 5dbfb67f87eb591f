# The base model was not verified or pinned

**Found by** the tests of whole jobs, and the independent test of everyday use. With 32 damaged bytes on the server, a job reported a loss from 16.18 to 4.30, and its export gained nothing.

**Cause.** The fingerprint read 16 MiB of each weight file. Pinning, and a partial cache, were already fixed in 0.2.0 (`test_hub.py`).

**Fix.** The fingerprint covers every byte. `is_model` also accepts the old sampled one, which is all that a job of 0.1.0 knows, so damage can still pass there.
`run` checks the base before it touches the offices' snapshots.

**Tests.** `test_one_damaged_weight_between_the_samples_is_found` and `test_a_job_of_the_first_release_knows_its_model`. In the first case the server now exits 2.
The partial cache's case holds, once its import follows the move to `records/`.

**Cost.** Each node reads the whole model once more as it starts, and an export twice. This was not timed.

**A lead.** Weights are mapped after the check, so a base that is overwritten while a node waits or trains is not noticed.
