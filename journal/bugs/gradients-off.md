# Gradients were further off than the docs said

**Found by** the independent [checks of recorded traffic](../fault-check.md), and by studies of the codec. It had four parts, and one lead.

| what | cause | fix | test |
|---|---|---|---|
| A bias of up to 75% past a massive activation | Tensor 1's error was in proportion to its longest rows. | 0.2.0 [codes those apart](../massive-activations.md), and gives delicate models 8 bits. | `test_codec_bias.py` |
| Some gradients 31 to 48% off | With no refresh, in lockstep or from a kept graph, the error of tensor 2's four bits stayed in. | Under 6 bits every trip is refreshed, which cancels it. | `test_lockstep_drafts_if_its_output_is_too_coarse_to_use_as_it_is` |
| `precision = "bf16"` put pythia-14m's gradient 160% off | It skipped the probe. | It is probed, and a block that fails stays in fp32, with a warning. The known answer's tolerance is 5% again. | `test_bf16_is_not_used_where_it_would_ruin_the_gradients` |
| A slow server's passes join a later version than they ran on | Versions do not wait for it. | It gets a few slots at a time, which the version waits for. A pass that misses its version runs again. | `test_a_slow_servers_gradients_are_of_the_weights_that_they_are_applied_to` |
| JetMoE's were about 20% off under `precision = "auto"` | Not sought. It is a mixture of experts. | 0.2.0 refuses those. | `test_an_inexact_model_is_refused_by_name` |

The check of recorded traffic has not been run again on these.

**Cost.** In lockstep, and with kept graphs, a server now sweeps the head once a trip, as overlap without graphs always did. A sweep is about a quarter of a trip on pythia-14m, and a twentieth on phi-1_5. Offices sweep less.

## The slow server

Nearly every gradient that it finished after slowing joined a later version than it ran on.

A gradient is exact only if the weights stand still while it is computed. So some version must wait for each of those trips, unless another server computes it, or it is dropped, which the promise *accepted* forbids.
Running it again is not enough alone, since the second pass is as slow. What can be chosen is how much one version waits for.

| tried | |
|---|---|
| Refuse a late pass, and wait for its second try | The tier stands still for all that the server holds, [up to a minute](../backlog.md). |
| The slow server holds back a close until its pass ends | Exact, and about as quick as the last row. But the others would wait inside the step's exchange, where a wait looks like a dead server. |
| Lend the passes to another server | Not built. Each gradient would have to come back through the slow server, or a cut could hold a gradient that no ledger has. |
| **One ration at a time** (`Batching.grant`) | Kept. It gets its share of the free slots by its pace: at least one, and at most a second's work. The others fill the rest meanwhile. Slots that it had before it slowed are not waited for, and their passes run again. An overdue checkpoint gives it none. |

**Cost.** "Versions stop waiting for a slow server" no longer holds word for word. Until its offices have moved, a version lasts at least one of its backward passes.
That wording cannot be met with exact gradients: the weights must stand still for a whole backward pass, and an accepted trip may not be dropped. In the simulator's first 30 s after a slowdown, healthy servers lost 2 to 50% of their updates at a tenth of the speed, and about 70% at a thirtieth.
Letting them overfill the waiting version won that back, but spent the text on fewer steps, so it was not kept.

In the simulator, one run each, for the 120 s after one server slows:

| offices, servers, batch | seconds a trip | slowed | updates before | now | its last trip ends after: before, now |
|---|---|---|---|---|---|
| 24, 3, 16 | 0.04 | 10x | 5,749 | 5,665 | 16 s, 16 s |
| 24, 3, 4 | 0.04 | 10x | 5,236 | 4,829 | 15 s, 17 s |
| 64, 4, 64 | 0.04 | 10x | 8,611 | 8,734 | 22 s, 23 s |
| 64, 8, 16 | 0.04 | 10x | 15,846 | 15,010 | 16 s, 17 s |
| 24, 3, 16 | 0.7 | 10x | 297 | 278 | 33 s, 41 s |
| 24, 3, 16 | 0.04 | 30x | 5,830 | 4,259 | 47 s, 50 s |

The first 30 s show it more. These are the healthy servers' updates at 516f320 and now, for two seeds, with round trips of 300 ms:

| offices, servers, batch | seconds a trip | slowed | before | now |
|---|---|---|---|---|
| 24, 3, 16 | 0.04 | 10x | 1,300; 1,376 | 1,176; 1,195 |
| 24, 3, 4 | 0.04 | 10x | 1,282; 1,260 | 638; 656 |
| 32, 8, 16 | 0.08 | 10x | 1,984; 2,017 | 1,249; 1,239 |
| 24, 3, 16 | 0.7 | 10x | 82; 83 | 59; 81 |
| 64, 8, 64 | 0.7 | 10x | 278; 291 | 261; 274 |
| 24, 3, 16 | 0.04 | 30x | 1,477; 1,500 | 428; 471 |

Letting them overfill the version that waits brought the second and last rows back to 1,309 and 1,488. But there were no more versions, and batches of 4 and 16 grew to 29 and 85. That spends text on fewer steps to save time, and was not kept.

Each run of the first table had 7 to 49 inexact gradients before, and has none now. Of 237 drawn seeds with a server slowed 4 to 30 times, none failed.
On real nodes (pythia-14m, 9 offices, 3 servers, two shared cores, 70 s, one slowed at 15 s) both saved 395 micro-batches, and the slow server sat out at 54 s and not at 44. That audit was clean.
`slow-shard` has not been run again. It had [little to spare](../slow-server.md) with a slow leader.

A draft's noise also does not shrink with the gradient, so on memorised text it is larger than the gradient itself. It is unbiased.
