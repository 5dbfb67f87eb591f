# An office trains on the parts of its text that are ready

## The problem

The largest office has 57M tokens, and found its names for ten hours before its first trip. That is 0.43 days of a job that should take one. [A quicker detector](detector-kernels.md) still leaves hours.

## Numbers for text that is not ready

| option | why not |
|---|---|
| Fix every micro-batch's number first | Pseudonyms change the count of tokens, so each part would need padding or withdrawals. The digest that shows a remade snapshot to be the same is not known either. Not built. |
| A message that adds a part within a session | It would be a second way for the ledger to change. Not built. |
| Add each part as a reread's text is added, and dial again | Chosen. The ledger's chain of digests already covers old disks, twins and rollbacks. It gains an estimate of what is `pending`. |

Parts double up to an eighth of the folder, so the largest office dials again about a dozen times. Each time its trips in flight are sent again.

A restart makes the parts again from the first, with the kept tags, and stores only those beyond its own. Going on as a reread would have been less code, but the key and the repeats would differ, and a later wipe could not make that snapshot.
That way is taken only if the folder has changed.

## Pacing

In the simulator, one office has 200 micro-batches. Another has 800, in parts of 100, 100, 200 and 400, four seconds apart. The small one's trips among the job's first:

| | 125 | 250 | 500 |
|---|---|---|---|
| The large office is ready at the start | 34 | 58 | 106 |
| The plan's clock waits while it dials again, alone | 83 | 144 | 162 |
| Its pending text counts as work left, alone | 48 | 78 | 128 |
| Both | 40 | 65 | 108 |

I had taken the second change to be enough. But while the large office was between sessions, the clock jumped to the others, and gave them a new lead at each part.
It now waits up to five seconds, once for each part. An office that has nothing ready holds nobody back.

## Names that recur

One pass replaces an uncommon word everywhere if a third of its uses in the whole folder are tagged. In 20 MB of court opinions, a first part of 1.58 MB has 1,984 uncommon words.

| windows of the rest that are searched for each word | MB |
|---|---|
| All, which is exact | 9.0 |
| 16 | 3.8 |
| 8 | 2.5 |
| 4 | 1.6 |

The exact way grows with the folder, so it would still take half of the wait. Replacing every undecided word would cost the first parts their terms of art. So 16 are drawn, and a lower share is enough in a sample.

`benchmarks.pseudonyms.in_parts` compared ten parts with one pass, over 3.4M words:

| uses for each tagged one, at most | words left that one pass replaces | words replaced besides | chance of missing a name at exactly a third, from 16 uses and one untagged (arithmetic) |
|---|---|---|---|
| 8 | 0 | 22 | 6% |
| 24, chosen | 0 | 273 | 0.15% |

Opinions are edited prose. No large folder of shorthand notes was at hand.
[Labels](labels-and-names.md) are not sampled. Every chat with a closed set of answers, and every text with such a word, is searched before the first part. A folder that is all such chats therefore gains little.

## What it gains and costs

The opinions, with each line's words shuffled, made a folder of 229 MB and 57M tokens by the estimate. With a pattern in place of the detector, its first part was sealed after 270 s on one core, within 976 MiB.
It had asked for the tags of 10.6 MB. One core tags 10.2 kB a second, so four would add 260 s: about nine minutes in all. The later parts were not made at that size.

Preparation is a thread, since a process would need the reading's state. One layer of phi-1_5 on two busy cores, for eight seconds each:

| beside it | a trip, ms | kB prepared a second |
|---|---|---|
| Nothing | 377 | |
| The detector | 778 | 11.8 |
| The same at niceness 10, with threads switched every 0.1 ms | 609 | 8.4 |
| The rules, in Python | 1,097 | 248 |
| At niceness 10 | 1,377 | 236 |
| With threads switched every 0.1 ms | 839 | 233 |
| Both | 771 | 247 |

So an office whose own box sets the job's pace still loses about half of the time that it prepares. One that waits for its link or the servers loses little.

## Memory

Text that is wrapped at 80 columns takes about ten times its size while it is read. The families' table of lines was a third of that, and is now dropped before training starts.
The watch on exclusions and the hourly look at the folder decoded every line's digest to get the files' names. For 3.9 MB of such text that took 23 MB, and now takes 0.1.

## A preparation that hangs

A job waits for an office's last part, and only an absent office's grace runs out. So one whose thread hung, while its connection stayed, kept the job open for ever.
It now hangs up after ten minutes with no document read, no window searched and no trip made, and stays away until the thread goes on.
A limit at the servers was rejected by reasoning: they see a part every few hours, and cannot tell slow from stuck.
