# Smaller uploads: predicted rows and a trellis code

## The problem

For a billion tokens of phi-1_5, the largest office's uplink alone needs 0.25 to 0.63 days, so it binds once servers have 32 cores.
We wanted 60% of the bytes of tensors 1 and 3 at [the usual code's](codec.md) error in the gradient, a size that depends only on the trip's length, and decoding near 1% of a server's trip.

## What each part gains

Bits a value that match the usual code's squared error in the tensor, side information included. One English sequence of 512 tokens, with each column found by running the real coder.

| | usual | the trellis, with one error for all rows | and one source a row | **and up to 10** | up to 24 | 10, but no row under 1 bit | 10, on German; on Python |
|---|---|---|---|---|---|---|---|
| phi-1_5, tensor 1 after one layer | 4.12 | 3.57 | 2.96 | 2.79 | 2.78 | 2.79 | 2.84; 2.76 |
| After eight | 4.12 | 3.74 | 3.35 | 3.17 | 3.17 | 3.17 | 3.21; 3.12 |
| Its tensor 3 | 4.00 | 3.00 | 2.31 | 1.88 | 1.87 | 2.12 | 2.23; 1.61 |
| SmolLM2-135M, tensor 1 | 4.14 | 3.72 | 1.48 | 1.28 | 1.30 | 1.11 | 2.03; 1.73 |
| Its tensor 3 | 4.01 | 2.85 | 2.22 | 1.84 | 1.84 | 2.15 | 2.28; 2.04 |

Three more parts change the gradient's error and not the tensor's.

- **Errors that cancel** between tokens with like outputs, which only the encoder knows of. At 1.7 bits, tensor 3's share of the error fell from 11.7 to 9.0% on phi-1_5, and from 23.9 to 21.8% on SmolLM2.
  Three choices of its constants were within 5% of each other.
- **Each column's spread,** as in the usual code. By the tensor's error it seemed worth 0.02 to 0.10 bits, and we left it out. SmolLM2 cut at 15 then had an error of 12.8%, against the usual 7.2.
  Weighted by tensor 4, it is worth 0.3 to 0.5 bits there, and 0.02 to 0.14 on phi-1_5: the model hardly feels its loudest columns.
- **Smaller errors for early rows** are worth up to 0.06 bits by the same estimate. Favouring only the first row gained nothing.

## The quantiser

We expected to entropy-code with a library. `constriction` decoded a tensor's million symbols in 19 ms with one table, and 121 ms with a Gaussian model, and a fixed size would need a search for the step.
A bitshift trellis has a known size, decodes any bytes by lookup, and has no state that two processors could round differently. So no entropy coder was built.

| bits lost against the Gaussian bound, window of 10 | 1 bit | 2 | 3 | 4 |
|---|---|---|---|---|
| Levels in random order | 0.09 | 0.16 | 0.24 | 0.29 |
| Random within strata | 0.07 | 0.12 | 0.17 | 0.20 |
| **In steps of the golden ratio** | 0.09 | 0.12 | 0.12 | 0.15 |

A window of 9 bits has 2.3% more error than 10 and halves the search, to about 37 ms. One of 8 has 5.6% more. Sharing each row's search between two threads (cca15fbf) saved a fifth of the encoder at a width of 2,048,
and doubled it at 576, so it went. The encoder now takes 80 to 100 ms of one core for a tensor of phi-1_5, or up to 120 on a busy machine, and the decoder 5 to 8, against the usual code's 2.

## The sizes

`benchmarks.studies.predicted_rows`: percent of the server's exact gradient, usual code first. Two to four sequences, each coded twice, so a figure is good to about a tenth of itself.

| error of one trip | English | German |
|---|---|---|
| At 2.6 + 1.85 bits (55%): phi-1_5, one layer | 9.1, 7.4 | 8.4, 9.8 |
| SmolLM2, one layer | 17.7, 15.2 | 24.4, 21.6 |
| At 2.9 + 1.85 (59%): phi-1_5, 12 layers | 11.9, 9.3 | 11.3, 11.8 |
| SmolLM2, 15 layers | 17.0, 16.6 | 15.7, 19.3 |

English at one layer would do with about half of the bytes. But a size that followed the text would show its kind to the network, and German's tensor 3 needs more.
So every office gets **2.8 + 2.05 bits, or 59.7%**. distilgpt2 and pythia-160m had no part in that choice.

| usual, predicted | English: error | whitened | tensor 4 | bias | German: error | whitened | tensor 4 | bias |
|---|---|---|---|---|---|---|---|---|
| phi-1_5, 1 layer | 9.7, 7.4 | 16, 12 | 12, 12 | 1.7, 0 | 8.0, 8.3 | 23, 21 | 14, 16 | 1.0, 1.3 |
| 12 layers | 12.2, 9.9 | 20, 18 | 13, 15 | 1.7, 1.8 | 11.3, 10.6 | 28, 27 | 13, 16 | 1.3, 1.5 |
| SmolLM2-135M, 1 | 17.6, 11.9 | 48, 32 | 24, 14 | 0, 0 | 24.2, 17.7 | 73, 54 | 63, 23 | 0, 2.1 |
| 15 | 17.0, 14.5 | 48, 39 | 20, 22 | 2.0, 0 | 15.8, 17.1 | 50, 54 | 19, 24 | 0, 0 |
| distilgpt2, 1 | 26.4, 19.3 | 46, 34 | 47, 43 | 11.0, 3.2 | 24.0, 22.4 | 49, 48 | 60, 50 | 10.0, 4.4 |
| 4 | 29.0, 19.2 | 46, 34 | 30, 32 | 11.7, 0 | 19.9, 19.7 | 44, 46 | 24, 32 | 5.2, 2.1 |

A bias under about a fifth of the error cannot be told from none. At deep cuts tensor 4, which trains the offices' layers, errs 7 to 35% more. What that costs in learning was not measured.

pythia-160m needs 8 bits for tensor 1. With 6.8, three of its four errors fell, and one rose from 20 to 34%. But a second run with one code for tensor 1 in both arms swung as far, each way. So an 8-bit tensor keeps the usual code.

## A whole job

`splitlap run` of distilgpt2, two offices and 49,168 tokens, on links of 1.5 Mbit/s, 150 ms and 0.3% under the packet shaper. The job chose the code by itself. Three seeds, on two cores that had other work.

| | seconds | tokens/s while training | gain in nats |
|---|---|---|---|
| Before (ee357215) | 168, 167, 182 | 380, 382, 362 | 0.211, 0.206, 0.216 |
| **59.6% of the bytes** | 134, 147, 143 | 516, 480, 481 | 0.211, 0.208, 0.215 |
| 55% | 129, 137 | 541, 510 | 0.205, 0.201 |

That is 1.31 times the pace, where the bytes alone would give 1.68. Contributions and held-out tensors are no smaller, and `plan` says that the one server's core now binds.

## What else failed, or was left

- At first no row could have under one bit a value, or more noise than 8% of its power, for the sake of screening. Nearly half of tensor 3's rows sat at that floor. Screening reads single rows only among the longest, which get the most bits anyway.
- A massive row takes three or four stages. Each began from a fixed state and cut the tails short, so a few values stayed wrong through all of them, with ten times the others' error. A stage now has a free first byte, and among several its scale covers the peak.
- Screening's bar for a trip's summed error was the codec's error on noise, which here is several times that on text. It now takes the scatter of the trip's own errors, between the usual bar and 15%.
- A basis fitted to public text was not built. It would cost a server a product of 2,048 by 2,048 for each row, and would have to be sent to every office for each cut.
- The cut is chosen before this code is, and still counts the usual bytes.
