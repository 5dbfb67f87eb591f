# A quicker `evaluate`

**Problem.** It took 13 minutes for a 135M model on two cores. The aim was four times as quick, with the same figures. It reached 3.2 to 3.3.

SmolLM2-135M-Instruct on two AMD EPYC cores, run alternately with 0.2.0 while other work had the other cores. In seconds:

| input | 0.2.0 | now |
|---|---|---|
| An office's 70 documents, `--tokens 2048` | 138, 141, 144 | 43, 43, 41 |
| 346 kB of opinions, `--tokens 16384` | 248, 270, 257 | 81, 72, 80 |

All 336 answers, the names and the passages were the same, and the losses within 10⁻⁶. A larger folder gains more, since it is [no longer searched](test-folder.md#recognising-an-offices-folder). Much of the gain is from leaving MKL, so Intel processors may gain less.

| reading 512 tokens, one change after another (one run each) | s |
|---|---|
| Stock layers, with the softmax in pieces | 1.20 |
| Products by oneDNN, with weights laid out once | 0.60 |
| Keeping freed memory, which was dropped | 0.60 |
| The fp32 kernel for causal attention | 0.52 |
| Two passes side by side | 0.47 |

Answering the 168 instructions went from about 53 s to 12. Besides oneDNN, it reads the shared system prompt once and no padding, drops rows as they end, and copies no keys. Those were not timed apart. Models with sliding windows or linear attention still use `generate`.

**What is left.** The products run at about 350 GFLOP/s, of perhaps 500. They are 0.40 s of the 0.47, and 6.9 of the 12, where attention takes 2.4 s to read 20 GB of keys and values. So fp32 has little more to give.

**Rejected.** Training's int16 kernel, tried in a script that was not kept, read in 0.30 s against 0.50, and answered in 9.5. But it changed 12 of the 168 answers, and `evaluate` is the check on that very rounding. Keeping the base model's answers would help only a second run.
