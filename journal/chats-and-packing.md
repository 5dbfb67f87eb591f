# Chats and packing

## The problem

The first release packed every document end to end. At its default of 128 tokens, 38% of the answer
tokens of short chats were learnt without their whole question, and all of those in long ones. Pairs
ignored the chat template. A tool call became an empty answer, and a weight of 0 was ignored. None
of this showed in the loss.

## Do neighbours need masking?

This study's conclusion was wrong, and [chats are now run apart](bugs/packed-chats-copy-answers.md).

At first a chat saw those before it in its sequence. The fear was
that a model copies the form of an answer from a neighbour, and never learns to give it alone.

`benchmarks/studies/neighbours.py` makes that as easy as it can. Half of its chats ask for one odd
form (`04/05 | Falk, A.`), and half go on with a sentence from a court's opinion. It trains
SmolLM2-135M-Instruct in one process with stock transformers: LoRA of rank 16, Adam at 5e-4, one
sequence of 512 tokens a step. It scores 80 unseen chats of each kind, each with no neighbour in view.
Each cell has two seeds.

| sequences | packing | loss on the form | exact, of 80 | loss on prose |
|---|---|---|---|---|
| 15 | packed (chosen) | 1.209, 1.218 | 0, 0 | 3.402, 3.444 |
| | packed and masked | 0.576, 0.647 | 11, 12 | 3.406, 3.413 |
| | one chat a sequence | 1.207, 1.192 | 2, 0 | 3.709, 3.709 |
| 40 | packed | 0.067, 0.082 | 65, 60 | 3.199, 3.190 |
| | packed and masked | 0.054, 0.057 | 68, 67 | 3.213, 3.202 |
| | one chat a sequence | 0.284, 0.597 | 32, 33 | 3.333, 3.365 |
| 100 | packed | 0.021, 0.021 | 74, 74 | 3.134, 3.165 |
| | packed and masked | 0.020, 0.024 | 74, 74 | 3.133, 3.144 |
| | one chat a sequence | 0.103, 0.162 | 58, 51 | 3.265, 3.280 |

The copying is real, but it only delays. The first chat of each sequence has nobody to copy from,
and teaches the form. By 100 sequences the difference is within the seeds', and one office has more
text than that. The only way to isolate chats without a mask, one to a sequence, is far worse for
the same trips. So chats were packed, and not masked. A job of a few dozen sequences would gain from
a mask. Larger models were not measured, and they copy better.

## Filling sequences

Padding crosses the link at the price of text. This is its share of sequences of 512, for 10,000
chats of random lengths:

| lengths | one a sequence | in arrival order | best fit, longest first | subset sum (chosen) |
|---|---|---|---|---|
| 60-90 | 85.5% | 8.0% | 4.2% | 0.2% |
| 110-190 | 70.9% | 13.5% | 5.2% | 4.8% |
| 30-320 | 66.2% | 21.6% | 0.3% | 0.0% |
| log-normal round 120 | 72.0% | 18.2% | 0.3% | 0.0% |
| 150-512 | 35.5% | 26.3% | 9.0% | 9.6% |

We expected best fit to be enough, but one task's chats are all about as long, which is its weak
case. The chosen packer takes the longest chat from a pool of 128 sequences' worth, and fills the
rest as exactly as it can. It needs no list of all the chats, and took about a second for 10,000.
Pools of 32 and 512 were within 0.3 points of it. Prose could fill the last gaps, but as scraps with
no context, so it has sequences of its own.

## Finding the answers

The release wrapped each answer in two reserved characters, and rendered the chat once. That cannot
find a tool call, nor what a template itself writes into the answer, such as Qwen3's empty `<think>`.

Now each answer is the difference between two renderings: the chat before it with the generation
prompt, and the chat up to it. We had rejected that as quadratic, and as wrong for templates that
rewrite earlier turns. But a chat is now cut to one sequence, which bounds the cost (0.4 to 2 ms
for four messages). And a template that rewrites turns is exactly where one rendering is wrong: the
earlier answers lose their reasoning. There each answer gets an example of its own.

We tried 30 published templates, as TRL ships them, on a byte tokenizer. All gave the answers of a
plain chat with their ends of turn. Reasoning was learnt with 28, and skipped by name with
DeepSeek's two. A tool call was learnt with 12, and skipped by name with the others, most of which
have no tools.

Llama 3.2's template crashed because transformers turns a function that is passed to a template
into a string. The fixed date is now a macro put before the template.

## Decided by argument

- **A pair is a chat,** on a base model too. The release joined the two with a line break. An export
  has one template and cannot know what the offices had, so two layouts would make one of them wrong.
- **The parts of a long chat do not overlap.** Repeating earlier turns would give later answers
  more context, and could double the trips. A chat whose later questions lean on a long first
  message loses that message, and needs a longer sequence.
- **Text that quotes a control token is skipped.** Reading it as the token would put a loss on the
  questions of a chat that was laid out beforehand, and let it be cut like prose.
- **A sequence that opens with the start token then repeats the last token of the one before.** It
  costs one place in 512, and no token is predicted from the start token in the middle of a sentence.

## The word cache went

For 4.2 million tokens of opinions, with pythia-14m's tokenizer, it took 2.2 s of a core, where the
library takes 8.7 s. That is four times as fast, and does not matter. In `skewed` the largest office
has 15% of that corpus, so the cache saved it 1 s, of a run of two to ten minutes. `busy` saves
less. The cache was last in the parent
of "Keep chats whole, and export the template and stop tokens that were trained".

It also cut long documents into pieces. Without that, documents of a million characters take
570 MiB while four cores tokenise them, as they always did with tokenizers that it did not suit.
