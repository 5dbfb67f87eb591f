# Pseudonyms

## The problem

A tuned SmolLM2-135M-Instruct, asked for a polite e-mail, gave another office's client and criminal
charge, and named a client in 18 of 60 answers. The operator can also rebuild every token from the
tensors. Earlier experiments, whose scripts were not kept, had ruled out the alternatives: noise that
ruins training still left 99% of tokens readable, DP-SGD kept 27% of the gain, `[NAME]` tags 61%, and
surrogates fixed for a whole office 84%, while teaching the surrogates' records. Dropping repeats and
drawing surrogates for each document kept 89%. So that is what was built.

## The detector

dslim/bert-base-NER-uncased (MIT) had the best recall on lower-case notes in those experiments.

| tokens a second on one core, windows of 128 | only AVX2 | with VNNI |
|---|---|---|
| fp32 | 430 | 385 |
| **torch's dynamic int8, a scale for each channel** | 930 | 1,980 |

Four cores need 625 each, so fp32 misses. ONNX was not built: it adds an exporter and a runtime whose
telemetry is on by default, for a speed that torch already gives. The price is that torch has
deprecated this quantiser, so raising torch's pin may mean moving to `torchao`.

Dynamic quantising takes its scale from the whole input, so a window's tags would depend on its
neighbours in a batch. Each window therefore runs alone, on one thread. That makes the digest
independent of the cores, and lets tags be kept by the digest of their window, which is all that
resuming needs. Another kind of processor may round differently, so no promise is made across boxes.

End to end, on four cores with AVX2, the first two runs gave 2,500 and 2,900 tokens a second. Another day's gave 2,170 and 2,000, and 1,530 with other programs on those cores.
The code from before that day's changes then gave 1,740, so the machine and not the code had slowed: the same work took from 393 to 501 s of processor time. About 20 s of a
run of 123 s lie outside the search for names. Overlapping those with it, or a smaller detector, was not tried.

A local run prepares all offices in one process before the nodes start. At 1.2 GiB each, 400 offices
could not load their own.

## Recall, and three sets of fresh notes

Every other TAB case and WNUT post was used for tuning. The mistakes on the other halves were never
looked at, though their totals were seen four times. Shorthand notes were written afresh after each
round of tuning, measured once, and then became tuning notes. All are model-written and model-labelled.

| hidden, in % | TAB | WNUT | notes | lower case | with the list | both | on the tuning notes then |
|---|---|---|---|---|---|---|---|
| First rules | 99.4 | 87.9 | 95.4 | 94.0 | 97.7 | 96.8 | 99.0, 98.0 |
| "Judge rare words against a full dictionary" | 99.4 | 90.4 | 96.5 | 96.0 | 97.0 | 96.5 | 99.1, 98.4 |
| "Hide names that are also shorthand or titles" | 99.4 | 91.4 | 98.0 | 95.6 | 98.5 | 98.0 | 99.2, 98.3 |

