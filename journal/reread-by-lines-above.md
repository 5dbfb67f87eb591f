# A reread knows a line by its words and the lines above it

**The problem.** A reread compared each document with its last version to tell which "Yes" was which. That took 461 lines (`alignment.py`, `versions.py`, `unversioned.py`), and still left five known issues:
a new record taken for an edit, a corrected answer kept, neighbours' lines confused, a moved cross missed, and a renamed field erased. Each fix had brought another, because two versions do not say which edit was made.
A first reading was wrong too: a form's repeated long question was dropped, so its "Yes" was taught under another line.

**The rule.** No versions are compared. A long line is known by its words. A short one is known by its words and the 16 lines above it, or up to three long ones in a row (`lines.py`).
Each is learnt once. Old lines above a new one are read with no loss, and lines that are not neighbours are parted by a gap (`prose_tokens.py`).
Erasing needs proof of absence, so a skipped row keeps whatever taught text its cells still have, however nested (`skipped_rows.py`).

**Options.** Only the last was built; the others were rejected by reasoning.

| A short line is known by | Why not |
|---|---|
| Its place, by aligning versions | The issues above. |
| The lines above it, up to one long line | A form's long question hides its client. If Smith's "Yes" becomes "No" while another form says "Yes", Smith's old answer stays. |
| That, with a count of how often the folder has it | Two forms that swap answers leave the counts equal. |
| The lines above it, up to so many characters | Manifests of 0.2.0 have no lengths, so their short lines would be taught twice. |
| 16 lines, or three long ones in a row | Chosen. It can be worked out from a manifest of 0.2.0 alone (`Contents.upgrade`). It is also wide enough that an equal digest is a true repeat, so no counts are needed. |

**Evidence.**

- The property test judges a snapshot by the folder alone. Release 0.2.0 fails all 60 seeds, partly because it teaches short repeats again, which the rule forbids. This passes them, and 150 more each with pythia's and SmolLM2's tokenizers, without lines that open with tabs.
- All 111 cases of the former `test_random_edits.py` that made snapshots were run against the invariant, and hold. Their kinds of edit are in today's file.
- 100 random histories were stored by 0.2.0, then renamed, added to and reread. None lost a line. Three gained short lines that the folder had and their snapshot lacked.
- Two first drafts failed the test. A token that packing repeats kept its mark as a lead, and so was counted twice. And 600 characters of lead did not reach the top of a form with long questions; it is 1,000.

**Cost.** Court opinions with pythia's tokenizer, names kept, on one core of a busy machine, one run each. Then a tenth of the files had one line changed, one deleted and one added.

| | 50 files, 0.7 MB: 0.2.0 | now | 1,505 files, 20 MB: 0.2.0 | now |
|---|---|---|---|---|
| First reading, CPU seconds | 1.31 | 1.29 | 30.4 | 21.8 |
| Its sequences | 278 | 278 | 8,208 | 8,211 |
| Reread, CPU seconds | 0.54 | 0.53 | 10.9 | 9.9 |
| Tokens added with a loss | 846 | 909 | 25,386 | 25,957 |
| Sequences added | 2 | 4 | 50 | 77 |
| Digests in the manifest, MB | 0.07 | 0.10 | 2.3 | 3.1 |

A reread still parses every file. It happens once at a start, so that was left alone. A folder of forms pays more than opinions do, since each answer's questions are read again.

**What stays.** An answer more than 16 lines below its client's name is not tied to that name. A repeated paragraph of short lines, such as an address, still counts as one long line.
What 0.2.0 taught without its lead stays so until it is edited. It did not record a row's leading tabs, so such a row, and the short lines under it, can be taught once more when their document changes.

## Rewrapped paragraphs, and answers that are changed back

**The problem.** A passage ends where a sentence and a line end together, so wrapping moves its bounds. A reread then withdrew the old passages and taught the new. At the next wrapping the old ones "came back", and waited.
There was a second cause: one edited line was stored under its whole paragraph's digest, so a rewrap erased the other lines and took the paragraph as taught.

**The first rule.** A passage is always a run of whole sentences. Where taught passages make up new ones exactly, they stay and nothing is added. A passage whose words are still in a file is never noted as withdrawn, and a part of a paragraph does not stand for it.
Knowing all text by its sentences was rejected by reasoning: a line that loses one sentence would be erased, and the rest taken as taught. Ending passages only at blank lines fails for files that have none.

100 court opinions, 272,279 tokens of pythia's and 9,461 distinct words, first read at 70 columns. One run each, on a busy machine.

| rewrapped to | tokens added, before / now | distinct words missing | CPU seconds |
|---|---|---|---|
| 50 | 161,506 / 8,251 | 0 / 0 | 1.7 / 2.0 |
| none | 68,469 / 3,813 | 962 / 7 | 1.1 / 1.3 |
| 70 | 3,562 / 743 | 3,685 / 9 | 1.6 / 1.8 |

The missing words that were looked at are in paragraphs with a hyphen such as "Slaughter-House". At a line's end that reads like the blood group "O-". The report names those three files.
A first draft failed 15 of 80 random histories, since it did not look for a passage that is wrapped into short lines only. This one passes 400.

**The rule now** (`rewrapping.py`). The first rule matched digests after the text was cut into lines, so each kind of line needed its own case. Three had none: a paragraph whose lines lay in two segments,
a short sentence on a line of its own, and a break at a hyphen. The lost words were the last of these: the passage had another digest, was noted as withdrawn, and waited when it came back.

Now each reading records where its lines break. A reread first gives every run of old passages its old breaks, and all else sees unchanged text. Only breaks move, so this step cannot lose a word.
The passages must have stood in a row, or a list of single words would break up every new line.

