# Ratings, sources and unread fields

**The problem.** A row with `"rating": "thumbs_down"` was taught as right, and the tuned model then gave that wrong advice where the base had not.
A chat's `documents` and `context` were dropped, so answers that quote them were taught as things to say from memory. The report named neither.
Three earlier fixes had each added one more known field (`bugs/row-weight-ignored.md`, `bugs/rows-lost-their-sources-and-marks.md`). The cause was the default: an unknown field was ignored.

## Naming what is not read

| Option | Outcome |
|---|---|
| A list of the names that are read | Rejected by reasoning. A known name is often not read: `output` beside `messages`, or a second answer. |
| Record which keys the parser looks at | Rejected by reasoning. It looks at many that it then passes over. |
| A field is read if its name is known and its text is in the chat, or it is a mark that was obeyed | **Chosen** (`records/formats/chat_file.py`). It checks the result, so a new layout cannot forget it. |

It costs a line in the report for nearly every real export, since those have ids and times.

## Ratings

`records/ratings.py` is the one reader. It knows a field by the words in its name, and takes a value only if that can mean one thing.

- **Numbers.** Open WebUI's thumb up is 1, and so is one star of five. Guessing a scale from the file's other rows was rejected: a file of ones and fives and a file of ones can both be stars. So only a negative number is understood, and the rest are held back. Open WebUI's own layout is known, and its 1 counts.
- **`"label": 0`** was taught, as the number of a class. Files for KTO also write false so. It is now held back, which costs a file of classes its class 0 until the field is renamed.
- **A correction** marks its answer as bad, but is not taught in its place: it is as often a remark as a whole answer.
- **A log with a row for each turn** repeats a bad answer in later rows without its rating. Those copies are masked, within one file and in its order.
- **A wrong guess.** Matching "accepted" anywhere in a name took OpenAI's `accepted_prediction_tokens: 0` for a bad rating. Names that end in `tokens`, `id`, `by`, `at` and the like rate nothing.
- **ChatGPT's export** stays unread. Its thumbs are in another file, so reading it would teach the very answers that this set out to stop.

A rating under a name such as `x7`, with a value such as 2, is still taught. Its field is named.

## Sources

Documents hang on their question, and not on the chat. Every digest, family and edit is worked out from messages, so none needed a change, and a chat without documents keeps its digest.
They go to the template's `documents` if a probe shows that it writes them, and otherwise before the question. Other template variables are named and not passed on, since a row could otherwise set `bos_token` or the template itself.

## Reasoning

A template that takes reasoning only as a typed part of the content was taught `<think>` in plain letters, under its own prompt that asks for `[THINK]`. Parts are now probed too.
Where a template has no place for reasoning, and neither it nor the tokenizer has `<think>`, splitlap used to invent those tags. Now the answer is learnt as stock `transformers` lays it out, and the report names the row.
Skipping such rows was rejected: it would lose every answer of a front end that logs reasoning. The plain template for base models is splitlap's own, and keeps its tags.