The scorer was wrong in the first two rows: it counted such titles as Judge and Sgt as part of a
name, which cost them 0.9 and 1.5 points on the notes. So the rounds gained less on fresh notes than
the table suggests, and perhaps nothing in lower case. Tuned figures overstate by one to three points
every time. More rules would not reach 98% in lower case: what was left was mostly ordinary words used as names
("page foreclosure", "dot havers"), to which the model gives under 10%. So a [probe](#a-probe-for-shorthand) came next.
On TAB's tuning half the two misses are a hearing's date and a court's name, which stay by design.

- **A short list of common words was a mistake.** With 19,000, *whiplash* and *bookkeeper* were rare
  words and so suspects, and the bar for suspects had to be high. With SCOWL's 66,000 it could be lowered.
- **Replacing every unknown lower-case word of six letters** found one more name in 318. It also
  replaced *garnishment*, *noncompete* and *lis pendens*, so it was taken out.
- **Known names come from all of Faker's languages, except for ordinary words,** nearly all of which
  are a name somewhere.
- **A list of words that are never names hid a leak.** It had shorthand such as ADA and SOL, so a
  client called Ada was never replaced, even from the office's list. Only fresh notes showed it.
- **Reading real output found what the scores did not.** A niece called May turned "May 4" into a
  name, "Rang Ines Falk" lost its verb, and "Fed. R. Civ. P." became two people. Each is now a test.
  "Bill Ines Falk" and "Chase Ines Falk" still lose theirs.
- **Names are pooled across the office.** A rare word that is tagged as a person in a third of its uses
  is replaced in all. Otherwise the 2% missed of a client in 100 notes would be learnt.
- **`eyecite` knows only American reporters, as they are properly written.** It missed "12 Missouri,
  238", so any "A v. B, volume Reporter page" also counts, and British reports have a pattern. It
  only sees the few characters around a likely citation, which keeps its cost in line with the text.
- **Language identification alone took lists of foreign names for foreign text.** Only sentences with
  few English words are put to it. It still drops about one lower-case note's sentence in a hundred.

## A probe for shorthand

The model learnt from news, but its hidden states know more than its own head says. One linear unit on six of
its layers was fitted to the 340 tuning notes, each twelve more times with other names, half of them ordinary words, and to 900 windows of
opinions. It is 18 KB and needs no further pass. Fine-tuning the whole model was not tried: it would mean shipping 440 MB of our own.

| hidden, in % | notes | lower case | with the list | both |
|---|---|---|---|---|
| Rules alone, on the 723 names that they were tuned on | 98.9 | 97.5 | 99.6 | 99.0 |
| With the probe, each note left out of its fit | 99.9 | 99.7 | 99.9 | 99.7 |
| Rules alone, on 221 names in notes written afterwards | 96.8 | 94.1 | 97.7 | 96.4 |
| **With the probe** | **99.1** | **98.6** | **99.5** | **99.1** |
| The same as first scored | 97.7 | 97.3 | 98.2 | 97.7 |

The last row counted Aunt, Pastor and Detective as part of three names. They are titles, which stay by design, so the marks were
corrected after the misses had been seen, and no rule was. The first row likewise counts a Nurse and a Prof. What is left is Candy, Art and Sol.

The probe also vetoes. An earlier rule kept lower-case ordinary words in any document with 30 capitals. It saved only 12 of 45 wrong words in 15 opinions, since
levy and lode are themselves rare names, and would have let "rang bill" through. Now a lower-case word needs some sign from the model or the probe. In
twelve opinions that took the wrong words from 12 to none, and "rang bill" is still found. It cost two of 231 names on WNUT's tuning half.

## The ceiling with a list

Two more sets of notes were written later, with 155 and 156 names. Each had one real miss (Blessing, Van), in either case and with or without the list. As first scored they
had 98.7% and 98.1%, because three marks took in "Det", "Atty" and "Mr and". Those marks were corrected, and all 532 fresh names are now scored as one office.

The target allows 8% of innocent words and under 3% were replaced, so the third design spent that room on a lower bar for the probe.

| With the list | hidden, of the 376 that chose the bar | the same in lower case | innocent, in lower case | on the last 156, as first scored |
|---|---|---|---|---|
| **35% for likely names, and 70% for other words** | 99.5 | 99.2 | 2.6 | 98.1, with 3.2 innocent |
| 20% for all | 100 | 100 | 4.6 | not scored |
| 35% inside a sentence ("Lower the probe's bar inside a sentence") | 100 | 100 | 3.3 | 98.1, with 3.9 innocent |

A bar of 20% replaced "Explain" in an instruction and "Next:" in a summary, which no score of notes would have shown. The other looked free, and on new notes
it found nothing more and took "will" for a name. It was taken out. The ceiling is about 99.3%.

## Numbers

The notes have few numbers, so about seventy ways of writing one were tried apart. Digits in spaced groups ("209 114 873"), a German IBAN, "23 CR 88" and anything with a typeset dash
("No. 19–1392") came through whole or in part. Those are now found, and 270,000 words of opinions lost no further word to it. A list such as "101 102 103" is now taken for a number.
Still missed: "555 0134", "b. 1961", a date that comes before "DOB", an address spelt with "(at)", Irish postcodes, and the house number of "12 Rue de Rivoli".

## The draw

A surrogate is the n-th draw from a seed of the key and the document's digest. The name is no input
at all, and a test swaps names of different lengths and gets the same output.

- The first plan was to redraw a surrogate that equals a real name in the document. That leaks: if
  Smith is in every file, Smith is the one surname that the office never sends.
- Sex comes from titles and pronouns, which stay anyway. Middle names and hyphens are dropped, since
  they would show the name's shape. Numbers do keep their shape.
- The lists are wide and unweighted, so that the model must copy a name from the note.
- The key is scrypt of the sorted digests of the segment's documents. A random key on disk would not
  survive the disk. Its weakness is a segment so small that all its names can be guessed together.

## Failing closed

Privacy comes from the office's command line, and the default argument is the safe one. A client
never reads `local.pseudonymise`, since the operator writes the job. A snapshot records how it was
made, and one with real names is refused without `--keep-names`. A changed list only warns: an office
that exports its list nightly must still be able to restart. The first release's snapshots have no
such mark, and go on.

## What a model learns

docs/pseudonyms.md has the figures. A first one-epoch pair of runs proved nothing about leaks, since
the model with names kept gave back no secret either (its summaries were 97 against 99 with
pseudonyms). The code changed between its two arms, so it was run again on one commit. Three
epochs make the control leak plainly. Copying was the worry, and it costs 1 or 2 notes in 100.

Those were six offices under `splitlap run`. By the deployment route, with the probe and the later recipe, three epochs gave 100 exact summaries in both arms, and 5 secrets against none.
A new seed on the final recipe (29 layers at the office, rank 16, a quarter of rehearsal) gave 99 against 98, and 3 secrets against none. Both wrong summaries misspelt a copied surname.
24 offices of SmolLM2-135M only just fit in 32 GB, and the benchmark now starts a killed one again.

On the opinions with six offices and 200,000 tokens, the gain was 0.0748 nats against 0.0832 with names kept, and 0.0847 against 0.0908
with another seed and a later commit. Two runs cannot say on which side of 90% the truth lies. Part
of the loss is by design: the test text has real judges and railroads, which the model may not learn.

With the probe and the later recipe, 24 offices and 404,000 tokens gave 0.1097 against 0.1143 (95.9%), though one office with names kept was killed and away for twelve
minutes. On the final recipe, six offices and a new seed gave 0.0881 against 0.0888 (99.2%). That run with pseudonyms was paused whole for two minutes.

## Repeats and held-out text

The unit is a paragraph, not a line or a sentence. Dropping a wrapped line breaks the paragraph around
it, and legal sentences recur innocently. Documents are taken in falling order of digest, and the
lowest are held out, so a shared paragraph stays in the training text. Sizes for that choice are the
original's bytes over four, since tokens are known only after pseudonyms.

## Notices across a reread

A reread makes a new report, but replaces names only in new text. So one reread, for any reason, lost every notice of a doubtful label, figure or birth
in the other documents, whose text was still taught. The readers' notices survived, since every file is read again.

| Option | Result |
|---|---|
| Judge the old documents again | Not built. A set of labels is judged afresh, so the notice could differ from what was taught, and a mere deletion would need the detector. |
| Copy the old report's lines | Not built. They name a file and a line, which a rename or an added row changes. |
| Store each reason with its documents' digests | Chosen. The notice follows its document, and goes with it. |

A document with new text is judged again, so mending a figure ends its notice. One that only lost lines has a new digest and is not judged.
It takes the notices of the documents that left its file, which can name one too many, as when the doubtful line itself was the one deleted.
