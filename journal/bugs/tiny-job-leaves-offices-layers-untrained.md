# A job of very little text leaves the offices' layers untrained

**Found by** the independent retest of the model. **It now says so. The layers still stay untrained.** Three offices of 20 short pairs trained pythia-14m for one epoch at a cut of 5. The job was complete, with no notice, and LoRA's B was zero in layers 0 to 4.
With the servers' layers frozen too, the export was the base model.

**Cause.** The shared block is stepped only on enough text to [hide each office's words](merge-shows-words.md), which is about 2,000 tokens by default. This job has fewer in all.
Its reported loss still moved, from 5.481 to 5.476. That is the codec's rounding: with `wire.codec = "fp32"` it stayed the same to the last digit.

**Not chosen.** A last step on whatever waits. Every office gets that change, and [so small a one shows which rare words it came from](small-office-reaches-few-steps.md). It was not run.

With three epochs those layers were trained, and the loss fell from 5.498 to 4.925. Each figure is one run.

**Fix.** At the end the leader looks whether the shared block has text waiting and has never stepped. The notice then says so. With frozen servers, a job that would be complete or at its limit ends as failed,
so `run` exits 1 and exports nothing. A resume with more epochs goes on from the waiting text.

**Tests.** `test_a_job_with_too_little_text_for_a_merge_says_so_until_it_has_had_enough`. `test_a_job_of_very_little_text_trains_the_shared_block` is expected to fail.

**Its retest** found that a job failed with "nothing was learnt" if its servers had been frozen only at a resume. The ending now asks whether they ever stepped, and the same test shows it.
