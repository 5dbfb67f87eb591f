# Trips of a few lengths, and chats of several rows

**Problem.** Every trip had `train.sequence_length` tokens. [Loosely packed chats](bugs/timed-job-of-few-chats-learns-less.md) were mostly padding, and a chat of over 512 tokens was skipped.
An office with only "read this opinion and answer" had no usable text. Raising the length would have made every trip long.

## The design, and what was rejected by argument

| question | chosen | not chosen |
|---|---|---|
| How a server learns a trip's length | The payload's size, from a short list of lengths | Exact lengths: trips could hardly share a pass, and the network would see each chat's size. |
| How a long chat is stored | Several rows of the usual width, with a mark on each later one | Rows as wide as the longest chat: eight times the disk for prose at 4,096. A new format: stored snapshots would be made again. |
| How a snapshot is made before the length is known | It takes every chat of up to 8,192 tokens, and is made again only if the derived length leaves one out | Waiting for the length: the search for names would start later. |
| What an outlier is | Fewer than three chats in the whole job | A share of the chats: a small office's task would go. |
| An office's memory | A long trip's graph is made again for its backward pass | A window that fits the longest graphs: it would slow prose. |
| A server's budget | Each credit reserves the longest trip | Credit by size, which changes the rule that accepted work is never dropped. |

Lanes count a trip's cost by its length, or a server with long chats would look slow or hung. Admission uses the pace of the trips that really come.

## What failed

Counting the padding after prose like that after chats would also have shortened the shared block's step, most with many small offices. `test_system_mathematics.py` failed by up to 9%, from that and from the later merges together.
It is now a count of its own, which only delays a merge.

## Figures

`splitlap run` on pythia-14m, with default links, one server of one core and all nodes on three cores. The two sides also differ by other changes to the server, so the times are only a guide.

| text | before | after |
|---|---|---|
| 400 short chats at five offices, three seeds | 49, 39, 36 s | 36, 30, 29 s |
| 80,000 tokens of prose at eight | 46 s | 40 s |
| That prose, and a ninth office with four chats. It derived 1,024 | | 46 s |
| 20 chats of 3,000 to 6,000 characters. It derived 2,048 | No usable text | 19 s, or 42 s with pseudonyms |
| 200 of them | | 76 s |

Short chats gain little there, since round trips limit so small a model. One run cannot show whether the third row's prose was slower.

By `init`, `invite`, `server` and `client`, two layers of phi-1_5's shape with random weights derived 4,096 for twelve chats beside a little prose. The job took 146 s. The office peaked at 1,907 MiB, with a window of 7.

**A false alarm.** The short chats' held-out loss was higher at each of the first three seeds. Over eight runs it was 0.55 with padding and 0.67 without, and runs ranged from 0.39 to 0.90.
In lockstep, five seeds gave 0.66 and 0.61. The codec's error in one trip's gradient is smaller without padding: 0.17 against 0.25 on pythia-14m, and 0.16 against 0.22 on SmolLM2-135M-Instruct.
Coding 8 or 16 rows twice, in place of 4, gained almost nothing.

**Left.** `plan`, `check` and the recipe still take every trip for one of prose. An office's patience does not grow with a long trip's compute, which may matter at a deep cut.

**Since then** the length [no longer depends on the offices' chats](bugs/late-offices-long-chats-skipped.md), and each office reserves only its own longest trip.
