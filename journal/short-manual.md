# A short manual

## The problem

The manual had 63,000 words in 32 pages, and the README 2,800. It retold the code: how each key is derived, each rule of the readers, and each stored field.
A user could act on little of that, each threshold in it became a promise, and every change of a rule had to be made twice. One section still described deep cuts as the default.

## The options

| option | words | why not |
|---|---|---|
| Trim each page | not tried | The length came from what the pages set out to say, and not from their wording. |
| A manual of under 10,000 words | not tried | The promises, privacy, the known issues and the figures alone take about 7,000. |
| **Rewrite by task, and generate the reference** | about 22,000, and 15,000 generated | Chosen. |

## Where things went

- Keys are described where they are declared, and `docs/generate.py` writes the keys, commands, metrics and records' fields from the source. A test fails while those pages are outdated, and another on any broken link.
- How a key is derived, and the readers' and pseudonyms' rules, are left to the modules' docstrings and their tests. The pages say what a user sees and can do.
- Figures that decide nothing for a user moved here: [links](link-figures.md), [pseudonyms and readers](pseudonym-figures.md), and [older releases'](figures-of-0.3.md).
- The README has one line for each cause of a known issue, and `docs/known-issues.md` every case.
- The six promises are word for word the same.

Events and the registry's keys are not declared as types, so their tables are still written by hand.
