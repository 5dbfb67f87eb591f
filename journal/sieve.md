# The detector reads only likely words to the end

## The problem

The largest office needed 3.6 hours to find the names in 250 MB. [Overlapping the waits](preparation-time.md) had gained 1.18x.

**The limit.** A piece costs 85M multiply-adds, and a megabyte has 210,000 pieces. A Zen 5 core with VNNI makes about 290G a second, so the products alone take 61 s a megabyte. A profile of 0.6 MB gave the detector 91 s a megabyte, the rules 17 and the rest 5. So a perfect kernel could gain 1.4x, and twice needs fewer products, and so other tags.

## What was tried

In court opinions 8% of the words have a capital, and an ordinary word in lower case was clearly a name 4 times in 32,064. A linear unit on the states after two layers finds the lower-case words that would get a tag as well as one after four does: at the same threshold it lost 4 and 3 of 946 clear ones.

Each row tags the same 100 kB of opinions once, on one core. The whole model replaces 226 words there. Adding a full stop to each window changes 2 of them, through the rounding alone.

| after layer | which words go on | pieces kept | seconds | no longer replaced | newly replaced |
|---|---|---|---|---|---|
| The whole model | | 100% | 8.5 | | |
| 2 | The likely ones | 15% | 3.9 | 7 | 35 |
| 4 | The likely ones | 15% | 4.3 | 6 | 24 |
| **2** | **With a neighbour on each side** | 32% | 4.5 | 7 | 8 |
| 2 | With two | 42% | 4.8 | 4 | 6 |
| 3 | With one | 31% | 4.4 | 3 | 7 |
| 3 | With one, until layer 7 | 14% | 4.7 | 4 | 19 |

The words that were lost are such as "Revised Statutes", "copartners" and "Rouen". Time falls less than the pieces do, since 12 layers take about 4 ms plus 0.28 ms a piece: the weights come from memory for each window.

- **Sieving every window missed names.** On the tuning halves, informal posts lost 16 names in place of 14, and notes in lower case 4 in place of 3. So a window of which over half would go on is read whole. That restored both counts, and means that **shorthand notes gain nothing.**
- Initials and words such as "Court" then stopped counting as likely, unless a name is beside them. That took the pieces kept from 36% to 25%.
- Running several windows through a layer at once would save most of the 4 ms. It changes the tagger's interface and the C, and was not built.
- The patterns take 9 s a megabyte, and none of them over 0.9. They now run in another process for all parts but the first.

## Speed

`benchmarks.pseudonyms.preparation` on court opinions, in MB/s, three runs of each commit in turn on a quiet machine. That was before the last two rules of the sieve.

| | before | after | ratio of the medians |
|---|---|---|---|
| One core, 0.7 MB | 0.0041 to 0.0045 | 0.0084 to 0.0086 | 1.95 |
| Four cores, 3.4 MB, the sieve alone | 0.0144 to 0.0157 | 0.0248 to 0.0253 | 1.67 |
| With the patterns in another process | 0.0142 to 0.0156 | 0.0259 to 0.0267 | 1.78 |

Limiting torch to AVX2 hardly changed either, so that machine seems to have lacked AVX-512. Four cores were 3.2 busy: the first part, a third of this text, is replaced with nothing beside it.

## Errors

`benchmarks.pseudonyms.detection`, on the halves that nothing was fitted to. Every count of missed identifiers is as it was. Needless replacements rose, and `errors.json` was raised to match.

| | missed, before and after | words replaced needlessly, before | after |
|---|---|---|---|
| TAB | 1 of 155 | 277 of 39,577 | 303 |
| WNUT | 17 of 198 | 1,911 of 9,887 | 1,932 |
| Notes | 2 of 532 | 17 of 2,505 | 17 |
| Notes in lower case | 3 of 532 | 57 | 59 |

**Those corpora flatter the sieve,** since their hard names are in windows that are read whole. So each note was also set between two sentences of an opinion. Names missed, in one run each:

| | fresh notes, of 532 | tuning notes, of 749 | fresh in lower case | ms a window of opinions |
|---|---|---|---|---|
| The whole model | 3 | 3 | 26 | 43 |
| The sieve | 7 | 3 | 22 | 20 to 21 |
| With six neighbours for a word that is also a name | 7 | 3 | | the same |
| Read again whole if the probe sees any name that the model does not | 4 | 3 | | 30 |
| **The same, for an ordinary word with a capital and no other tag** | 5 | | | 22 |

The last was chosen on the fresh notes, so its 5 is no independent figure. The two more are "Sol", "Chad" and "Art", less "Van". A name that is also a word, in a terse line amid edited prose, is probably missed a little more often than before.

An office that is upgraded searches its text again for its next job, since a rebuilt snapshot must not depend on which tags were kept. Stored snapshots open as they did.
