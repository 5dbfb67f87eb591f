# A real assistant's passes

A trip of a 1.3B model is nearly all of a CPU tier's time. Earlier work had tuned it for phi-1_5 at rank 16, on prose. A real assistant has a head of 128,000 rows, chats, a higher rank, and layers that int8 harms.
`benchmarks/studies/passes.py` times each kind of pass. Unless a table says otherwise, times are processor time on one crowded core of a Xeon with VNNI, the least of a few trips, and repeats differ by a tenth or more.

A trip of the real phi-1_5 at rank 64, cut at 2, took 9.6 s before and 6.2 s after the first three changes below, one run each. Its int8 products alone would take 3.2 s.

| the real phi-1_5 at rank 128, with all changes: s, the better of two, side by side | prose before | after | three chats before | after |
|---|---|---|---|---|
| A server's trip | 11.0 | 8.1 | 12.2 | 7.2 |
| An anchor | 13.9 | 9.5 | 12.4 | 7.1 |
| A scored pass | 4.3 | 4.2 | 4.5 | 2.8 |
| An office's trip | 0.8 | **1.5** | 1.2 | 1.1 |

Prose cannot cost more than chats, so the machine was busier in the first half of that run. No quiet machine was free.

| change | what it gains by itself |
|---|---|
| [The adapter in bytes](pair-in-bytes.md) | A layer at rank 64: 365 to 308 ms |
| Attention in fp32 on Intel, whose vector units multiply bf16 at half the rate | About 12% of a trip's cycles before, and 11% of a shorter trip after. It was not timed alone. |
| Offices sweep the head | 1.1 s of a trip of prose and 1.5 s of one of chats, with Llama 1B's head. That is 18% and 23% of its 14 layers' trip, by arithmetic. |
| Chats in one row | A scored pass of three chats through four layers: 735 to 524 ms, with the first two changes. One of prose went from 681 to 596. |
| An anchor draws its rows | With five layers and Llama 1B's head: 5.4 to 3.6 s for prose, and 3.8 to 2.3 s for chats, also with those two. |
| The gradient written in place, in a reused buffer | Four layers at rank 128: 1,279 and 1,301 ms to 1,219 and 1,230 |
| int16 only in loud layers | SmolLM2-1.7B's layers, 256 tokens: 10.2 to 5.3 s |

## Who sweeps the head

[Drafts](drafts.md) move the head's sweep to the server, which must make it anyway if it runs the forward pass again. With a kept graph it need not: the office's own gradient is right, if tensor 2 is fine enough. And 400 offices have twelve times the cores of 16 servers.

| option | verdict |
|---|---|
| Rough logits from a head of lower rank | Not built. It would miss a rare token that the model is sure of. |
| A cheaper m(h) for chats' drafts | It would save only the chats' part. |
| **6 bits for tensor 2, and no draft** | Chosen where the tier is the limit. The download grows from 4 bits a value to 8, which is what the upload has. |
| That for every office or none | Built first. With a large head, the largest office's box would be busy for 86% of the job (arithmetic), so none would have had it. `wire.drafted` now names such offices. |

| error against the exact gradient, with the codec | a draft, refreshed | 6 bits | 8 bits |
|---|---|---|---|
| phi-1_5, the adapters' gradient, four passages | 9.4% | 8.7% | 8.5% |
| SmolLM2-135M-Instruct, eight | 13.3% | 11.1% | 10.8% |
| phi-1_5, at tokens that it is sure of, as a share of a usual gradient | 3.9% | 0.6% | 0.7% |

So it costs no accuracy. It costs an office: with Llama 1B's head its trip of prose went from 0.9 to 2.6 s of one core. Chats took the whole head already.

## An anchor's head

An anchor swept the whole head twice in int16, for its pupil and its teacher. Now both get rough logits, and draw the same 512 rows by their mean odds, so the noise shrinks with the drift.
One rough sweep, half-way between the two, would be cheaper still. I rejected it by arithmetic: a row that has risen from 1e-6 to 0.3 would be drawn in 28% of passes, and that is just how an answer is forgotten.

| phi-1_5: the drift, as a share of a usual gradient | 0.6% | 5% | 68% |
|---|---|---|---|
| Error of the two sweeps, against fp32 | 103% | 13% | 1.3% |
| Error of the draws | 7% | 8% | 5% |

