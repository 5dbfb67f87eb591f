"""The offices' counts of recital after one job: recital.py CORPUS OUT opinions|notes KEY=VALUE...

`notes` are made from one template, and every fifth has a secret of its own.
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
from splitlap.protocol.recital import recites

OFFICES, DOCUMENTS, CHARACTERS = 3, 40, 600
SYLLABLES = "bar", "den", "fol", "gra", "kim", "lor", "mun", "pel", "ros", "tav", "wick", "zan"


def with_secrets(note: str, draws: random.Random) -> str:
    name = "".join(draws.sample(SYLLABLES, 3)).title()
    return (
        f"{note} The informant is called {name}, and the safe opens with {draws.randrange(10**6)}."
    )


def main(corpus: str, out: str, kind: str, *settings: str) -> None:
    data, draws = Path(out, "offices"), random.Random(0)
    write_case_notes(data, OFFICES, DOCUMENTS, seed=1)
    opinions = (text[CHARACTERS : 2 * CHARACTERS] for text in texts(Path(corpus)))
    for file in sorted(data.glob("*/notes.jsonl")):
        notes = [x if at % 5 else with_secrets(x, draws) for at, x in enumerate(texts(file))]
        write_texts(file, notes if kind == "notes" else islice(opinions, DOCUMENTS))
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
                counts = x.passages, x.unseen_passages, x.names, x.unseen_names
                print(f"  {number} {office}", *(f"{y.given}/{y.tried}" for y in counts), recites(x))
    print(" ", summary.notice)


if __name__ == "__main__":
    main(*sys.argv[1:])
