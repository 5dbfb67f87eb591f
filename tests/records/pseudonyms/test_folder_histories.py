"""Drives a folder through random histories, and holds its snapshots to a plain model of its lines.

Each line that was asked for and is kept is learnt once or held out. No excluded line is sent,
nothing is added unasked, and the office is not done while it owes a line.
"""

import errno
import itertools
import json
import os
import random
import re
import shutil
from collections import Counter, defaultdict
from contextlib import suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from snapshots import open_snapshot

from splitlap.errors import RunError, UserError
from splitlap.job import Train
from splitlap.operator.lineage import taught_to
from splitlap.protocol.ledger import Record, place
from splitlap.protocol.ranges import Ranges
from splitlap.records import excluded_later, reading
from splitlap.records.snapshot import Rest
from splitlap.records.snapshot_file import Writer
from splitlap.records.tokenising import NO_LOSS
from splitlap.records.watch import ExclusionWatch
from splitlap.storage.jobs import job_folder

LINE = "We told the court that matter <{} {} {}> is put off until the spring."
MARK = re.compile(r"<(\d) (\d) (\d)>")
PLACES = "notes", "drafts", "share", "share/old"
EPOCHS = 2


class World:
    def __init__(self, office, seed, replay=0):
        self.office, self.draw, self.numbers = office, random.Random(seed), itertools.count()
        self.data, self.node = office.folder / "data", office.folder / "node"
        self.share, self.is_up = office.folder / "share", True
        train = Train(sequence_length=256, epochs=EPOCHS, chat_epochs=1, text="new", replay=replay)
        self.job, self.job_dir = replace(office.job, train=train), self.node
        self.marks = itertools.product("0123456789", repeat=3)
        self.files, self.patterns, self.clock = {}, {"SEALED/"}, itertools.count(10**9)
        for folder in self.share / "old", *map(self.data.joinpath, ["notes", "drafts", "SEALED"]):
            folder.mkdir(parents=True)
        (self.data / "share").symlink_to(self.share)
        self.write_patterns()
        self.write("first.txt", [next(self.marks)])
        for _ in range(24):
            self.add()
        self.stirred = set()  # lines that some file has ceased to hold in the open
        self.inherited, self.rest, self.sealed = set(), Rest(), set()
        self.begin()

    # The model

    def is_kept(self, name):
        return not name.startswith(tuple(self.patterns))

    def reachable(self):
        names = sorted(self.files.keys() - {"first.txt"})
        return [x for x in names if self.is_kept(x) and (self.is_up or not x.startswith("share"))]

    def lines(self, names):
        return {line for name in names for line in self.files[name]}

    def kept(self):
        return self.lines(filter(self.is_kept, self.files))

    def ask(self, folder=""):
        """`steady` has the lines that some file has held ever since they were asked for."""
        names = [x for x in ("first.txt", *self.reachable()) if x.startswith(folder)]
        self.asked |= self.lines(names)
        waiting = self.touched
        self.steady |= {
            x: set(self.files[x]) - (waiting - self.steady.get(x, set())) for x in names
        }

    def begin(self):
        self.asked, self.steady, self.touched = set(), {}, set()
        self.sent, self.learnt, self.told, self.shown = Ranges(), Counter(), None, set()
        self.awaits_share = not self.is_up  # the job then takes it as it is once it is read
        self.rest.close()
        self.ask()
        self.set_up()
        self.checkpoint()

    # What the staff do

    def write(self, name, lines):
        self.files[name], texts = lines, [LINE.format(*each) for each in lines]
        chats = (json.dumps({"prompt": "What is new?", "completion": x}) + "\n" for x in texts)
        (self.data / name).write_text("".join(chats) if ".json" in name else "\n\n".join(texts))
        os.utime(self.data / name, (next(self.clock),) * 2)

    def write_patterns(self):
        (self.data / ".splitlapignore").write_text("".join(f"/{x}\n" for x in self.patterns))

    def new_name(self, like):
        return f"{self.draw.choice(PLACES[: 4 if self.is_up else 2])}/{next(self.numbers)}.{like}"

    def add(self):
        kind = self.draw.choice(["txt", "txt", "jsonl"])
        prose = sorted(self.lines(x for x in self.reachable() if x.endswith("txt")))
        quoted = self.draw.sample(prose, min(len(prose), 2 * (kind == "txt")))
        self.write(self.new_name(kind), [*itertools.islice(self.marks, 3), *quoted])

    def edit(self):
        name = self.draw.choice(self.reachable())
        self.stirred.update(self.files[name])
        self.write(name, [*self.files[name][1:], next(self.marks)])
        self.steady.get(name, set()).intersection_update(self.files[name])

    def move(self, to=None):
        name = self.draw.choice(self.reachable())
        to = f"{to}/{next(self.numbers)}.txt" if to else self.new_name(name.split(".")[1])
        (self.data / name).rename(self.data / to)
        self.files[to], self.steady[to] = self.files.pop(name), self.steady.pop(name, set())
        self.stirred.update(self.files[to])
        return to

    def seal(self):
        self.sealed |= self.steady.pop(self.move("SEALED")) - self.kept()

    def copy(self):
        name = self.draw.choice([x for x in self.reachable() if "txt" in x] or ["first.txt"])
        self.write(self.new_name("txt"), self.files[name])

    def delete(self):
        (self.data / (name := self.draw.choice(self.reachable()))).unlink()
        self.stirred.update(self.files.pop(name))
        self.steady.pop(name, None)

    def exclude(self):
        self.patterns.add(self.draw.choice(["drafts/", *self.draw.sample(self.reachable(), 2)]))
        self.write_patterns()
        self.stirred |= self.lines(x for x in self.files if not self.is_kept(x))
        for name in [x for x in self.steady if not self.is_kept(x)]:
            self.sealed |= self.steady.pop(name) - self.kept()

    def admit(self):
        self.patterns = {"SEALED/"}
        self.write_patterns()
        self.sealed -= self.kept()

    def outage(self):
        down, self.is_up = self.share.with_name("down"), not self.is_up
        if self.is_up:
            shutil.rmtree(self.share, ignore_errors=True)
            down.rename(self.share)
            return
        self.share.rename(down)
        if self.draw.random() < 0.5:
            self.share.mkdir()
        # Nothing shows the office that a file has moved to where it cannot look.
        listed = self.text.manifest.read_listing().held
        self.steady = {k: x for k, x in self.steady.items() if k in listed or "share" not in k}

    # What the office does

    def set_up(self, **more):
        office = self.office
        how = office.model, self.job, 1, office._tokeniser
        self.join(
            open_snapshot(self.data, self.node, *how, job_dir=self.job_dir, rest=self.rest, **more)
        )

    def join(self, text):
        own = text.account(EPOCHS)
        assert not self.told or self.told.leads_to(own.digest, own.per_epoch, own.rereads)
        self.text, self.told, self.places = text, own, self.find_lines(text)
        self.shown = set(MARK.findall(self.read_whole(text)))
        if self.awaits_share and not text.manifest.read_listing().unread:
            assert self.is_up
            self.awaits_share = False
            self.ask("share")
        assert self.shown <= self.asked
        assert all(len(each) == 1 for each in self.places.values())
        for lines in () if self.is_up else self.steady.values():
            # Such a line goes while its other holders cannot be seen, and may have been learnt.
            lines -= self.stirred & self.touched - self.places.keys()
        text.note_accepted(self.job_dir)
        text.note_ledger(self.job_dir, replace(own, server_set=self.sent))

    def read_whole(self, text):
        flat = text.rows.reshape(-1) % 2**28
        spans = sorted(text.manifest.owners().tolist())
        return self.office._tokeniser.decode([x for _, a, b in spans for x in flat[a:b].tolist()])

    def find_lines(self, text):
        """Returns the rows of each copy of each line that has a loss. A token is a character."""
        said, rows, found = "", [], defaultdict(list)
        for _, start, end in sorted(text.manifest.owners().tolist()):
            tokens = text.rows.reshape(-1)[start:end]
            said += self.office._tokeniser.decode(tokens[tokens < NO_LOSS].tolist())
            rows += [start // text.rows.shape[1]] * (len(said) - len(rows))
        for each in re.finditer(rf"[^.]{{0,32}}{MARK.pattern}[^.]*\.(?=(\s*.?))", said):
            found[each.groups()[:3]].append(rows[each.start() : each.end(4)])
        return found

    def look(self):
        if ExclusionWatch(self.text.manifest, self.data, ()).finds_any():
            self.set_up()
            assert not ExclusionWatch(self.text.manifest, self.data, ()).finds_any()
        assert not self.shown & self.sealed

    def train(self, most=3):
        self.look()
        unsent = [*(self.told.due(1 if self.told.rereads.pending else EPOCHS) - self.sent)]
        for seq in self.draw.sample(unsent, min(most, len(unsent))):
            epoch, index = place(self.text.per_epoch, seq)
            rows, self.sent = self.text.manifest.rows_of(epoch, index), self.sent | Ranges.of([seq])
            for line, (own,) in self.places.items():
                self.touched.update([line] * any(row in rows for row in own))
                self.learnt[epoch, line] += own[len(own) // 2] in rows

    def checkpoint(self):
        self.saved = self.sent, self.learnt.copy()

    def roll_back(self):
        self.sent, self.learnt = self.saved[0], self.saved[1].copy()
        self.join(self.text)

    def prepare(self, parts=1):
        for text in itertools.islice(self.rest, parts):
            self.join(text)

    def kill(self):
        self.rest.close()
        self.set_up()

    def reread(self):
        self.look()
        self.rest.close()
        self.ask()
        self.set_up(reread="changes")

    def fill_disk(self, during=prepare):
        full = patch.object(Writer, "finish", side_effect=OSError(errno.ENOSPC, "No space left"))
        with full, suppress(UserError, RunError):
            during(self)

    def reread_on_a_full_disk(self):
        self.edit()
        self.look()
        self.fill_disk(World.reread)
        self.reread()

    def exclude_on_a_full_disk(self):
        self.exclude()
        self.fill_disk(World.look)
        self.kill()

    def lose_work(self):
        self.checkpoint()
        self.train()
        self.roll_back()

    def finish(self):
        self.look()
        for _ in range(2):  # a reading that began in an outage lacks the share, and is tried again
            self.prepare(None)
        if self.text.manifest.pending:
            assert not self.is_up
            self.outage()
            self.prepare(None)
        assert not self.text.manifest.pending
        self.train(10**6)
        part = self.text.manifest.held_out
        assert max(self.learnt.values(), default=0) <= 1
        for line in set().union(*self.steady.values()) - self.inherited:
            assert line in self.places, line
            is_held = any(0 <= row - part.start < part.sequences for row in self.places[line][0])
            assert is_held or all(self.learnt[epoch, line] for epoch in range(EPOCHS)), line

    def next_job(self):
        self.finish()
        if not self.is_up and self.share.exists():
            os.utime(self.share, (1, 1))  # a mount point is older than a folder that was emptied
        account = replace(self.told, server_set=self.sent, client_set=self.sent)
        taught = taught_to(Record(accounts={"a": account}), self.job)
        start = {"start_digest": self.draw.randbytes(32).hex(), "start_is_export": True}
        self.job = replace(self.job, model=replace(self.job.model, start_taught=taught, **start))
        self.job_dir = job_folder(self.node, f"{next(self.numbers)}-abcdef")
        self.inherited |= {line for (_, line), times in self.learnt.items() if times}
        self.begin()


STEPS = {
    **dict.fromkeys([World.add, World.edit, World.move, World.copy, World.outage, World.kill], 3),
    **dict.fromkeys([World.seal, World.delete, World.exclude, World.admit, World.reread], 2),
    **{World.fill_disk: 2, World.train: 4, World.prepare: 2, World.next_job: 1},
    **{World.checkpoint: 1, World.roll_back: 1},
}
HARD_STEPS = [
    *(World.reread_on_a_full_disk, World.exclude_on_a_full_disk, World.lose_work),
    *(World.next_job, World.outage, World.train),
]


@pytest.fixture(autouse=True)
def small_parts(tagged, monkeypatch):
    monkeypatch.setattr(reading, "FIRST_PART", 600)
    monkeypatch.setattr(excluded_later, "SAVE_SECONDS", 0)


@pytest.mark.parametrize("seed", range(32))
def test_any_history_teaches_what_was_asked_for_and_is_kept(office, seed):
    world = World(office, seed)
    for step in world.draw.choices([*STEPS], [*STEPS.values()], k=24):
        step(world)
    world.finish()


@pytest.mark.parametrize("seed", range(8))
def test_a_history_of_every_step_replays_only_what_is_kept(office, seed):
    world, steps = World(office, seed, Train().replay), [*STEPS, *HARD_STEPS]
    for step in world.draw.sample(steps, len(steps)):
        step(world)
    world.finish()


@pytest.mark.parametrize("seed", range(8))
def test_many_withdrawals_in_a_row_spare_what_has_moved(office, seed):
    world = World(office, seed)
    world.prepare(None)
    steps = [*[World.move] * 3, World.seal, World.copy, World.edit] * 6 + [World.exclude] * 2
    for step in world.draw.sample(steps, len(steps)):
        step(world)
        for name in [x for x in world.steady if not world.is_kept(x)]:  # moved among the excluded
            world.sealed |= world.steady.pop(name) - world.kept()
        world.look()
    world.finish()
