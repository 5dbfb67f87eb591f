# A run trained on an excluded file while it rewrote the shares

**Found by** the independent retest of dealt text. With 20 MB, that took 16 s.

**Cause.** A client heard of an exclusion only once its share was written anew.

**Fix.** At its first doubt the run puts a hidden file in each client's folder, and a client sends nothing while that is there. A run that fails or is killed leaves it, and the next whole look removes it. A change to the top ignore file also ends the rest between two looks.

**Test.** `test_a_client_sends_nothing_while_its_share_is_rewritten`. In the first case no trip of excluded text was applied over a second after the exclusion.

**Cost.** Training stands still for the withdrawal: 21 s in that case, on two busy cores. Every client makes one more `stat` before each tensor.
