# Letting the audit see the gradients

**Problem.** A server whose backward pass returned each gradient twice passed the audit, since all its lines were in order.

**Design.** A checksum adds a gradient's values into 1,021 buckets by position. It is linear, so the checksums of a step's terms add up to that of its sum, over all servers.
At each step a server logs their projections on a secret direction. `server/checksums.py` makes them, and `operator/audit/sums.py` checks them.

| question | rejected | chosen |
|---|---|---|
| What is projected | The gradient itself, on a random vector as long as the block. That reads twice the memory, and every lane needs the secret. | The buckets. A lane, or another server, returns 4 kB with its sum and knows no secret. |
| Where a pass's is taken | From the gradient that the lane returns. The known fault doubles that too, so it adds up. | From what autograd returns. A rehearsal or a correction adds the checksum of its own change. |
| bf16 between servers | A tolerance of about 1% of a server's sum, which by estimate would hide a tenth of single faults. | The rounding is one more term. |
| A merge that waits | Summing over several lines | The waiting sum is a term of the next step, so each step stands alone and a rollback needs no rule. |
| The direction | One for a generation. 1,021 known gradients would give it away. | One for each step, derived from the generation's secret. |

A pass that is taken back gives no term, since terms are noted only where a gradient is accumulated. The tolerance is not under the secret, so it is rounded to a power of two.

**Rounding.** In 41 steps of three SmolLM2-135M servers with bf16 exchange, the largest error was 0.4% of the tolerance, and in 15 of one phi-1_5 server 0.3%. In 6,249 steps of the system tests,
with rehearsals, corrections and rollbacks, it was 4%. One of their 10,767 terms was within the tolerance, so its loss would not have shown. A projection can be near 0 by chance, more often in a larger batch, so a single fault can pass.

**Cost.** Medians on one busy core, at rank 8. A pass takes one checksum, or two to three in a job that rehearses. A step of several servers takes two, and one of the server's own part.

| | a checksum | a trip, forward and refreshed backward |
|---|---|---|
| pythia-14m, 128 tokens | 0.04 ms | 51 ms |
| SmolLM2-135M, 256 tokens | 0.27 ms | 1,009 ms |
| phi-1_5, 512 tokens | 2.3 ms | 3,194 ms, on three cores |

A line costs 0.06 ms and 170 bytes. So even with a step for every trip, phi-1_5 pays 0.3%, and pythia-14m, counting a merge too, about 0.8%.
Summing bf16 in one call first took twice as long as fp32, since torch widened all of it in memory. In pieces it takes the same.

**Not seen.** A wrong gradient from autograd, an office's own sum, the shared block's share of a rehearsal, and the optimizer, which is not linear.
