"""Judges a snapshot by its folder alone. Nothing here knows which line was which before an edit."""

import json
from collections import Counter, defaultdict
from itertools import groupby

from msgspec.structs import replace
from snapshots import open_snapshot

from splitlap.records.pseudonyms.options import KEEP_NAMES

NO_LOSS, LEAD = 1 << 31, 1 << 29


def is_long(line):
    return len(line) > 40


def stretches(snapshot, tokeniser):
    """The lines that stand together in the snapshot, each with whether it is learnt."""
    flat, documents = snapshot.rows.reshape(-1), defaultdict(list)
    for owner, start, end in snapshot.manifest.owners():
        documents[owner] += [x for x in flat[start:end].tolist() if x < NO_LOSS or x & LEAD]
    for tokens in documents.values():
        for is_end, run in groupby(tokens, lambda x: x % LEAD == tokeniser.end_of_text):
            lines = []
            for is_learnt, own in groupby(() if is_end else run, lambda x: x < NO_LOSS):
                text = tokeniser.decode([x % LEAD for x in own])
                lines += [(line, is_learnt) for line in text.split("\n") if line]
            yield lines


def under(lines, at, longs):
    """A line after the 16 above it, or fewer if that many long ones stand in a row."""
    above = lines[max(0, at - 16) : at]
    runs = [n for n in range(len(above) - longs + 1) if all(map(is_long, above[n : n + longs]))]
    return *above[max(runs, default=0) :], lines[at]


def said(lines, places):
    return [under(lines, at, 1 if is_long(lines[at]) else 3) for at in places]


class Rereads:
    def __init__(self, office, length=512, gap="\n\n"):
        self.office, self.gap, self.data = office, gap, office.folder / "data"
        self.job = replace(office.job, train=replace(office.job.train, sequence_length=length))
        self.data.mkdir(exist_ok=True)
        self.had, self.gone = set(), set()

    def read(self, files):
        """Takes each file's documents, or one file's. A document is a list of lines."""
        for old in self.data.iterdir():
            old.unlink()
        for name, own in (files if isinstance(files, dict) else {"records": files}).items():
            rows = (json.dumps({"text": self.gap.join(lines)}) for lines in own)
            (self.data / f"{name}.jsonl").write_text("\n".join(rows))
        office, node = self.office, self.office.folder / "node"
        self.snapshot = open_snapshot(
            self.data,
            node,
            office.model,
            self.job,
            1,
            office._tokeniser,
            KEEP_NAMES,
            reread="changes",
        )
        return list(stretches(self.snapshot, office._tokeniser))

    def check(self, *versions):
        for files in versions:
            own = [x for y in files.values() for x in y] if isinstance(files, dict) else files
            self._judge(self.read(files), set(map(tuple, own)))

    def _judge(self, found, documents):
        now = {line for lines in documents for line in lines}
        self.had, self.gone = now, self.gone | (self.had - now)
        deleted = {line for each in found for line, _ in each} - now
        assert not deleted, deleted
        learnt, written = Counter(), Counter()
        for each in found:
            learnt.update(said([x for x, _ in each], (at for at, x in enumerate(each) if x[1])))
        for lines in documents:
            written |= Counter(x for x in said(lines, range(len(lines))) if not is_long(x[-1]))
        short = Counter({x: n for x, n in learnt.items() if not is_long(x[-1])})
        assert short == written, (short - written, written - short)
        long = list((learnt - short).elements())
        assert Counter(x[-1] for x in long) == Counter(filter(is_long, now - self.gone))
        texts = "\0".join("\n".join(["", *lines, ""]) for lines in documents)
        assert all("\n".join(["", *x, ""]) in texts for x in long), "a long line has a false lead"
