# Sharing a link that slows, or that carries a download

**Problem.** [The rule for giving way](bugs/starved-uploads.md) had two expected failures on the model, and real links showed both. On a link that falls to half, the cap of half the old
best rate is no cap. And a download's queue lengthens the round trip as an upload's does, so the office gave way for nothing.

**The rule now.**

- A spell begins only once the free connection has reached 80% of its best rate again. After 30 s in which neither that rate nor the cap was near, the best rate is that of the last 15 s.
- Each heartbeat already carried the server's clock, so its change in one-way delay is known. The office reads the kernel's round trip as the heartbeat arrives, and takes that change off.
  Those acknowledgements came down the same queue with it. A heartbeat now goes ahead of a fragment, in a record of its own, and one that arrives right behind data is not used.
- Loss that goes on at half of the rate counts at once, and not only when the cap has got there. It then ends giving way for five minutes, or until the rate grows.

**Figures.** `benchmarks.studies.sharing`: real channels in namespaces under the packet shaper, tensors of 2 MiB, 10 Mbit/s and 80 ms. Percent of the link over the 200 s after the change, run by run.

| | no rule | before | least of 3 delays | greatest of 3 | that, of heartbeats that came alone | **paired** |
|---|---|---|---|---|---|---|
| A cubic upload gets | 2 | 40, 43 | 44 | 38, 37 | 45, 41 | **40, 40** |
| The same once the link has halved | 4 | 5, 5 | 32 | 28, 20 | 28, 24 | **36, 35** |
| The same at 65% | 4 | 17, 17 | 31 | 25, 28 | 35, 33 | **33, 38** |
| The office gets, beside a cubic download | 97 | 83, 82 | 84 | 91, 91 | 85, 86 | **91, 90** |
| Beside a BBR download, with 1% loss | 92 | 79, 70 | 88 | 89, 91 | 81, 82 | **86, 88** |
| Beside a BBR upload that came first | 49 | 41, 46 | 36 | 35, 36 | 46, 46 | **47, 42** |
| Beside one that came later | 48 | 49, 39 | 38 | 40, 41 | 41, 47 | **46, 43** |
| Alone | 97 | 94, 93 | 94 | 95, 95 | 95, 95 | **94, 95** |
| Alone, with 1% loss | 95 | 93, 93 | 93 | 94, 94 | 93, 93 | **92, 93** |
| Alone, at 20 Mbit/s, 250 ms and 0.5% | 93 | 92, 92 | 66 | 91, 93 | 91, 91 | **91, 90** |
| Alone, once the link has halved | 97 | 96, 96 | 95 | 95, 94 | 94, 95 | **94, 94** |

Expiry is in the last four columns, and is what rows 2 and 3 test. The five minutes are in the last two. The fourth column ran for 160 s.

**What failed.**

- Taking the least recent delay off the least recent round trip, with its sign. A lone office on the far link fell to half. We think that the heartbeats of the emptying had waited for lost packets, so that later ones looked like a queue on the way up.
- The greatest of three mended downloads by luck. A heartbeat that had waited 200 ms behind the server's own tensor also hid a real queue for two seconds.
- Leaving those out lost the gain: a heartbeat comes alone just when the download's queue is short, which the half-second readings of the round trip miss. Hence the pairs.
- Expiry alone cost a fifth beside a BBR upload. An even share looks like a halved link, and after two seconds of giving way BBR needs 40 s to win it back.

**Cost.** Beside a BBR upload the office still gives way once, to learn what it is. So over these 200 s it is no better off than before: it had 46 to 52% in their last minute, against 28 to 51. Alone on a halved link it now pays the 3% that spells cost everywhere.
With the way down always full of its own tensors, no heartbeat comes alone, and the last two stand for the rest. That was not measured.