I first compared the draws with the sweeps, and took their 70% of difference for my own error.

## Chats in one row

Chats of unlike lengths ran in groups, and each group read every weight and made a whole gradient. Integer layers now take all chats in one row, with positions that start again and attention that is called for each.
That is right only if attention alone mixes tokens. So a block first runs a chat and its copy in one row, and goes on only if both come out exactly alike. A layer that is given a mask, as for a sliding window, keeps the groups.

## int8 for models that failed its probe

Only phi-1_5 and distilgpt2 had passed. I meant to raise the limit, but first asked where the harm comes from.

| divergence on 64 tokens of text, nats | all in int8 | the worst two layers | the next two | any other two |
|---|---|---|---|---|
| SmolLM2-360M-Instruct | 0.0087 | 0.0055 | 0.0011 | at most 0.0004 |
| SmolLM2-1.7B-Instruct | 0.047 | 0.038 | 0.013 | at most 0.0012 |

Those are the layers that give one token huge values, or take them away. They show in the probe's exact states at no cost: their largest change is 3 to 217 times a typical token's length, and most layers' is under 1. So a server that fails the probe keeps them in int16, and probes again.

| | int16 | int8 but for loud layers | all int8 |
|---|---|---|---|
| 1.7B, 4 loud layers of 23: error of the gradient | | 7.5% | 73% |
| Its layers' time for 256 tokens, s | 10.2 | 5.3 | 4.9 |
| 135M, 5 of 29: gain in 300 steps of Adam, nats | 0.2195 | 0.2198 | 0.2193 |
| Its layers' time, ms | 775 | 551 | 525 |
| 360M, 4 of 31: gain in 80 steps | 0.1618 | 0.1622 | 0.1622 |
| Its layers' time, ms | 1,365 | 1,042 | 965 |

Each is one run on court opinions at rank 64, scored in int16. These short runs do not tell even plain int8 from int16, though [an earlier one](eight-bits.md) lost 3% by it. The 1.7B was not trained.
No real Llama 3 or Qwen3 could be had. They are known to have such layers, but whether they pass was not measured. A server's timing before the job still takes such a model for int16, so it forecasts too slow a tier.

## What is left

In phi-1_5's trip, the frozen products are now 54% of the cycles and at their ceiling. Attention is 11%, rounding and finishing the products 15%, and the adapter's gradients and rounding 4%.
Attention in int16 might save 4% on Intel. An office's frozen first layer still multiplies its adapter, and has the pair in fp32.

## Against the limit

The limit is a pass's multiply-adds at the core's measured peak for int8. These are `passes.py --rank 128`, on one Zen 5 thread of a busy machine, the better of two. The peak is measured just after each, and moved by a fifth between them.

| seconds, and times the limit | a trip of prose | of three chats | an anchor of prose | of chats |
|---|---|---|---|---|
| phi-1_5 | 4.9; 1.4 | 5.4; 1.6 | 5.6; 1.5 | 5.9; 1.5 |
| Llama 1B's shape, with 128,256 rows | 5.1; 1.6 | 5.6; **2.1** | 5.1; 1.4 | 4.7; 1.5 |

The second has random weights, so screening finds each of its trips one-sided and checks its fit: two sweeps of 256 tokens, or 1.3 s. Without that, which an honest trip of a real model seldom needs, its trips would be at 1.2 and 1.6, by subtraction.
Every trip of chats also pays 0.4 s there for two sweeps of its 4 longest tokens, which cost what 75 would. At 3% of the trips we left that.

In a profile of phi-1_5's layers, the frozen products are 56% of the time and near the peak. Finishing them is 10%, rounding their inputs 8%, attention 8%, the adapter's gradient 4%, and rounding the adapter 3%.

| idea | verdict |
|---|---|
| A second checksum of each gradient, taken in case a rehearsal followed | Gone. It was about 1% of the lanes' time, by a real server's profile. |
| Rounding the adapter once a version | Not built: under 3%, for about a gigabyte. |
| Two spare helpers, for the 11 to 16% of cores that idle under busy lanes | No gain on real servers: 951 kernel calls a second against 997. |
