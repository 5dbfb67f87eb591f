# Training starved an office's other uploads

**Found by** an earlier test of an office's deployment, and shown again with the [transport study](../transport.md). Beside 2 MiB tensors a cubic upload got 1 to 6% of the link, where the manual says about half.
The study's earlier 44% came from links of under 1 Mbit/s, whose queue of 32 packets is many round trips long.

**Cause.** BBR keeps up to two round trips' worth in flight and ignores loss. A queue of one round trip or less then overflows all the time, and cubic takes each loss as a reason to give way.

**Fix** (`wire/sharing.py`). After its full link has lost 3% of its packets, an office gives way for a spell of 60 s. It halves its pace for 2 s, which empties the queue and shows the round trip without one.
Then it lowers its pace while a queue stands above that, down to half of its best rate, and rises when there is none. It stops giving way if loss stays steady at half, since whoever fills the link then ignores loss too.
Every spell ends with at least 15 s uncapped, and more while the best rate still grows.

**Tests.** `tests/wire/test_sharing.py`, on a model of the link, and on a real socket for the kernel's figures. Four cases fail under the second rule below: jitter, two changes of route, and a crowd.

A real office (pythia-14m, fp32, 5 Mbit/s, 100 ms, the packet shaper) left a cubic upload 4, 3 and 4% in three spans of 20 s, and now leaves it 36, 46 and 44%. Both audits were clean.
Over two minutes, with the uncapped times, another real office left one 47% and 42% in two runs. A bare socket under the same rule left 40% at 20 Mbit/s and 80 ms, and 40% at 10 Mbit/s and 20 ms.

**What failed.**

- The first rule acted from the first overflow, and on one reading of the queue. It took BBR's start-up for the link's rate, and the server's bursts for a rival. An office kept 74% of its link alone, and 31% beside a rival.
- The second had no spells, and measured the queue from the kernel's least round trip. The independent test of links found two regressions. A capped office could never show a better rate, so it stayed at half of an old one. And jitter or a longer route looked like a queue that never drained.
- Spells with 8 s between them were too short to find the link's rate beside an upload: the office stayed at 31%.
- Counting lost packets, rather than lossy looks, took one burst for steady loss. The upload was starved for the rest of the spell in two of four traced runs.

That test's cases, with a real office and server in two namespaces, in Mbit/s sent once settled. One run of 140 s each for "now":

| | no rule | the second rule | now |
|---|---|---|---|
| Alone, 1% loss; 1 Mbit/s and 80 ms become 20 Mbit/s and 200 ms | 16.4 | 0.5 | 16.4, after 50 s at 0.5 and 10 s of rising |
| 10 Mbit/s; seven of eight BBR uploads end | 4.9 | 0.7 to 3.1 | 4.7, after 50 s at about 8 |
| Alone, 5 Mbit/s, 1% loss, up to 60 ms of jitter | 4.8 | 2.6 to 4.5 | 4.6 |
| Alone, 5 Mbit/s, 1% loss; 80 ms become 200 ms | 4.8 | 2.6 | 4.7, after 45 s at 2.8 and a later 10 s at 3.2 |

Before the last change, to how steady loss is counted, an office alone sent 4.8 on 5 Mbit/s with 1% loss, as with no rule. On 0.5 Mbit/s it sent 0.45 and 0.42, against 0.48 with no rule and 0.34 and 0.37 under the second.

**Cost.** An office that fills its link alone loses up to 4%, and up to 12% at 0.5 Mbit/s. The first real office above made 27 trips in 15 s where it had made 30. Beside an upload it runs at about half speed.
A route that lengthens during a spell holds the office at half of its old rate until the spell ends. The upload gets a tenth to a third of the link between spells.
An office that has only ever shared its link with a BBR upload gives way more than it need: a bare socket sent 1.7 of 5 Mbit/s, against 2.3 with no rule.

**A link that becomes slower.** An independent retest found uploads starved again there, since half of the old best rate was no cap. The office now forgets that rate after 40 s of a full link at under 45% of it (`test_an_office_leaves_room_on_a_link_that_has_become_slower`). With bare sockets in two namespaces, at 100 ms, 15 Mbit/s became 5. A cubic upload got 0.4 to 0.6 Mbit/s before, in one run of 180 s, and 1.8 to 2.6 from the 60th second of two runs now. Alone, the office kept 4.6 to 4.8. Beside a BBR upload it had 2.0 to 2.5 from then on, with and without the change.

Taking the best of the last 15 s before each spell failed. Beside a BBR upload each cap lowered the next, and the office fell to 0.5 of 5 Mbit/s.

That left a link that falls to about half, and a download's queue. [The next entry](../sharing-a-link.md) replaced this rule.

**Limits.** Only shaped links were measured.
Under the second rule a cubic upload got only 15% at 250 ms with a short queue, and 9% with 0.5% loss, where cubic is poor by itself. Those links, and small tensors, were not measured again.
