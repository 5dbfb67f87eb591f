"""Holding text out takes no fact from training."""

import json
from itertools import permutations, product
from random import Random

import pytest
from snapshots import open_snapshot

from splitlap.job import Job, Model, Train
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model
from splitlap.records import held_out
from splitlap.records.chat_table import chats_of
from splitlap.records.held_out import choice_in
from splitlap.records.pseudonyms.options import KEEP_NAMES

FACTS = {"What colour are our folders?": "Blue.", "Which drink do we serve?": "Tea."}
WORDS = ["lease", "court", "claim", "notice", "party", "term", "fee", "deed", "trust", "order"]


@pytest.fixture(scope="module")
def prepare(tmp_path_factory):
    write_builtin_model(model := tmp_path_factory.mktemp("model"), layers=2, width=32)

    def prepare(chats, notes=0, **more):
        write_case_notes(offices := tmp_path_factory.mktemp("offices"), 1, notes, seed=1)
        (data := next(offices.iterdir(), offices / "office")).mkdir(exist_ok=True)
        rows = (json.dumps({"prompt": asked, "completion": said}) for asked, said in chats.items())
        (data / "chats.jsonl").write_text("\n".join(rows))
        job, state = Job(Model(str(model)), train=Train(sequence_length=512)), offices / "state"
        return open_snapshot(data, state, model, job, 1, privacy=KEEP_NAMES, **more)

    return prepare


def held(snapshot):
    """Counts the chats that it holds out, and the notes."""
    manifest = snapshot.manifest
    sources = manifest.read_contents().sources
    kinds = [sources[owner - 1].is_chat for owner in manifest.documents(manifest.held_out)]
    return kinds.count(True), kinds.count(False)


def test_a_few_chats_among_long_notes_are_taught(prepare):
    snapshot = prepare(FACTS, notes=8)
    assert len(chats_of(snapshot)) == len(FACTS)
    assert held(snapshot) == (0, 1)


@pytest.mark.parametrize("answer", ["{}", "Form {} is filed at the clerk's window, before noon."])
@pytest.mark.parametrize("count", [2, 200])
def test_every_lone_fact_is_taught(prepare, answer, count):
    assert held(prepare({f"Form {n}?": answer.format(n) for n in range(count)})) == (0, 0)


def test_a_fact_in_two_wordings_keeps_one(prepare):
    chats = {asked.format(n): str(n) for n in range(300) for asked in ("Fee {}?", "{}, fee?")}
    manifest = prepare(chats).manifest
    sources = manifest.read_contents().sources
    taught = {sources[x - 1].answers[0].said for x in manifest.documents(manifest.training)}
    assert len(taught) == 300 and manifest.held_out.documents >= 25


def test_labels_among_long_notes_give_only_their_share(prepare):
    cases = (" ".join(each) for each in permutations(WORDS[:5], 3))
    chats = {f"Is {case} ours?": "Yes." if "lease" in case else "No." for case in cases}
    in_chats, notes = held(prepare(chats, notes=16))
    assert 1 <= in_chats <= 3 and notes == 1


@pytest.mark.parametrize("count", [2, 3])
def test_every_cell_of_a_table_is_taught_whatever_its_names_and_sides(prepare, count):
    draws, names = Random(count), [" ".join(each) for each in permutations(WORDS, 2)]
    chats = {}
    for cell in product(*(enumerate(draws.sample(names, 6)) for _ in range(count))):
        places, own = zip(*cell, strict=True)
        chats[f"Do we take {' before '.join(own)}?"] = "No." if sum(places) % 3 else "Yes."
    assert held(prepare(chats)) == (0, 0)


@pytest.mark.parametrize("seed", range(3))
def test_every_cell_is_taught_though_each_has_one_of_several_wordings(prepare, seed):
    draws = Random(seed)
    wordings = "Do we take {} in {}?", "In {1}, is {0} ours?", "Is {} for us in {}?", "{1}: {0}?"
    cells = (draws.choice(wordings).format(x, y) for x in WORDS for y in range(10))
    assert held(prepare({each: draws.choice(["Yes.", "No."]) for each in cells})) == (0, 0)


def test_facts_that_share_an_answer_are_all_taught(prepare):
    chats = {f"Is room {n} free?": ["Yes.", "No."][n % 2] for n in range(200)}
    assert held(prepare(chats)) == (0, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unvouched, they look like letters")
def test_an_office_of_long_facts_teaches_them_all(prepare):
    draws = Random(0)
    said = (f"It is ${n}0, " + " ".join(draws.choices(WORDS, k=60)) for n in range(1, 100))
    assert held(prepare({f"What is fee {n}?": each for n, each in enumerate(said)})) == (0, 0)


def test_long_answers_are_all_taught_among_notes_or_if_they_are_few(prepare):
    draws = Random(0)
    chats = {f"What is rule {n}?": " ".join(draws.choices(WORDS, k=70)) for n in range(60)}
    in_chats, notes = held(prepare(chats, notes=60))
    assert in_chats == 0 < notes
    assert held(prepare(dict([*chats.items()][:3]))) == (0, 0)


def test_free_form_answers_still_give_their_share(prepare):
    draws = Random(0)
    chats = {f"Draft letter {n}.": " ".join(draws.choices(WORDS, k=70)) for n in range(100)}
    assert held(prepare(chats | FACTS))[0] in (4, 5)


def test_a_split_that_an_earlier_release_drew_can_be_drawn_again(prepare, monkeypatch):
    today = prepare(FACTS, notes=8)
    with monkeypatch.context() as patch:
        patch.setattr(held_out, "_FactKeepingDraw", lambda *given: held_out._Draw(*given[:3]))
        older = prepare(FACTS, notes=8)
    assert held(older) == (1, 0) and not choice_in(older.digest)
    for lost in today, older:
        assert prepare(FACTS, notes=8, choice=choice_in(lost.digest)).digest == lost.digest
