# The name detector runs in C, and gives the same tags

## The problem

An office with 57M tokens searched for names for ten hours on four cores. The detector took 7.4 times the time of its int8 products.
Its other steps run in double precision, so that [another processor gives the same tags](bugs/new-box-other-processor.md), and each product converted to single precision and back.

## Options

| | gain | why not |
|---|---|---|
| ONNX Runtime in int8 (an earlier study) | 3.06x | Tags would depend on the processor again. |
| `wide.c` (the same study) | 2.26x | The same. |
| Integers in every step | not built | Other tags, so a lost snapshot could not be made again, and every rate would need measuring afresh. |
| Skipping the zeros after GELU | not built | I guessed that 90% round to zero. Half do, and only 20% of the cells of four that one lane multiplies. |
| C that rounds exactly as torch does | below | Chosen. The old code is its twin, and stored tags stay good. |

Double precision was not the cost. Attention has 2% of the multiply-adds, and GELU needs it only where a rough value falls near the middle of two counts.

torch's rounding was found by trial, on four inputs of 499 by 3,072. It fuses the multiply and the add, both in rounding an input and in scaling a sum.
Without the first, two of the four inputs had a wrong row. Without the second, a quarter of all outputs were off in the last bit.

## Steps

Milliseconds for a window of 96 pieces, on one virtual core of a fully loaded Zen 5. Each is the better of two passes over 51 windows of court opinions. All gave the same tags.
torch took 127 in the run of the first row, and 143 in that of the second.

| | VNNI | AVX-512 without it | AVX2 |
|---|---|---|---|
| Kernels inside `transformers`' modules | 61.5 | 74.1 | 118.0 |
| One caller for a layer, with query, key and value as one product, and prefetching | 49.5 | 70.3 | 113.9 |

In the second step Python's share fell from 14 to 9 ms, attention from 9.8 to 7.3, the norms from 3.4 to 2.4, and the joined product from 11.6 to 10.0.
The products now take 31 ms, against a floor of 28. So a window is at 1.8 times its floor.

Limited to AVX2, torch took 201 ms and the kernels 123. AVX2 needs two multiplications for each product of bytes, the second only to widen it.
The kernel adds 16 of them in int16 first, wherever the lengths of the two vectors prove that the sum fits. That fails in 8% of the tiles after attention, and under 0.1% of the others.
Its products take 84 ms against a floor of 56, so 3x is out of reach there without fewer bits. AVX-VNNI, which newer desktops have, was not built.

On the frozen corpora all 3,211 windows got the tags that they had, and so every count of errors is the same.

| `preview` of 101,084 tokens on one core, start-up included, one run each | tokens a second before | after |
|---|---|---|
| VNNI | 1,157 | 2,397 |
| AVX2 | 628 | 1,178 |

`plan` had 450 tokens a second for a core, from a slower run with AVX2. It is scaled by the last row's ratio, to 850.

## The rest of preparation

With a pattern in place of the detector, in processor seconds. Before and after ran side by side on two busy cores, once, and made the same snapshot.

| | before | after |
|---|---|---|
| 1.4 MB of opinions | 16.8 | 15.8 |
| One table of 5,000 rows | 15.0 | 12.8 |
| 2,000 chats | 25.3 | 19.0 |

A word's language is judged once, a table's rows are laid out once, and a string with no digit skips the patterns for numbers. They were not timed apart.
What is left is spread out: a quarter in patterns, a quarter in `eyecite`, which compiles an expression for most citations, and the rest in rules for each word.
It now [runs beside training](training-on-parts.md), so it was left.
