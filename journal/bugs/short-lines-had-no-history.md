# A reread mistook one short line for another

**Found by** the independent retest of links and rereads, in 12 files a case.

- Blank copies of a form became one file, so 11 later clients' answers were dropped. That came with [the fix for copies](files-take-each-others-names.md).
- Two answers that were exchanged both stayed wrong, and a new "Yes" was taken for one that had been withdrawn.
- A corrected "Yes" stayed if its file was also renamed, or if each answer stood under a label. In a chat, the wrong one of two answers to one question was added.
- With a copy in the folder, 96 of 96 unchanged lines were added again.

**Cause.** A short line was known by its words, its number among equal lines, and its file's first name. Edits and copies change the last two. Three rounds of special cases for that were each broken.

**Fix.** The manifest keeps each document's lines in order, as digests (`records/versions.py`). A changed document finds its predecessor by content, with its file's name as a tie-break. The two are aligned (`records/alignment.py`): a matched line keeps its identity, and any other gets a new one. `Settings` and the following of names are gone. A chat's answers to a question that recurs are told apart by their turn. All first cases hold.

`difflib` was rejected: it takes the longest match first, and so keeps a "Yes" in place of a question when two answers are exchanged. Edit distance does not. A long log is first divided at lines that occur once.

**Tests.** `test_corrections.py`, and `test_random_edits.py` against an oracle, in `tests/records/pseudonyms`. Stored manifests: `tests/storage/test_format_2_recovered.py`.

**Cost.** With 2,000 files of 80 lines, a first reading took 9.9 s for 7.8 s, and a reread of edits to all took 12.0 s for 10.9 s and 669 MiB for 596 (one run each, on busy cores). The manifest was 5% smaller, and the tokens were the same. Prose of long lines has about 27 bytes more a line.

A manifest without versions is taken up at its next reread (`records/unversioned.py`). In a file that was edited before then, an answer near a correction, or a short line with a sign, may be added once more.
