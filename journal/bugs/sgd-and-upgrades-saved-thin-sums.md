# Plain SGD, and any job in an upgrade, still saved thin sums

**Found by** the reading of [the first fix](checkpoint-held-a-waiting-sum.md), which had left both out.

**How it showed.** A checkpoint held the gradients that waited for a cover, which could be one office's. A job that ended before `upgrade --finish` lacked its last ones.

**Causes.**

- SGD's weights were to be the plain sum of its gradients, so it got no noise.
- The fix waited until every node had 0.6.0, though only the servers step. Servers are upgraded in minutes, and offices over days.

**Options for SGD.** [Whoever can resume a sum exactly can read it](../locked-sums.md#what-is-possible), so exactness, the ledger or privacy must give.

| option | outcome |
|---|---|
| Step it bare | [Showed it to every office](sgd-sent-thin-sums.md) |
| Leave its client halves out of the ledger | Not built. An office that has left could never send them again, and layers that a server runs have no replay |
| Noise, and a shorter step, as for SOAP | Not built. Micro-batches would weigh by where a checkpoint fell |
| **Noise, and the whole step** | Chosen. Each gradient counts exactly once, and the noise is as long as the missing text's gradients would have been |

**Fix.** SGD fills its thin sums too, and so does its last merge, which had no cover in a small job. A generation fills them as soon as each of its members has 0.6.0.

**Tests.** `test_nor_under_plain_sgd_where_it_keeps_its_whole_weight` attacks one micro-batch, with and without the noise. `test_system_saved_sums.py` stops a lone office's job. `test_last_release.py` looks at a checkpoint while all offices are old. `benchmarks.record` takes the noise out of each change, and has no exception for SGD any more.

**Cost.** SGD's shared block is its gradients' sum only but for that noise, so tests that count micro-batches in the weights turn the noise off. `learning_rule.py` with the noise patched in, on pythia-14m at rank 16 for 60 versions of 11 trips, one seed each:

| every merge is thin | rate | gain with no noise | with it |
|---|---|---|---|
| One in 12 versions, with 0.6 of its cover | 0.01 | 0.0711 | 0.0703 |
| One in 2, with a tenth | 0.05 | 0.0790 | 0.0706 |

So it costs 1% of the gain, and 11% if checkpoints come ten times in a cover. The first row diverged at 0.05, with the noise and without.

**Left.** While a server of an earlier release is a member, it saves such sums by its own code, and all must step alike.
