# An answer is learnt whole, after its own prompt

**The problem.** A finished chat was rendered, and the loss began where it left the generation prompt. A prompt that ends in `<think>` was then never trained on: 0 of 40 answers followed it.
Parts were looked for as substrings, so a dropped tool call passed if its name stood elsewhere, and its arguments were never looked for. Reasoning between tags was skipped as a forged control token,
and `strip()` took an answer's first indent. The servers' rehearsal had its own copy of the layout, with the first fault.

**The rule.** An example is the prompt's own tokens, then what the model must write. `learning/chat_layout.py` builds it for offices and for rehearsal.

## Options

| question | option | outcome |
|---|---|---|
| The finished chat does not begin with its prompt | Skip it | Not built. It would lose every plain pair under 21 of 114 published templates, DeepSeek-R1's among them. |
| | Take the open thought out of the exported template | Not built. It would switch a reasoning model's thinking off for every question. |
| | Render the answer after a stand-in question, and close any thought that the prompt opened | Chosen. It also covers Mistral, which moves the system prompt to the last question. |
| Is each part there? | Change one part at a time, and see that the text changes | Not built. It costs a rendering for each part, and passes a template that drops half of one. |
| | Put a numbered mark after each word, render once more, and count | Chosen. The marks are digits, so a number in a call stays a number. |
| A token spans the prompt's end, as a line break and an indent can | Encode the answer apart, only then | Chosen. Always doing so would change ordinary chats under SentencePiece. |

A template with no generation prompt now has the answer's header learnt, since the model must write it. Ids of calls need not be written if the replies are in order, since most templates drop them.

## Results

The 114 templates in TRL 1.21.1 that take plain text, less its variants for training, each with a byte tokenizer. Each cell is right, after a wrong prompt, and skipped.

| chat | 0.2.0 | now |
|---|---|---|
| A pair; with a system prompt; two exchanges (each alike) | 93, 21, 0 | 114, 0, 0 |
| Reasoning in a field | 93, 12, 9 | 101, 0, 13 |
| Reasoning between tags | 64, 3, 47 | 101, 0, 13 |
| A tool call and its reply | 65, 14, 35 | 78, 0, 36 |

Of the 13, twelve ask with a closed thought, and one ends the thought with a stop token. Most of the 36 write no tool calls. DeepSeek's eight do, but not from the form that `transformers` documents, so those chats are skipped.

Under SmolLM2's template, 2,400 ordinary chats and the rehearsal chats have the very tokens and losses of 0.2.0. The release fails all 36 seeds of `test_random_chats.py`.

**Cost,** in tokens a second on one core, one run each: pairs 156,000 before and 160,000 after; five exchanges 89,000 and 58,000; one chat of 1,000 messages in one sequence, 816 and 543.

## Tables

Arrow pads a column's objects with nulls, which were taught as arguments. Nulls in Parquet's objects are now dropped. The file cannot tell a meant null from padding, so write such arguments as a JSON string.
A cell of several lines keeps its first indent, and each row whose `rejected` answer is left out is named.
