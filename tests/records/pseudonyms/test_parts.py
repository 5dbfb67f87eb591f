"""A large folder is sealed in parts. However that is broken off, each document is taught once."""

import random
import re
import shutil
import threading
from collections import Counter
from contextlib import closing
from functools import partial
from itertools import count, islice, pairwise, product

import pytest
from msgspec.structs import replace
from snapshots import open_snapshot

from splitlap.job import Taught
from splitlap.records import reading
from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import SNAPSHOT, Rest, Snapshot
from splitlap.storage.jobs import job_folder

NOUNS = ["roof", "door", "fence", "drain", "boiler", "window", "garden", "ceiling", "kitchen"]
MATTERS = [f"<{a} {b}>" for a in NOUNS for b in NOUNS]


@pytest.fixture(autouse=True)
def _small_parts(monkeypatch, tagged):
    monkeypatch.setattr(reading, "FIRST_PART", 600)


def document(matter):
    said = f"Orla Venkatrell asked about the {matter} and what is owed for it."
    if len(matter) % 3:
        return said
    turns = "Hello.", "Good morning.", "What is new?", said  # the first answer is a repeat
    roles = zip(["user", "assistant"] * 2, turns, strict=True)
    return {"messages": [{"role": role, "content": text} for role, text in roles]}


def start(office, documents, node="node", **more):
    data, node = office.write(documents), office.folder / node
    return open_snapshot(data, node, office.model, office.job, 1, office._tokeniser, **more)


def taught(office, snapshot):
    text = " ".join(office.texts(snapshot))
    assert "Venkatrell" not in text
    return Counter(re.findall(r"<\w+ \w+>", text))


def test_each_part_is_ready_before_the_rest_is_searched_and_changes_no_earlier_one(office, tagged):
    documents = [*map(document, MATTERS)]
    first = start(office, documents, rest=(rest := Rest()))
    assert len(set(tagged)) < len(documents) / 2
    steps = [first, *rest]
    assert len(steps) > 5 and taught(office, steps[-1]) == Counter(MATTERS)
    for before, after in pairwise(steps):
        assert before.manifest.pending and before.account(1).precedes(after.account(1))
        assert (before.rows == after.rows[: len(before.rows)]).all()
        assert before.held_out and before.held_out_digest == after.held_out_digest
    account = steps[-1].account(1)
    assert not (account.rereads.pending or account.rereads.was_reread)
    assert steps[-1].report.replaced == {"people": len(MATTERS)}
    assert start(office, documents[::-1], "another").account(1) == account


@pytest.mark.parametrize(
    ("seed", "reread"), [*product(range(12), [""]), *product(range(1, 12, 2), ["changes"])]
)
def test_kills_wipes_and_edits_in_mid_preparation_lose_and_repeat_nothing(office, seed, reread):
    draw, matters = random.Random(seed), MATTERS[:50]
    unused, told = iter(MATTERS[50:]), []
    again = partial(start, office, reread=reread)
    listed, sealed = set(), set()
    for _ in range(4):
        calls, last = count(), draw.randrange(3000)

        def kill(calls=calls, last=last):
            if next(calls) == last:
                raise KeyboardInterrupt

        try:
            with closing(rest := Rest()):
                told.append(again(map(document, matters), rest=rest, on_progress=kill))
                told.extend(islice(rest, draw.randrange(3)))
        except KeyboardInterrupt:
            pass
        if (office.folder / "node" / SNAPSHOT).exists():
            listed = listed or set(matters)
            now = set(taught(office, Snapshot.load(office.folder / "node")))
            assert reread or now - sealed <= listed.intersection(matters)
            sealed |= now
        if seed % 2:
            matters = [*draw.sample(matters, len(matters) - 2), next(unused)]
        elif draw.random() < 0.3:
            shutil.rmtree(office.folder / "node")
    whole = again(map(document, matters))
    due = matters if reread or not listed else sealed | listed.intersection(matters)
    assert taught(office, whole) == Counter(due) and not whole.manifest.pending
    assert all(each.account(1).precedes(whole.account(1)) for each in told if each.manifest.pending)
    assert Snapshot.load(office.folder / "node").manifest == whole.manifest
    assert seed % 2 or whole.account(1) == start(office, map(document, matters), "new").account(1)


def test_a_name_that_only_later_parts_show_is_replaced_in_the_first(office, monkeypatch):
    def tag(window):
        found = re.finditer(r"(?<=We met )\w+", window)
        return [detector.Tag(word.start(), 0, 99, 0, 0, False) for word in found]

    monkeypatch.setattr(detector, "load_tagger", lambda _: tag)
    names = [f"zq{a}{b}x" for a in "abcd" for b in "abcde"]  # which only the detector can tell
    documents = [
        f"{verb} {name} about the {matter} and what is owed for it on Monday."
        for name, matter in zip([*names, *["zqoften"] * 40], MATTERS, strict=False)
        for verb in ("We met", "We saw", "We rang")
    ]
    snapshot = start(office, [*documents, "We saw zqword about it on Monday."])
    assert len(snapshot.manifest.later) > 5
    assert re.findall(r"zq\w+", " ".join(office.texts(snapshot))) == ["zqword"]


def test_a_file_that_is_excluded_in_mid_preparation_reaches_no_part(office):
    data = office.write(map(document, MATTERS[40:]), file="sealed.jsonl")
    with closing(rest := Rest()):
        start(office, map(document, MATTERS[:40]), rest=rest)
        assert taught(office, next(iter(rest))).keys() & MATTERS[40:]
    (data / ".splitlapignore").write_text("sealed.jsonl")
    assert taught(office, start(office, map(document, MATTERS[:40]))) == Counter(MATTERS[:40])


