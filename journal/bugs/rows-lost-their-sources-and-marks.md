# Rows lost their sources, marks and messages

**Found by** the independent test of the office's commands, with `preview` and real jobs. The report named none of it.

| it showed as | cause | fix |
|---|---|---|
| 46 of 46 answers were learnt without their contract or context | An empty `completion` column, an answer that is a message and a prompt that is a list each took a path that left the sources out | One function gives a row's question for every layout. Messages that lack a part of it are skipped and named. |
| 45 of 50 rows that were marked off were learnt | Marks were read for chats alone, compared with "0", and only the first one of a message | One test for all marks, of which any may say no |
| 38 answers were learnt as raw JSON | A table's `prompt`, `completion` and `chosen` were never decoded | A cell that is a list of valid messages is read as one |

**Tests.** `tests/records/test_rows_as_meant.py`.

**Cost.** An answer that is meant to be a list of chat messages, as text, is now read as messages.
