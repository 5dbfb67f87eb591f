# `recover` gave up saved work that only silent servers had

**Found by** the review of what the docs admit, which [found no cure](checkpoints-that-no-rule-can-keep.md). The review of the known bugs saw one.

**Cause.** A recovery went on from whatever folders it was given. If all three holders of a later save were down, the others saved past it. Waiting for every server had been tried, and refused the ordinary recovery.

**Fix.** A save has three holders, so the word of all servers but two includes one of them. A word is an answer, a waiting server's report, or a folder. With less, `recover` refuses, and `--checkpoint N` says that the rest may go. A tier of three or fewer needs no such rule, since it cannot save without the silent ones.

Two gaps remain. An old copy of a folder passes for its server's word. And a running holder that had yet to see the last commit, by under one look at the registry, does not tell of it.

**Tests.** `test_saved_work_that_only_silent_servers_could_have_is_not_given_up_unasked`.

**Cost.** With most servers stopped, as for a move to another etcd, the operator gives their folders or `--checkpoint`.
