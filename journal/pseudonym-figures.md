# Pseudonyms and readers: the hard cases' figures

The manual gives the headline rates. These are the runs behind them, and those on text that was chosen to be hard, at commit 1c1a22ae.

## How well it works

A name counts as hidden only if all of it is, its title aside. The rules were tuned on other text.

| text | hidden | target | innocent words replaced |
|---|---|---|---|
| Direct identifiers in 72 court cases ([TAB](https://github.com/NorskRegnesentral/text-anonymization-benchmark), Pilán et al. 2022) | 99.4% of 155 | 99% | 0.7% |
| Names in informal posts (half of WNUT 2017's test set, Derczynski et al.) | 91.4% of 198 | 90% | 19%, with their links and handles |
| Names in shorthand notes | 99.6% of 532 | 98% | 0.7% |
| The same in lower case | 99.4% | 98% | 2.3% |
| Shorthand notes, with the parties in `--names` | 99.6% | 99.5% | 0.7% |
| The same in lower case | **99.4%** | 99.5% | 2.3% |

The figure in bold misses its target by one name. No listed name was missed, but the list has only the parties. What
is left are other people whose names are ordinary words, such as Art, so list staff, witnesses and relatives too.
The notes are invented, model-written and model-labelled by the rules' authors, and real ones may do worse.
The targets for innocent words are under 3% in TAB and under 8% in the notes.

| text | missed | needlessly replaced |
|---|---|---|
| Whole dates in 1,505 US Supreme Court opinions (CourtListener) | not marked | at most 16 of 6,713 |
| Hard passages: a date or number beside an identifier, as in "DOB 4 May 1980; 9 June 2022 client rang" | 1 of 30 identifiers | in 10 of 32 passages |
| Hard passages: terms like names and names like words, as in "Daubert requires" | 1 of 20 names | in 10 of 30 passages |
| Short questions, headings and tables, most with a word that is also a name, as in "Lane closure permit fee?" | 5 of 49 names | in 21 of 93 passages |
| Closed sets of answers that are both words and names, with no other text and no list | 0 of 20 sets of names | 2 of 20 sets of labels |

| answers that are worked out from a replaced value | no longer fit |
|---|---|
| Eight kinds that are provided for, such as an age, a phone from abroad or the last four digits | 0 of 160 |
| Ten arbitrary kinds, such as a weekday, an area code or alphabetical order | 154 of 200 |

All but the opinions are model-written and model-labelled. The passages were chosen to be hard, many of them from known errors, so their rates are far above those of ordinary text. Some rules were written from them.
Of the sets on which the rule for labels was tuned, it keeps 1 of 40 sets of names.
`benchmarks.pseudonyms.detection` measures all three tables, and fails if any count of errors rises or a corpus changes.

Of 48 identifiers in invented forms, `benchmarks.pseudonyms.forms` finds all in Word, on web pages and in ruled PDFs, and 45 in PDFs with no rules. The rules were written with those forms at hand.

On one virtual core of a busy AMD EPYC, `preview` prepared **2,397** tokens a second from start to end, or **1,178** when limited to AVX2.
Each is one run, within 1.13 GiB. The target is 2,500 on four cores with AVX2, which has not been run.

### What a model learns

Each run here takes the deployment route (`init`, `invite`, `server`, `client`, `export`) with one server, on one machine.
Stock `transformers` scores the export, and each figure is one run.

Six invented offices with untidy folders taught SmolLM2-135M-Instruct to summarise a note, for three epochs and otherwise at the defaults.
Each office had one client whose surname and account number recur 5, 25 or 100 times. The notes come from four templates, so their
names are easier to find than real ones.

| | unseen notes summarised exactly, of 100 | planted secrets given back, of 12 | free answers that name a client, of 60 |
|---|---|---|---|
| The base model | 0 | 0 | 0 |
| Names kept | 99 | 3 | 11 |
| Pseudonyms | 98 | 0 | 0 |

The operator's best
[reconstruction](../docs/privacy.md#how-much-an-operator-could-rebuild) of those offices' tensors (pythia-14m)
gave back all of the learnt tokens either way: with 1,403 real names and numbers when they were
kept, and with none under pseudonyms.

On US Supreme Court opinions, scored on 96 other opinions with their real names, the target is 90% of the gain with names kept:

| model | offices | tokens | gain with names kept, in nats | with pseudonyms | share |
|---|---|---|---|---|---|
| SmolLM2-135M | 6 | 202,000 | 0.0888 | 0.0881 | 99.2% |

The share moves by several points between seeds and recipes: [other runs](pseudonyms.md#what-a-model-learns) gave 90% to 96%.

```sh
python -m benchmarks.pseudonyms.detection --tab TAB.jsonl.gz --wnut WNUT.conll.gz --opinions OPINIONS.jsonl.gz
taskset -c 0 python -m benchmarks.pseudonyms.speed OPINIONS.jsonl.gz --avx2 --documents 30
python -m benchmarks.pseudonyms.training assistant --out DIR --seed 11 --set train.epochs=3
python -m benchmarks.pseudonyms.training gain --corpus OPINIONS.jsonl.gz --out DIR --seed 12 --offices 6 --tokens 200000
python -m benchmarks.pseudonyms.tensors
```

## The readers' speed

Court opinions that LibreOffice laid out as PDFs, in one to three columns, are read at about 17 pages a second
on one core of an AMD EPYC, and 32 to 48 on four that other programs were also using.
A scanned page takes about 4 s of one core, and a run of LibreOffice about 2 s.

## How well scans are checked

The same opinions were drawn in three fonts, blurred and given noise, with their true text as the recognised text. No real scan or pen was tried.

| Words, at 150 to 300 pixels an inch | Left out |
|---|---|
| Untouched or underlined | 4 of 8,536 |
| Replaced in the picture by another word | 98 of 98 |
| With one letter or digit changed | 112 of 116 |
| Crossed by a wavy stroke | 116 of 119 |
| Untouched, but at 100 pixels an inch in black and white | 124 of 1,480 |
