"""Whatever befalls an office's folder, its disk and the servers, no passage is learnt twice.

Only the replacement of a lost snapshot teaches one again: one that was learnt in part, or any if
the record is lost too. No snapshot holds out a passage that was learnt.
"""

import random
import re
import shutil
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace
from test_rereading import EPOCHS, MARKS, Folder

from splitlap.protocol.ledger import Account, place
from splitlap.records.contents import Contents
from splitlap.records.pseudonyms.options import KEEP_NAMES, PSEUDONYMS
from splitlap.records.snapshot import SNAPSHOT, Snapshot
from splitlap.records.snapshot_file import ACCEPTED, Writer
from splitlap.records.tokenising import NO_LOSS

STEPS = 60
ON_DISK = SNAPSHOT, ACCEPTED


class History:
    """Real snapshots, against a model of the ledger that knows what each number taught."""

    def __init__(self, office, seed):
        self.draw = random.Random(seed)
        self.folder = Folder(office, KEEP_NAMES if seed % 8 else PSEUDONYMS, 1 + seed % 2)
        self.files, self.versions, self.disks = {}, [], []
        self.unused, self.read = list(MARKS), set()
        self.account, self.taught = None, {}
        self.has_record, self.whole = seed % 5 != 4, set()
        self.again = {}  # by a replacement's rereads, the marks that it may teach again
        self.checkpoint()
        for _ in range(4):
            self.add()
        if seed % 5 == 4:
            self.begin_under_first_release()

    def begin_under_first_release(self):
        old, path = self.open(), self.folder.node / SNAPSHOT
        rows = old.rows.tobytes()
        with path.open("wb") as file, pytest.MonkeyPatch.context() as patch:
            patch.setattr("msgspec.msgpack.encode", lambda _: b"")  # it kept no contents
            writer = Writer(file)
            writer._write(rows)
            writer.finish(replace(old.manifest, digest="0.1.0"), Contents())
        assert not Snapshot(path).manifest.contents

    def write(self, name, marks):
        if marks or name in self.files:
            self.folder.write(**{name: marks})
            self.files = {n: m for n, m in (self.files | {name: marks}).items() if m}
            self.versions.append((name, marks))

    def add(self):
        name = self.draw.choice("abcdef")
        self.write(name, self.files.get(name, "") + "".join(self.unused[:1]))
        del self.unused[:1]

    def edit(self):
        name, marks = self.draw.choice(self.versions)
        self.write(name, "".join(self.draw.sample(marks, self.draw.randint(0, len(marks)))))

    def delete(self):
        self.write(self.draw.choice("abcdef"), "")

    def bring_back(self):
        name, marks = self.draw.choice(self.versions)
        self.write(self.draw.choice([name, "f"]), marks)

    def checkpoint(self):
        self.saved = self.account, dict(self.taught), self.whole

    def roll_back(self):
        self.account, self.taught, self.whole = self.saved[0], dict(self.saved[1]), self.saved[2]

    def lose_snapshot(self):
        self.back_up()
        (self.folder.node / SNAPSHOT).unlink(missing_ok=True)

    def lose_disk(self):
        self.back_up()
        self.has_record = False
        shutil.rmtree(self.folder.node, ignore_errors=True)

    def back_up(self):
        paths = [self.folder.node / name for name in ON_DISK]
        self.disks.append({path: path.read_bytes() for path in paths if path.exists()})

    def restore(self):
        """An old disk, or only its snapshot or its manifest."""
        self.back_up()
        disk = self.draw.choice(self.disks[-3:])
        for name in self.draw.choice([ON_DISK, ON_DISK, ON_DISK[:1], ON_DISK[1:]]):
            path = self.folder.node / name
            self.has_record &= name != ACCEPTED
            path.unlink(missing_ok=True)
            if path in disk:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(disk[path])

    def open(self, **more):
        self.read |= set("".join(self.files.values()))
        has_copy = (self.folder.node / ACCEPTED).exists()
        snapshot = self.folder.open(**more)
        if "other" in more:
            self.again[snapshot.manifest.rereads] = set(MARKS) - self.whole
        if snapshot.manifest.is_blind and "other" in more:
            assert not self.has_record
            assert has_copy or set(self.folder.marks(snapshot)) == set("".join(self.files.values()))
            self.again[snapshot.manifest.rereads] = set(MARKS)
        return snapshot

    def is_admitted(self, snapshot):
        text = snapshot.account(EPOCHS)
        known = self.account or Account(text.digest, text.per_epoch)
        if not known.leads_to(text.digest, text.per_epoch, text.rereads):
            return False
        self.account = known.after(text.rereads, EPOCHS)
        return not snapshot.manifest.is_overtaken(self.account)

    def start(self, reread=""):
        if self.is_admitted(snapshot := self.open(reread=reread)):
            self.train(snapshot)

    def reread(self):
        present = set("".join(self.files.values()))
        new, snapshot = present - self.read, self.open(reread="changes")
        while not self.is_admitted(snapshot):
            snapshot = self.open(reread="changes", other=self.account)
            if self.draw.random() < 0.3:  # it is killed before its hello
                return
        due = set(self.folder.marks(snapshot))
        assert due <= present
        held_out = self.folder.office.texts(snapshot, held_out=[True])
        assert new <= due.union(*held_out)
        self.train(snapshot)

    def move_while_the_old_box_runs(self):
        old = self.open()
        if self.is_admitted(old):
            self.train(old)
            self.lose_snapshot()
            self.open(reread="changes", other=self.account)
            self.train(old)
            self.has_record = False

    def train(self, snapshot):
        snapshot.note_accepted(self.folder.node)
        todo = list(self.account.due(EPOCHS) - self.account.server_set)
        rereads = snapshot.manifest.rereads
        again = Counter(x for y, own in self.again.items() if rereads[: len(y)] == y for x in own)
        for seq in todo[: self.draw.choice([0, 1, 2, 4, 12])]:
            epoch, _ = place(snapshot.per_epoch, seq)
            marks = self.folder.marks(snapshot, [seq]).elements()
            self.taught[seq] = [(mark, epoch, again[mark]) for mark in marks]
            self.account = replace(self.account, server_set=self.account.server_set.plus(seq))
        self.whole = self.whole | set(self.wholly_taken(snapshot))
        times = Counter(each for taught in self.taught.values() for each in taught)
        assert max(times.values(), default=1) == 1
        held_out = "".join(self.folder.office.texts(snapshot, held_out=[True]))
        assert not any(mark in held_out for mark, *_ in times)

    def wholly_taken(self, snapshot):
        """Yields the marks of passages that were taken with both their bounds."""
        places = (place(snapshot.per_epoch, seq) for seq in self.account.server_set)
        taken = {row for at in places for row in snapshot.manifest.rows_of(*at)}
        flat, texts = snapshot.rows.reshape(-1), defaultdict(str)
        for owner, start, end in snapshot.manifest.owners():
            own = flat[start:end]
            text = self.folder.office._tokeniser.decode(own[own < NO_LOSS].tolist())
            texts[owner] += text if start // snapshot.rows.shape[1] in taken else "\0"
        for text in texts.values():
            lines = re.findall(r"^[^\0\n]+\n(?!\0)", text, re.M)
            yield from (mark for mark in MARKS if mark in "".join(lines))

    def step(self):
        weights = {self.add: 1, self.edit: 1, self.delete: 2, self.bring_back: 3}
        weights |= {self.checkpoint: 1, self.roll_back: 1, self.start: 3, self.reread: 5}
        weights |= {self.lose_snapshot: 1, self.lose_disk: 0.3, self.restore: 2}
        weights |= {self.move_while_the_old_box_runs: 0.5}
        self.draw.choices(list(weights), weights.values())[0]()


@pytest.mark.parametrize("seed", range(40))
def test_no_history_teaches_a_passage_twice_in_an_epoch(office, tagged, seed):
    history = History(office, seed)
    for _ in range(STEPS):
        history.step()
