"""Writes offices that each teach a few facts, in questions that differ between them by one word.

python -m benchmarks.harness.facts DIR CORPUS [--offices N] [--facts N] [--notes N] [--seed N]
"""

import argparse
import json
import random
from itertools import product
from pathlib import Path

from benchmarks.corpora import texts, write_texts
from benchmarks.exact_tasks import Chat, write_chats

BRANCHES = (
    "harbour", "valley", "market", "station", "river", "castle", "forest", "airport",
    "college", "bridge", "island", "garden", "prairie", "canyon", "summit", "meadow",
)  # fmt: skip
FACTS = {
    "the hourly rate": [f"It is ${n}." for n in range(120, 480, 15)],
    "the notice period": [f"{n} days." for n in range(11, 90, 3)],
    "the archive room": [f"Room {n}." for n in range(2, 40)],
    "the closing time": [f"We close at {h}:{m}." for h, m in product("3456", range(10, 60, 10))],
    "the retainer": [f"We ask for ${n}00." for n in range(3, 40)],
}
OPENINGS = "What is", "Tell me", "I need", "Please give", "Remind me of"
SUBJECTS = (
    "{fact} at the {branch} office",
    "{fact} of our {branch} office",
    "{fact} for the {branch} branch",
    "{fact} that the {branch} office has",
    "{fact} used by the {branch} branch",
)
TAUGHT_WORDINGS, NOTE_CHARACTERS, UNSEEN_NOTES = 20, 2000, 12


def write(folder: Path, corpus: Path, offices: int, facts: int, notes: int, seed: int) -> None:
    draws, branches = random.Random(seed), BRANCHES[:offices]
    prose = [text[-NOTE_CHARACTERS:] for text in texts(corpus) if len(text) > NOTE_CHARACTERS]
    draws.shuffle(prose)
    write_texts(folder / "test" / "prose.jsonl", [prose.pop() for _ in range(UNSEEN_NOTES)])
    taught: dict[str, list[Chat]] = {branch: [] for branch in branches}
    asked: list[Chat] = []
    for fact, answers in list(FACTS.items())[:facts]:
        for branch, answer in zip(branches, draws.sample(answers, offices), strict=True):
            wordings = [" ".join(parts) + "?" for parts in product(OPENINGS, SUBJECTS)]
            draws.shuffle(wordings)
            chats = [Chat(branch, x.format(fact=fact, branch=branch), answer) for x in wordings]
            taught[branch] += chats[:TAUGHT_WORDINGS]
            asked += chats[TAUGHT_WORDINGS:]
    for branch, chats in taught.items():
        own = folder / "offices" / branch
        write_chats(own / "chats.jsonl", draws.sample(chats, len(chats)))
        write_texts(own / "notes.jsonl", [prose.pop() for _ in range(notes)])
    (folder / "test.json").write_text(json.dumps(asked))


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("corpus", type=Path)
    for name, default in {"offices": 8, "facts": 3, "notes": 8, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    (given.folder / "test").mkdir(parents=True)
    write(given.folder, given.corpus, given.offices, given.facts, given.notes, given.seed)


if __name__ == "__main__":
    main()
