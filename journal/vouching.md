# Vouching, and the census of an office's chats

## The problem

One guess, whether an answer was *fixed*, decided both what an office reported and what its rounds repeated. Independent tests of 0.5.0 showed it wrong both ways. When it said yes to 24 letters of one form, the export gave 22 clients' illnesses and settlements. When it said no, nine cases ended as "learnt, 0 wrong" with wrong answers.

| guess that was tried before | how it failed |
|---|---|
| Near the right wording ([verdict-by-office](verdict-by-office.md)) | In a form letter, the few wrong tokens are the secrets. |
| Short, in a short chat ([lessons](lessons.md)) | A confidence is as short as a fee. A system prompt makes a fee long. |
| States a fact, by its words ([long-answers](long-answers.md)) | "The baker owes $4,300" states a fact too. |

A lone fee and a lone confidence have the same shape, so no further rule was tried.

## The decision

**What is repeated** is the office's choice, made when its text is read: `records/vouching.py`. A wrong fee is named and can be mended. A leak to 399 offices cannot be taken back.

| way to vouch for a file | verdict |
|---|---|
| An option with a pattern | `client`, `check`, `preview`, `evaluate`, the page and `run` would each need it, and a restart that forgot it would change the split. |
| A file of patterns, like `.splitlapignore` | Hidden, and hard to make on Windows. |
| A folder called `vouched` | Accounts have such folders already. |
| **`.vouched` in the name** | Chosen. Every command sees it, it moves with the file, and a reread notices it. |

Only a row's last answer counts towards two. A log with a row for each turn would otherwise vouch for nearly all of itself. To count shared turns once was not enough, since such a log may put the time in its system prompt, or drop the oldest turns.

A chat whose *question* has a replaced word may be repeated if its answer has none, since labels of cases with names in them need rounds too. It is still not judged.

**What is reported** is a `Census` of the folder's chats. The snapshot has a *roll* of them all, with the documents that teach each, so a chat that was lost, skipped or not replayed still counts. Held-out chats are asked too. To count them as not judged would have named every office that teaches labels.

After 12 micro-batches a check goes on only while that could change the office's state or its lesson, so letters cost what they did. A large office's goes on [in pieces](bugs/checks-had-no-room.md).

The states keep their names, since offices of 0.5.0 decode them. `marking.is_near` stays for the warning beside held-out and test scores, and decides nothing.

## Rows that share an answer

An independent test gave 24 clients eight illnesses, in one file. Each answer then ended several rows, so 22 were vouched for, and the export gave 22 of the 24 illnesses, against 7 with no rounds. That was one run on pythia-14m.

| option | why not |
|---|---|
| Only rows with like questions vouch for each other | "The baker's illness" and "the miller's illness" are as alike as two wordings of one fee. |
| More than two rows | One more threshold. A large office has fifty clients with one diagnosis. |
| Only a name or a repeated row vouches | No leak. But at defaults no office's labels or reworded facts then get a round, and one pass leaves them at about chance among 400 offices. Every job of release 0.5.0 that teaches answers would end with them wrong. |

**The rule stays.** "Which court hears file 12? North" and "What ails the client of file 12? Asthma" are two equal cases, so no rule on the text can teach one and not the other. What leaks is the link from a question to an answer that several clients share. With pseudonyms on, a client's name in that question is a made-up one. It remains a known issue, with its test. `check` and the page name the first row of each answer that vouches only by being shared. They give its place and not its words, since the report is stored, and is made before names are replaced.

## Recital in chats

Unvouched chats are counted apart from prose, so that neither dilutes the other, and a short answer is one passage. Two things are not tried, since sound models give them: the whole words that an answer takes from its prompt, as in a form that is filled in, and any chat that had only one pass and no round, as when a date is put into another format. After several passes, answers that follow from their questions in that way can still look recited. Their file must then be vouched for.

The 24 letters of one form, on real nodes with pythia-14m, one run each, asking the export in stock `transformers`:

| passes over them | passages that are given | the model | letters whose illness and figure it gives |
|---|---|---|---|
| 1, with 0.5.0's rounds | not tried | handed over | 22 |
| 1 | not tried | handed over | 0 |
| 2 | 2 of 5 | handed over | 0 |
| 6 | 6 of 9 | withheld | 0 |
| 16 | 24 of 25 | withheld | 3 |

So on forms the check errs towards withholding: a passage counts once it has any token of one letter's own value.

## Costs

- Lone facts get no rounds until they are vouched for. `check` and the page say how many there are.
- An office with letters is never "learnt", and every ending names it.
- A snapshot's manifest has format 2. Its tokens keep their own number, since an office that went back to 0.5.0 would otherwise make the snapshot again, and could lose its place. One of format 1 vouches by the answers that two of its chats share, until a reread. It did not record where words were replaced, so if any was, its chats are not judged for the rest of that job.
- A split that the new rule changes has a second mark in its digest, so a lost disk still repeats 0.5.0's draw.
