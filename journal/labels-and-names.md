# Telling a label from a client's name

**Problem.** The detector reads an answer alone, and takes "Amber" or "green" for a name. 0.2.0 spoilt 20 of 20 invented sets of labels that had such a word.
[An earlier cure](bugs/labels-taught-as-names.md) judged one chat at a time, and leaked. A set that recurs is more evidence, but "Green, Brown, Pending" recurs just as "Green, Amber, Red" does.

Each set below is an office's only text, with no list, and each set of names has an answer that is no name. That is the worst case. All are model-written and model-labelled.
A batch is 20 sets of each kind, and was written after the rule that it first measured.

| rule | sets of names kept | sets of labels lost |
|---|---|---|
| Closed, ordinary words, and no name elsewhere in the office | By its terms, all that have only such words. Not run. | |
| Also the detector on "question, A, B or C", in each rotation: least chance under 35% and mean under 70% | 2 in batch 1 | 3 |
| The same with a mean under 40% where most could be names | 0 in batch 1, but **5 in batch 2** | 3 and 1 |
| **Two readings, each with a mean under 35%:** those rotations, and "question, A or B?" | 3 in batches 1 and 2 together, and 0 in batch 3 | 5, and 3 |

The last was chosen because a leak is the worse fault. 35% is the level at which a known name goes anywhere else.

**What failed.**

- One order of the answers is noise. "Green or Illegible" gave Green 33%, and "Illegible or Green" 94%.
- Asking whether the question expects a person, by putting four fixed words after it, gave 63 to 99% for labels and 75 to 99% for names.
- The likeness of the answers' embeddings overlapped: 0.05 to 0.65 for labels, and up to 0.46 for names.
- "Choose one: A or B", quoted options and slashes all separated worse.
- "Deny or Grant" reads as a verb and its object, with means up to 84%. So a set of verbs gets only the reading with the doubtful word first.

**What is left.** Sets near the limit flip with their wording. "Rate the risk" keeps Amber, and "Give the risk as JSON" loses it, at 45%. "Decide the application" loses Grant beside Refuse alone, at 44%.
Those two were tests until the rule was tightened, and are now in `labels_tuning.txt`. A large office will often have a Mr Green, which costs it the set.
The text cannot settle these, so the report names the file either way.

**Two questions with one label** at first vetoed each other, since each took the other's "Green" for a name. The seeded test of mixed tasks found it. A use now counts against a word only if no set explains it.

**A name beside the choices leaked.** A use was at first excused if the labels all stood within 300 characters of it. So "Our client Amber Green was assaulted. Rate the risk as Red, Amber or Green" kept her name, as did two more of three such trials.
Now a use is excused only as one item of an unbroken list of the labels, or if it has the same neighbours in most of the set's prompts. The first allows shuffled choices, and the second a rubric.
The counts above did not move. The old test also went through every label for each use, which is quadratic where the answers are thousands of clients.

**A real run.** Two offices each had 150 chats that rate a risk and 24 that ask who signed. After three epochs of pythia-14m with `splitlap run`, the export rated 60 of 60 newly drawn cases rightly, against 22 with 0.2.0. Neither named a signer in 24 tries. Each is one run.

**Rereads.** A chat is known by its original text, so a changed verdict teaches nothing twice. The verdict rests on counts and sorted ties, so the files' order cannot change a snapshot.