The first 100 opinions, filled by `textwrap` at its defaults: 270,432 tokens and 8,763 distinct words. This sample and wrapping are not those above. One run each, on busy cores.

| rewrapped to | tokens added, first rule / now | distinct words missing | CPU seconds |
|---|---|---|---|
| 50 | 34,646 / 0 | 0 / 0 | 6.2 / 2.0 |
| none | 13,829 / 0 | 0 / 0 | 5.3 / 2.5 |
| 70 | 12,783 / 0 | 7 / 0 | 3.9 / 1.9 |

The manifest grew from 1.36 to 1.49 MB. A snapshot of 0.2.0 has no record, so its passages get only their bounds back: 34,233 tokens at its first rewrap, none after it, and no word missing.

| also tried or weighed | why not |
|---|---|
| One record for each block between blank lines | It needs no search. But in a file with no blank lines, one edit after a rewrap would teach the whole file again. Not built. |
| Breaking a new line wherever an old passage ends in it | "It is false that" before an old line would leave that line standing. Not built. |
| Sparing a passage from `withdrawn` if it is still said, as the first rule did | It lost words in 1 of 40 histories: a line inside a passage can come back too. Now a withdrawn line waits only if one of its sentences left the folder. |
| Judging that by the last reading alone | A line that came back and waited was taught at the next edit, in 7 of 60 histories. `Contents.returned` keeps those sentences. |

**Two losses that a later test found.**

- With no record, every passage that 0.2.0 had taught was joined into one line, even in a new file. In a form, an answer opens the next question's passage. So under a new question it became part of a long repeat, and was never taught.
  Now a passage that still has its bounds is left alone. The table has 30 histories of each kind, stored by 0.2.0 itself and reread once. The words that are taught twice are short lines that open a passage, as under the first rule.
- A tab that indents a line was part of a word, so a sentence seemed to leave the folder at each rewrap. Wrapped back, it waited for the next job: 2 of 12 such histories of court opinions lost over 1,600 words, as they lost 800 or more in 0.2.0. Sentences' checksums now ignore tabs.
  Such text was still taught again at each rewrap, so the tabs that open a line are now part of its break. That cannot undo the move of a cross to another column:
  the cross opens a line in both versions, and a break that stays in its place keeps its new tabs.

| | all joined | now |
|---|---|---|
| Forms with one answer edited: lines that no file has; words taught twice | 73; 0 | 0; 228 |
| Prose with a line added: lines that no file has; sequences | 62; 244 | 0; 184 |
| Prose with headings, rewrapped: words taught twice; sequences | 0; 212 | 116; 241 |

**Chats.** A short answer was left out if any earlier version of its chat had taught it. Now the version at the last reading must have had it. A source lists only the answers that it taught, so `Contents.chats` keeps all those of a chat that was taught in part.
Taking an answer as replaced when a later source answers the same question was rejected by reasoning: other clients' chats ask it too.

## The first reread of a snapshot of 0.2.0

**The problem.** It taught some text twice, for three reasons with one cause: today's identity of a line uses facts that 0.2.0 did not record. They are its breaks, its leading tabs, and whether a short line belongs to the passage that it opens.
The section above took these to be lost. That was wrong. The manifest has every line's key in order, the tokens have its indent, and the folder has its words.

**The rule** (`old_lines.py`). The first reread works out the record that today's code would have made, and all else goes on as usual. From the start of each new passage, it hashes word after word until that gives an old line's key.
It then follows the lines that stood below it, until one ends where a new passage does. A key ignores punctuation, and a break beside a dash may or may not have been a space, so the search can go back, and keeps eight spellings.
The test is that any edits teach the same words in a snapshot of either release.

100 opinions, stored by 0.2.0 itself with pythia's tokenizer. One run each, on busy cores. Before, each row also lost one sentence of 7 words. Now none does.

| first reread | tokens added, before / now | CPU seconds, before / now |
|---|---|---|
| rewrapped from 70 columns to 50 (272,277 tokens) | 7,986 / 0 | 3.8 / 3.9 |
| from 70 to none | 7,910 / 0 | 4.0 / 4.5 |
| from none to 70 | 1,325 / 0 | 3.9 / 3.6 |
| a line added to each, 485 tokens in all | 485 / 485 | 3.7 / 8.3 |
| both, from 70 to 50 | 8,542 / 485 | 4.1 / 5.4 |

Also 100 random folders of forms with repeated lines were stored by 0.2.0, edited four times and reread. Each added and kept the same lines as a snapshot of today.
Of 60 more that 0.2.0 had also reread itself, 5 differed and none lost a line. Two were looked at, and both follow from that earlier reread.
It had taught a short line once for two copies of a form, so it is now taught under the second's lines too. Or it had taught one again without erasing the first, which stays while its passage does.

| also tried or weighed | why not |
|---|---|
| Reading the old text back from the tokens | They hold pseudonyms, and lack the repeats. Only indents are taken from them. |
| Knowing all text by its words, with no record of breaks | 0.2.0 has digests of lines and passages only, so it would need this same search. Not built. |
| Restoring any run of old lines that spans several new passages | It joined two unchanged lines into one that another opinion had, and erased them as a repeat: 7 words. Lines that stood in a row before are now left alone. |

The test also showed that a tabbed line's key counted the blank lines after it, so a cross had another key as a document's last line. It no longer does.

## Who else reads the loss mask

- `evaluate` ended in a traceback on a sequence of nothing but repeated lines. It now leaves those out.
- Servers checked signs only in chats, and counted a nearly empty trip of forms as full towards hiding a merge. Both now go by the mask.
- Counting the padding of all prose was tried. It shortens the step of each office's last micro-batch, and lockstep then differed from unsplit training by 0.005 nats, where 0.0001 is allowed. So plain prose still counts as full.
