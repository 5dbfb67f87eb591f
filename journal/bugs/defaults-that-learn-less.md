# Defaults that gave a worse model, or had never been scored

**Found by** the closing measurements of 0.2.0. The rule now is that a default has been scored, and keeps 95% of pooled training's gain.

| default | what was wrong | now |
|---|---|---|
| `client_layers = "auto"` | Deep cuts kept [62 to 79%](../shared-block-rule.md#the-step-at-a-high-rank) on barely pretrained models, and a long job's cut of phi-1_5 was never scored. | One layer, as released. `"auto"` must be asked for. |
| 3 + 2 or 4 + 2 bits up, in wide models | They kept [92 to 95%](../codec.md#bits) where they were scored. | 4 + 4, as released, and more for tensor 1 where it needs them. |
| A batch that grew for the servers' sake, or with the offices | Twice the batch [cost 5 to 9%](../recipe.md#the-defaults-against-a-sweep), and a thousand offices got 91 versions. | Only the job's tokens count. |
| 126,000 tokens a batch, for a billion | Never scored in a long job. At 65,000 the damping was wrong. | At most 16,384. The release's batch is [a bug of its own](too-few-updates.md). |
| Rank 64 in a wide model | Never scored over a job long enough to get it. | 16, as released, from a width of 512. |

`shared_step` and `Replica` also took the model's width to be infinite unless told, so `plan`'s timing and one study differed from the product above rank 16. It is now required.

**Tests.** `test_a_job_that_does_not_ask_for_auto_gets_one_layer_however_busy_its_servers`, `test_a_wide_model_on_quick_servers_gets_only_scored_values_and_a_window_that_fills_its_link`
and `test_the_batch_follows_the_tokens_and_not_the_offices_or_servers`.

**Afterwards.** One run each, on pythia-14m.

| | gain | against |
|---|---|---|
| 16 uneven offices and 960 pieces of opinions, by `run` with no shaper, scored in stock `transformers` | 0.243 | the release's 0.174 |
| The same text at 100 offices | 0.234 | not run |
| `benchmarks/studies/learning_rule.py`: 4M tokens, a batch of 16,384, rank 64, one layer, the codec, 1 to 6 versions late | 0.295 | 0.306 pooled at that batch: 96.5% |

A job gets a batch of 16,384 only from 17 million tokens, where a batch costs less than in this one. No job that long has been scored, and the rate for tens of thousands of versions is still an extrapolation, to about the release's.

**Cost.** Most of 0.2.0's lead in speed over the release came from these. A wide model's upload is 8 bits a value, and was 5. Busy servers run all layers but one. Sixteen servers share 32 trips a version, so they wait for each other more.
None of that has been timed, and the figures that it outdates are gone from the docs. [main-job.md](../main-job.md), [busy.md](../busy.md) and [scale.md](../scale.md) still have those runs.
