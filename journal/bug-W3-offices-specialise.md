# W3: offices that specialised left a model that did not work

**Found by** the independent test of the model. Four offices each had one answer, which a key word decides. The export got 25 to 54% right, and plain training 100%.

**Cause.** Between merges, which followed the clock, each office's own copy of the client block learnt to tell the servers its answer. The export had a mean of those copies that the server block had never met.

**Fix.** In 0.2.0 the servers step the shared block on summed gradients, [every few versions](merges.md). An office's own steps are a twentieth as long, and each merge undoes them. That was kept.

**Test.** `test_system_specialists.py` is the harder case, in which 40% of the key words are random. It gave 100% in three runs. With whole own steps and no merges between checkpoints, as released, it gave 34%.
It has since been put in lockstep, with a fixed merge period, so that a machine's load changes only the rounding. The rows and the bar of 80% are the same. It gives 100%, and 33% with the release's rule.
So no test now runs this task in overlap.

**Afterwards.** The first case needed pseudonyms off, and the export asked through its chat template. Without the template it gave 0 to 100%, which shows nothing about this bug.
With the template it gave 100% at each of three seeds, and in sync mode.
The harder case, at 4,000 rows an office and sequences of 512, gave 89, 89, 93 and 99% in four runs, where plain training on sequences of 128 gives 100%. The likely reason is that a sequence then holds 22 rows with one answer,
so all but the first can [copy it from a neighbour](chats-and-packing.md#do-neighbours-need-masking). At most eight rows a sequence gave 98% in one run, which is within that spread, so it was not kept. Offices of unequal size [fare worse](bug-packed-chats-copy-answers.md). Left to try: a mask between chats.

**Cost.** Lockstep waits one more round trip for each merge.
