# A merge applied a small office's update many times over

**Found by** the independent tests of the core and of the model. Beside an office of one-word answers, a little prose counted up to 38 times, and ruined the model.
The test of the core found it again in 0.2.0, where offices have their own cuts.

**Cause.** The release averaged changes for each step, and multiplied by a mean number of steps. 0.2.0 [sums gradients](../shared-block-rule.md) and divides by their tokens, which is a true mean.
But a server's gradient for the shared layers that it runs, for a lower cut or a rehearsal, joined the open merge at once, while its tokens came with the office's contribution, in a later one.
So prose could be divided by the tokens of short answers.

**Fix.** The servers also count the tokens and trips of those passes, and a merge divides by the larger of the two means. In lockstep they are the same.
Holding each gradient back until its contribution comes would be exact, but needs a copy of the block for each office, in the checkpoint too.

**Tests.** `test_no_micro_batch_counts_more_than_once_beside_an_office_of_short_answers`. `test_system_mathematics.py` holds whole jobs to unsplit training.

**Afterwards.** With pseudonyms off, the export's loss on unseen prose was 4.52, against plain training's 4.47 and the base's 4.63.
With own cuts, 279 micro-batches had a total weight of 260 in the shared layers, and of 279 in the server's. That was [mended later](own-cuts-count-less.md), with a test of its own.

**A second cause.** One office with 2,500 one-word answers, beside two with a little prose, still diverged: the prose's loss rose from 4.67 to 7.26. That case's proxy cannot read today's messages, so it ran without.
Most versions had about 50 tokens to learn, and SOAP took as long a step for those as for a page of prose. A version's rate now falls with its tokens, [as a small batch's does](../recipe.md#tiny-batches), relative to the fullest version so far.
The two prose offices then ended at 4.53 and 4.52, from 4.70 and 4.41, where plain LoRA on the same micro-batches ends at 4.61 and 4.51. Test: `test_mixed_batches.py`.
Lowering the rate for short answers in every job mended this case too, but cost jobs that have nothing else: 93% exact answers in place of 98%, and 72% in the harder case of [offices that specialise](offices-specialise.md).
The prose offices still ran out of text at two thirds of the job.

**Cost.** Overlap with rehearsal gave the shared layers less than the whole weight, which was [mended too](own-cuts-count-less.md#rehearsal). A checkpoint's optimizers have a few more numbers, and older ones still load.
