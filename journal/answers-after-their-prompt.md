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

## What a second test found

It laid out 23 kinds of chat under the published templates and three under nine of its own, and read Parquet as `datasets` 5.3 writes it.

| find | cause | now |
|---|---|---|
| All 8 tool chats in two Parquet files were skipped as "not a list of objects", as in 0.2.0. | `datasets` gives objects whose keys differ Arrow's JSON type, which was read as a string. | Values are read by their Arrow type. So a null in JSON is kept, and a map is an object. |
| A Parquet message with null content was skipped, which 0.2.0 read. | The null was dropped as padding. | A message keeps its nulls. |
| An answer with only `</think>` closed its thought twice under 10 templates, and was skipped under 19. | A model's logged output lacks the tag that its prompt had. | A closing tag at either end of a line ends reasoning. One inside a line may be a mention, and stays text. |
| An empty thought was learnt again after a prompt's closed one. | Only a thought with words was looked at. | It is dropped there, and stays as written elsewhere. |
| Reasoning was skipped where the prompt differs from the header by a space. | Any difference was taken for a closed thought. | Spaces do not count. |

**False reasons.** Three more kinds of chat were skipped wrongly. Of 2,622 layouts under 114 templates, the cures changed only Inkling's and DeepSeek-V3's.

| skipped | cause | cure |
|---|---|---|
| Reasoning, where a phrase opens the thought | The marks part the phrase. | The reasoning is looked for in the true answer, and the rest is marked without it. |
| 12 kinds of chat under Inkling | The token after each part of an answer was taken for its stop. 0.2.0 taught only the first part. | A token that also stands between a thought and its answer comes last among the candidates. |
| Calls under DeepSeek-V3 | It joins arguments to a string. | A probe shows that, and they are given as JSON. Its template writes no tool's definition, which is now the reason given. |

