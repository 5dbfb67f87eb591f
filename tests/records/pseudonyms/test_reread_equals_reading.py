"""After any edits, ratings, exclusions and new names, a reread equals a first reading."""

import json
import random
import re

import pytest
from snapshots import open_snapshot

from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.snapshot import Snapshot

FILES, QUESTIONS, NAMES = "abc", 6, ["Honeysuckle", "Wainscoting"]
ANSWER = re.compile(r"(good answer:⟧|bad answer:⟧|⟧) *(Day [a-z]+ of [a-z])")


class Machine:
    def __init__(self, office, seed):
        self.office, self.draws = office, random.Random(seed)
        self.data = office.write(["A note that stays."])
        self.rows, self.excluded, self.names = {name: [] for name in FILES}, set(), ["Nobody"]
        self.readings = 0

    def _row(self):
        question, days = "uvwxyz"[self.draws.randrange(QUESTIONS)], ["one", "two", "three"]
        first, second = (f"Day {day} of {question}" for day in self.draws.sample(days, 2))
        return {"prompt": f"When is {question} due?", "completion": first}, second

    def _add(self, row):
        self.rows[self.draws.choice(FILES)].append(row)

    def add(self):
        self._add(self._row()[0])

    def rate(self):
        row, other = self._row()
        plain = [x for own in self.rows.values() for x in own if len(x) == 2]
        row = self.draws.choice(plain or [row])
        other = other[:-1] + row["completion"][-1]
        self._add(row | self.draws.choice([{"label": False}, {"correction": other}]))

    def delete(self):
        if own := self.rows[self.draws.choice(FILES)]:
            own.pop(self.draws.randrange(len(own)))

    def exclude(self):
        self.excluded ^= {self.draws.choice(FILES)}

    def list_a_name(self):
        self.names.append(self.draws.choice(NAMES))

    def open(self, node, reread=""):
        office = self.office
        for name, rows in self.rows.items():
            path, text = self.data / f"{name}.jsonl", "\n".join(map(json.dumps, rows))
            if not path.exists() or path.read_text() != text:
                path.write_text(text)
        (self.data / "letters.txt").write_text("\n".join(f"We wrote to {x} today." for x in NAMES))
        (self.data / IGNORE_FILE).write_text("\n".join(f"{x}.jsonl" for x in self.excluded))
        (names := office.folder / "names.txt").write_text("\n".join(self.names))
        where = self.data, office.folder / node, office.model, office.job
        snapshot = open_snapshot(*where, 1, office._tokeniser, Privacy(names=names), reread=reread)
        text = "\n".join(each.marked for each in snapshot.sequences(office.model))
        assert not any(name in text for name in self.names)
        return sorted(ANSWER.findall(text))

    def restart(self):
        self.open("node")

    def reread(self):
        self.readings += 1
        assert self.open("node", "changes") == self.open(f"fresh-{self.readings}")


@pytest.mark.parametrize("seed", range(5))
def test_a_reread_equals_a_first_reading(office, tagged, seed):
    machine = Machine(office, seed)
    steps = {"add": 5, "rate": 3, "delete": 4, "exclude": 1, "list_a_name": 0.3}
    steps |= {"restart": 1, "reread": 4}
    for step in machine.draws.choices([*steps], [*steps.values()], k=50):
        getattr(machine, step)()
    machine.reread()


def test_a_rating_holds_while_its_file_cannot_be_read(office, tagged):
    machine, row = Machine(office, 0), {"prompt": "When is u due?", "completion": "Day one of u"}
    machine.rows |= {"a": [row], "b": [row | {"label": False}]}
    rated = machine.open("node")
    del machine.rows["b"]
    (machine.data / "b.jsonl").write_text("{")
    assert machine.open("node", "changes") == rated == [("bad answer:⟧", "Day one of u")]


def test_vouched_chats_stay_in_the_job_when_their_system_prompt_is_mended(office, tagged):
    def rows(system):
        asked = ({"prompt": f"When is {x} due?", "completion": f"Day one of {x}"} for x in "uv")
        return [row | {"system": system} for row in asked] * 2

    machine = Machine(office, 0)
    machine.rows["a"] = rows("Be breif.")
    assert len(machine.open("node")) == 2
    machine.rows["a"] = rows("Be brief.")
    machine.reread()


def test_a_chats_other_answers_are_still_taught_when_one_is_rated_bad(office, tagged):
    machine, row = Machine(office, 0), {"prompt": "When is u due?", "completion": "Day one of u"}
    later = {"prompt": "And v?", "completion": "Day two of v", "history": [[*row.values()]]}
    machine.rows["a"] = [later]
    assert len(machine.open("node")) == 2
    machine.rows["b"] = [row | {"label": False}]
    machine.open("node", "changes")
    snapshot = Snapshot.load(node := office.folder / "node")
    snapshot.note_ledger(node, snapshot.account(1))  # the servers have had none of it
    assert machine.open("node") == machine.open("fresh")
