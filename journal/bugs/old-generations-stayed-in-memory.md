# A server kept its last generation in memory

**Found by** tracing the independent retest's growth of 111 MiB with 300 late offices ([the figures](copies-outside-the-budget.md)), which had been put down to freed heap.

**Cause.** Late offices change the job's text, so the tier regroups. A generation has its own weights, gradients and optimizer, and is a cycle. The server collected once, as the next one loaded, but each office's session referred to the old one until that office had answered.
With one slow office the server therefore held both, until some later full collection. A forced one freed 31 MiB.

**Fix.** A session returns as its generation ends, and the node waits for the office's answer. If anything else still refers to the generation, `server/remains.py` collects at doubling intervals until it is gone, and then trims the heap.

**Test.** `tests/operator/test_old_generations.py`.

**Cost.** One trim for each regrouping, and further collections only while an old generation is alive. Neither was timed apart.

**Measured** on one real server with a budget of 32 MiB, a block of 1.5 MiB and `adapter = "full"`. Four offices trained for 15 s, and 300 light ones then began to join on links of 0.5 Mbit/s. All shared two cores, and in no run were all 300 in one generation by its end.
The docs allow a growth of 62 MiB. Each row is one run.

| | seconds | with a probe of malloc | peak of anonymous MiB, before and after they began | growth |
|---|---|---|---|---|
| Before | 180 | yes | 406 to 505 | 99 |
| Before, with a collection every 10 s | 120 | yes | 424 to 495 | 71 |
| Only trimming the heap at each new peak | 180 | yes | 415 to 505 | 90 |
| That, with no late office | 100 | yes | 429 to 463 | 34 |
| **The fix** | 150 | yes | 428 to 477 | 49 |
| **The fix** | 200 | no | 410 to 490 | 80 |

The most bytes in use fell from 283 to 263 MiB.

**What failed.** Trimming more often gained little, and was dropped. The passes touch about 50 MiB of the heap again within 5 s of any trim.

**Still open.** One of the two runs grew by more than the docs allow. Freed heap remains, and so do two copies of the weights that the budget does not count: the saved ones, and those being scored.
