# The batch grew with the offices, and the client block learnt little

**Found by** tests of whole jobs. 1,200 short chats at 32 offices gave 75% exact answers, against 95% on one machine. At 400 offices the client block kept 59% of the pooled gain.

**Cause.** The release's batch was one micro-batch for each office. 0.2.0 derived it from the job's tokens, but still raised it to the number of offices in lockstep, and to the trips in flight over K in overlap.
The client block was a mean of offices' Adam steps, which 0.2.0 [replaced](../shared-block-rule.md).

**Fix.** The batch follows the job's tokens alone, in both modes: see [the defaults](defaults-that-learn-less.md).

**Tests.** `test_the_batch_follows_the_tokens_and_not_the_offices_or_servers` and `test_a_short_job_of_many_offices_still_gets_many_versions`.

**Afterwards.** SmolLM2-135M-Instruct, at the defaults, learnt 1,200 chats at 32 offices, most with one task or label. Of 180 unseen ones it answered 97.2% exactly: 98.3% of dates, and 96.7% of citations and of outcomes.
One earlier run, before [short answers got a shorter step](merge-multiplies.md), gave 98.3%.
With [chats run apart](packed-chats-copy-answers.md) one run gave 98.3%. Plain LoRA of rank 16, on eight pooled chats a step, gave 99.4% in one run.

**Open: the client block alone.** With the servers frozen it keeps 88% of the pooled gain at 100 offices, and half in a job of 20 steps at a constant rate. Only B learns there, to [hide words](merge-shows-words.md), and its step is damped for lateness.
The number of offices is no longer the cause: in the first case 96 offices gained 0.112 nats, and one office with the same batch 0.071. That case still fails, since it wants 0.1 from the one.
[shared-block-rule.md](../shared-block-rule.md) has some twenty rules that lost. `test_shared_block_gain.py` is expected to fail. At the defaults the servers' layers make up for it.

One more lost. Under a constant schedule the client block's step began whole, and fell to its fifth over the job. These are gains in nats from `learning_rule.py`: pythia-14m, rank 16, Adam at 5e-4, 1 to 3 versions late, one seed.

| case | as it is | falling |
|---|---|---|
| Three client layers, servers frozen, 131,000 tokens; pooled 0.124 | 0.119 | 0.129 |
| One client layer, 131,000 tokens | 0.157 | 0.158 |
| Three, 393,000 tokens: half way; at the end | 0.172; 0.202 | 0.153; 0.200 |

It helps only a job with frozen servers, and harms an ordinary one that is stopped early.

**Cost.** Lockstep with more offices than its batch leaves some idle in each version, so it is slower than it was.
