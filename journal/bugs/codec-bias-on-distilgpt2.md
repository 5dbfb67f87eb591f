# The codec's bias seemed to pass 10% on distilgpt2

**Found by** the review of what the docs admit, in [a table](../predicted-rows.md) with 11.0 and 11.7%. That estimates the bias from two codings of each trip, after a few steps of Adam.

**Not reproduced** by `benchmarks/studies/codec_bias.py`, which averages 24 codings at the starting weights. With the usual bits, cuts of 1 and 4, three texts of 512 tokens and one of 128, the server's bias was 2.3 to 6.3%, and the office's 2.3 to 8.0%. A fifth bit for tensor 1 took the short text's from 3.7 to 3.4%, so the bits are unchanged.

**Test.** None, since no case fails every time. Trained weights were not measured with 24 codings.
