# The adapter's products in bytes

## The problem

A long job now has rank 64. In a profile of a phi-1_5 trip at that rank, the adapter's six products in fp32 were about 23% of a server's cycles, beside 45% for the frozen weights in int8.
Times are from one crowded core of a Xeon with VNNI and no AMX, whose ceilings were 356 billion multiply-adds a second in int8, 135 in int16, 86 in fp32 and 43 in bf16.

| option | verdict, by arithmetic unless measured below |
|---|---|
| Merge the adapter into the int8 weights at each version | It costs about as much as a server's eight trips of a version would save, and the gradients still need four of the products. |
| bf16 | Slower than fp32 on that processor. |
| int16 | Half of the saving. |
| **Bytes** | Chosen. The tokens are in bytes already. |

## The design

The pair is mixed as the weight is, so A meets the tokens' existing counts, and B's product joins the weight's sums before they are unmixed. It is rounded anew for each call, which is 2% of a layer.
Every 64 terms of a sum have their own unit. With one for a whole row, a few loud tokens would drown the others in the pair's gradient.
Builds without VNNI, and int16 layers, keep the pair in fp32.

| one phi-1_5 layer, forward and back, ms: the least of 12, in two runs | rank 16 | rank 64 |
|---|---|---|
| In fp32 | 482, 299 | 371, 365 |
| In bytes | 294, 294 | 314, 308 |

| error of the adapters' gradient against int16, rank 64, B drawn at 0.002 | in fp32 | in bytes |
|---|---|---|
| phi-1_5 above layer 12: one passage; three | 4.1%; 3.9% | 4.4%; 4.0% |
| distilgpt2 | 5.1%; 5.0% | 4.9%; 4.9% |

The codec adds 10%. Training with it gained as much as in int16: see [loud layers](an-assistants-passes.md#int8-for-models-that-failed-its-probe).

**A weakness.** Going backward, B is divided by the lengths of the weight's rows. If a gradient lies wholly on a row that is 16 times as long as its neighbours, the pair's part of it is 10% off. A made-up test showed that, and neither real model did.
