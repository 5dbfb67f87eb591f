"""A reread teaches the same words, whether release 0.2.0 made the snapshot or this one."""

import lzma
import random
import re
import shutil
from collections import Counter
from itertools import count

import pytest
from reread_oracle import NO_LOSS, Rereads
from second_release import STORED, WIDTHS, notes, sentence

from splitlap.records.snapshot import SNAPSHOT


def store(office):
    (path := office.folder / "node" / SNAPSHOT).parent.mkdir(parents=True)
    path.write_bytes(lzma.decompress(STORED.read_bytes()))
    return path


def read(rereads, folder):
    """Returns the words that the snapshot teaches, with the tabs before a cross."""
    found = rereads.read({name: [[str(note)]] for name, note in folder.items()})
    learnt = (line for each in found for line, is_learnt in each if is_learnt)
    return Counter(word for line in learnt for word in re.findall(r"\t*X|\w+", line))


def edit(draw, numbers, name, note):
    if name.startswith("form"):
        answer = draw.choice(["Yes", "No", "X", "\tX", "\t\tX"])
        note.paragraphs[draw.choice([2, 4, 6, 8, 9])] = answer
        return
    if draw.random() < 0.7:
        note.width = draw.choice(WIDTHS)
    if draw.random() < 0.5:
        note.paragraphs.append(sentence(draw, numbers))


def history(office, seed):
    """Yields the words in the snapshot after each reread, and those that it added."""
    draw, numbers, folder, rereads = random.Random(seed), count(10_000), notes(), Rereads(office)
    read(rereads, folder)
    for _ in range(2):
        had = len(rereads.snapshot.manifest.read_contents().sources)
        for name in draw.sample(sorted(folder), 12):
            edit(draw, numbers, name, folder[name])
        words, flat = read(rereads, folder), rereads.snapshot.rows.reshape(-1)
        spans = sorted(rereads.snapshot.manifest.owners().tolist())
        added = [x for n, a, b in spans if n > had for x in flat[a:b].tolist() if x < NO_LOSS]
        yield words, Counter(re.findall(r"\w+", office._tokeniser.decode(added)))


@pytest.mark.parametrize("seed", range(20))
def test_any_edits_teach_what_they_would_in_a_snapshot_of_today(office, seed):
    today = list(history(office, seed))
    shutil.rmtree(office.folder / "node")
    store(office)
    for (words, added), (due, new) in zip(history(office, seed), today, strict=True):
        assert (added - new, words - due, due - words) == ({}, {}, {})


@pytest.mark.parametrize("width", WIDTHS)
def test_a_rewrap_changes_no_token(office, width):
    path, folder, rereads = store(office), notes(), Rereads(office)
    read(rereads, folder)
    assert path.read_bytes() == lzma.decompress(STORED.read_bytes())
    before = rereads.snapshot.rows.tobytes()
    for note in folder.values():
        note.width = width
    read(rereads, folder)
    assert rereads.snapshot.rows.tobytes() == before
    assert not rereads.snapshot.manifest.rereads


def test_a_rewrap_adds_nothing_after_an_exclusion_has_rewritten_the_snapshot(office):
    folder, rereads = notes(), Rereads(office)
    store(office)
    (office.folder / ".splitlapignore").write_text("form0.jsonl")
    before = read(rereads, folder)
    assert len(rereads.snapshot.manifest.rereads) == 1
    for note in folder.values():
        note.width = 60
    assert read(rereads, folder) == before
    assert not rereads.snapshot.manifest.later
