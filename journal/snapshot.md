# The snapshot

## The problem

The ledger says which micro-batches were applied by their numbers. So a number must mean the same
tokens after a restart, after someone edits a file, and after the disk is replaced. The snapshot is
also made before the first update, so its cost counts in the time to quality.

## Layout

These were decided by argument, and the alternatives were not built.

- **Documents are ordered by a hash of their tokens,** not by file name. A folder restored from a
  backup under other names gives the same digest. It costs a scratch file as large as the snapshot.
- **The same hash picks the held-out documents.** A template letter filed twice cannot be on both
  sides, and both modes and all seeds are scored on the same text. A plain "hash below 5%" rule
  would leave most offices of four documents with nothing held out, so a budget of tokens is filled.
- **Sequences overlap by one token,** so the first token of each is predicted too. The top bit of
  a token says that it has no loss, which covers prompts, start tokens and padding alike.
- **One file with its checksum at the end,** so one rename commits it. Verifying takes 0.6 s for
  1 GB of text.
- **Chats are packed whole:** see [chats and packing](chats-and-packing.md).

## Tokenising

This and the next section are the first release's. [Chats and packing](chats-and-packing.md) and
[the export](export.md) say why both changed.

We expected loading the tokenizer to be the cost. Read straight from `tokenizer.json`, it loads in
0.09-0.18 s, where importing the chat-template module of `transformers` alone took 2.0 s. The real
cost was encoding, at 1-2 MB/s a core: 3.9 s for the largest of 16 clients.

Legal prose repeats its words, and tokenizers of GPT-2's kind never merge across a lone space. So
each distinct word can be encoded once. That is Python, and holds the interpreter's lock.

Seconds for the 20 MB of opinions with pythia-14m's tokenizer, on a shared AMD EPYC machine:

| Option | 1 core | 2 cores | 4 cores |
|---|---|---|---|
| The library in every thread (commit 2e6c1a1) | 14.5, 17.3 | 6.4 | 4.4, 4.1 |
| The word cache in every thread (a local patch) | 4.6 | 4.1 | 4.7 |
| The cache in one thread, the library in the others (chosen) | 4.2, 4.2 | 3.2 | 2.7, 3.3 |

All three gave the same digest. The third was fastest at each count, and needs no threshold. More
than 4 cores were not measured. On 4 MB of prose and 20,000 random strings of awkward spaces and
marks, the cache matched the library exactly for pythia, SmolLM2, phi-1.5 and GPT-2. Tokenizers
that cut text in other ways (Qwen2, SentencePiece) use only the library.

Memory went wrong first. 1 GB in one text file, on 4 cores:

| Option | Seconds | Peak MiB |
|---|---|---|
| Documents of a million characters, encoded whole (commit ed1a924) | 101 | 758 |
| Cut into pieces of 16,384 characters, one call each (commit 83da590) | 139 | 208 |
| The same pieces, one call for all of a task's (chosen) | 100 | 277 |

The likely cause of the 139 s is that each call has to win the interpreter's lock back from the
cache's thread.

## Chats

Few templates mark the answers. Rendering each prefix of a chat to find them takes quadratic time,
and fails when a template rewrites earlier turns. So the answers are wrapped in two reserved
characters, rendered once, and unwrapped. With SmolLM2-135M-Instruct the tokens equal those of
`apply_chat_template`.

## Messy files

Seven samples were saved again in 262 ways. No-break spaces, spaces at line ends and spaces round
a CSV cell silently gave other text, and are now removed in one place. A leading space in a JSON
string is kept, since a completion or a piece of code may need it. Encodings are never guessed: a
wrong guess would train on garbled names, where a named file is cured by saving it again.
