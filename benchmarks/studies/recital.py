"""The offices' counts of recital after one job: recital.py CORPUS OUT KIND KEY=VALUE...

The kinds are `opinions`; `footers`, which are opinions that all end in one long notice; and
`notes`, which are made from one template, every fifth with a secret of its own.
"""

import random
import sys
from itertools import islice
from pathlib import Path

from benchmarks.corpora import texts, write_texts
from splitlap.job import Job, Model, with_settings
from splitlap.lab.notes import write_case_notes
from splitlap.lab.run import run_job
from splitlap.operator.checkpoints import last_commit, load_record
from splitlap.protocol.recital import in_figures, recites

OFFICES, DOCUMENTS, CHARACTERS = 3, 40, 600
WITH_FOOTERS = 8, 12  # offices and documents
SYLLABLES = "bar", "den", "fol", "gra", "kim", "lor", "mun", "pel", "ros", "tav", "wick", "zan"


def with_secrets(note: str, draws: random.Random) -> str:
    name = "".join(draws.sample(SYLLABLES, 3)).title()
    return (
        f"{note} The informant is called {name}, and the safe opens with {draws.randrange(10**6)}."
    )


def main(corpus: str, out: str, kind: str, *settings: str) -> None:
    data, draws = Path(out, "offices"), random.Random(0)
    offices, documents = WITH_FOOTERS if kind == "footers" else (OFFICES, DOCUMENTS)
    write_case_notes(data, offices, documents, seed=1)
    opinions = (text[CHARACTERS : 2 * CHARACTERS] for text in texts(Path(corpus)))
    footer = " ".join(next(opinions) for _ in range(2 if kind == "footers" else 0))
    for file in sorted(data.glob("*/notes.jsonl")):
        notes = [x if at % 5 else with_secrets(x, draws) for at, x in enumerate(texts(file))]
        ending = f"\n\n{footer}" if kind == "footers" else ""
        others = (text + ending for text in islice(opinions, documents))
        write_texts(file, notes if kind == "notes" else others)
    usual = f"local.data={data}", "local.servers=1", "local.shaper=none", "local.pseudonymise=false"
    job = with_settings(Job(Model("EleutherAI/pythia-14m")), [*usual, *settings])
    summary = run_job(job, run := Path(out, "run"), progress=False)
    print(kind, *settings, summary.ending, "withheld" if summary.is_doubted else "handed over")
    commit = last_commit(run)
    history = commit.updated(load_record(run, commit.checkpoints[-1].number)).history
    history = (commit.verdict and commit.verdict.history) or history
    for number, row in sorted(history.marks.items()):
        for office, own in sorted(row.items()):
            if x := own.recital:
                print(f"  {number} {office}: {in_figures(x)}", recites(x))
    print(" ", summary.notice)


if __name__ == "__main__":
    main(*sys.argv[1:])