def test_a_large_reread_is_in_parts_too_and_is_finished_after_a_kill(office):
    start(office, map(document, MATTERS[:10]))
    with closing(rest := Rest()):
        begun = start(office, map(document, MATTERS[5:]), rest=rest, reread="changes")
    assert begun.manifest.pending and begun.account(1).rereads.was_reread
    assert taught(office, begun).keys().isdisjoint(MATTERS[:5])
    assert taught(office, start(office, map(document, MATTERS[5:]))) == Counter(MATTERS[5:])


def test_a_reread_in_mid_preparation_holds_out_no_second_share(office):
    with closing(rest := Rest()):
        first = start(office, map(document, MATTERS[1:]), rest=rest)
    whole = start(office, map(document, MATTERS), reread="changes")
    assert taught(office, whole) == Counter(MATTERS)
    assert whole.held_out_digest == first.held_out_digest


def test_a_restart_with_real_names_finishes_the_parts_with_pseudonyms(office):
    with closing(rest := Rest()):
        assert start(office, map(document, MATTERS), rest=rest).manifest.pending
    whole = start(office, map(document, MATTERS), privacy=KEEP_NAMES)
    assert taught(office, whole) == Counter(MATTERS)


def test_a_label_is_replaced_in_the_first_part_if_any_part_has_it_as_a_name(office, monkeypatch):
    alone = [detector.Tag(0, 0, 99, 0, 0, False)]
    monkeypatch.setattr(detector, "load_tagger", lambda _: lambda text: alone * (text == "Hill"))
    answers = ["Hill", "Low", "Flat"] * 27
    pairs = zip(MATTERS, answers, strict=True)
    chats = [
        {"prompt": f"See the {x}. What is the ground like?", "completion": y} for x, y in pairs
    ]
    assert " ".join(office.texts(start(office, chats))).count("Hill") == 27
    for noun in NOUNS[:3]:
        with closing(rest := Rest()):
            first = start(office, [*chats, f"Mr Hill rang about the {noun}."], noun, rest=rest)
        assert first.manifest.pending and "Hill" not in " ".join(office.texts(first))


def test_replayed_text_that_a_restart_left_unprepared_is_still_taught(office, monkeypatch):
    monkeypatch.setattr("splitlap.records.learnt.LEAST_CHARACTERS", 0)
    monkeypatch.setattr("splitlap.records.learnt.LEAST_SHARE", 0.7)
    first, node = start(office, map(document, MATTERS)), office.folder / "node"
    first.note_accepted(node)
    account = Taught("a", "", first.digest, first.manifest.rereads[-1], saved=(0, 10**6))
    model = replace(office.job.model, start_digest="0" * 64, start_taught=(account,))
    office.job = replace(office.job, model=model, train=replace(office.job.train, text="new"))
    own = job_folder(node, "2-abcdef")
    with closing(rest := Rest()):
        begun = start(office, map(document, MATTERS), job_dir=own, rest=rest)
    assert begun.manifest.pending
    begun.note_accepted(own)
    second = start(office, [*map(document, MATTERS), "Filed meanwhile."], job_dir=own)
    unbroken = start(office, map(document, MATTERS), job_dir=job_folder(node, "3-abcdef"))
    assert taught(office, second) == taught(office, unbroken)


def test_new_text_is_prepared_in_parts_after_old_text_that_was(office):
    first, node = start(office, map(document, MATTERS[:40])), office.folder / "node"
    first.note_accepted(node)
    account = Taught("a", "", first.digest, first.manifest.rereads[-1], saved=(0, 10**6))
    model = replace(office.job.model, start_digest="0" * 64, start_taught=(account,))
    train = replace(office.job.train, text="new", replay=0)
    office.job, own = replace(office.job, model=model, train=train), job_folder(node, "2-abcdef")
    with closing(rest := Rest()):
        assert start(office, map(document, MATTERS), job_dir=own, rest=rest).manifest.pending
    second = start(office, map(document, MATTERS), job_dir=own)
    held = re.findall(r"<\w+ \w+>", " ".join(office.texts(first, held_out=[True])))
    assert taught(office, second) == Counter(MATTERS[40:] + held)
    assert not second.account(1).rereads.was_reread


def test_spare_cores_that_search_the_next_part_change_nothing(office, tagged):
    documents = [*map(document, MATTERS)]
    alone, searched = office.prepare(documents, node="alone"), set(tagged)
    tagged.clear()
    assert office.prepare(documents, cores=3).account(1) == alone.account(1)
    assert set(tagged) == searched
    assert "detector" not in {thread.name for thread in threading.enumerate()}


def test_what_was_searched_ahead_is_kept_and_a_fault_there_waits_for_its_turn(tagged, tmp_path):
    tag, met = detector.load_tagger(None), threading.Event()

    def failing(window):
        if "Wade" in window:
            met.set()
            raise MemoryError
        return tag(window)

    with closing(detector.Detector(failing, tmp_path / "tags")) as tags:
        with tags.working_ahead(["Ask Orla.", "Ask Wade."], 1):
            met.wait()
        assert [*tags.tags("Ask Orla.")] == [4]
        with pytest.raises(MemoryError):
            tags.study(["Ask Orla.", "Ask Wade."], 1, lambda _: None)
    assert tagged == ["Ask Orla."]
