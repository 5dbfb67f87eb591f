# With plain SGD, a small late office left the model worse than the base

**Found by** the runs of [the crew's rule](../crew.md).

**How it showed.** A late office of short chats took the gain on prose from 0.087 to -0.069, and the model was handed over. That is `late` in `benchmarks.studies.absences`, one run each.

**Cause.** A step is the mean over its batch's tokens. Among prose, that office's few tokens are a small part of the mean. Alone they were all of it, so each weighed many times as much.
It was alone because nothing is kept back for a small office, which is safe only with anchors.

**Fix.** A job without anchors keeps text back for any awaited office, so that it is mixed with the rest.
That case then gave 0.086. But its chats were by then [packed more loosely](small-offices-had-too-few-steps.md), which alone earns it a reserve, so only the simulator shows the new rule.

**What failed.** Counting a batch as having at least the job's mean tokens gave 0.079. But the independent checker of a record under faults then found about 100 micro-batches a layer too light, in two of three runs.
Plain SGD's weights must be the sum of the gradients, which also rules out anchors.

**Cost.** Such a job waits at half of its work for even the smallest office, for up to its grace.

**Still open.** An office that comes after its grace, or with `resume`, trains alone. In `resumed` prose's gain fell to -0.177, and the model was withheld.
We tried dividing only a batch with chats by at least half of the fullest batch's tokens. That gave 0.066, or 77% of the gain in `late`, and the model was handed over with none of that office's answers.
It also makes the weights no plain sum, so it was not kept. Each is one run.

**Tests.** `test_with_plain_sgd_text_is_kept_back_for_even_a_small_laggard`. `test_the_others_are_held_while_a_laggard_trains_with_plain_sgd` is expected to fail.
