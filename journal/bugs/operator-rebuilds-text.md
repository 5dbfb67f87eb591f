# The servers' operator can rebuild the text (open)

**Found by** the project's own study, `benchmarks/studies/leak.py`. From tensor 1 alone 92-93% of tokens come back with one layer at the office, and from tensors 2 and 3 all of them, at any cut.

**Cause.** It follows from split learning. A row of tensor 3 is m(h) − W[label]. The server computed h and has the public head W, so it subtracts and looks up the nearest row. A gradient that teaches the server a token has to identify that token.

**Tried, in earlier experiments whose scripts were not kept.** With enough noise on the tensors to ruin training, 99% of tokens still came back. Mixing sequences failed too. DP-SGD kept 27% of the gain. More layers at the office weaken only the attack on tensor 1. Nothing new was tried this time.

**What helps.** Pseudonyms keep the names that are found out of the tensors altogether. The rest needs servers whose memory the operator cannot read, such as attested enclaves, which is another design.

**Test.** `tests/learning/test_operator_can_read.py` is expected to fail. It gets back every token, through the default codec.
