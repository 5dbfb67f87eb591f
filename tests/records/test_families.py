"""Versions of a document fall on one side, and holding out takes no whole label or task."""

import random
import re
from collections import Counter

import pytest
from test_snapshot import make, model  # noqa: F401

WORDS = "rent lease roof notice court tenant deposit claim repair hearing".split()  # noqa: SIM905


def paragraph(draw, mark, words=40):
    return f"<{mark}> {' '.join(draw.choices(WORDS, k=words))}."


def chat(system, *said):
    roles = ["system", *["user", "assistant"] * len(said)]
    turns = zip(roles, [system, *said], strict=False)
    return {"messages": [{"role": role, "content": text} for role, text in turns]}


@pytest.fixture(autouse=True)
def marks_stand_for_free_form_answers(monkeypatch):
    monkeypatch.setattr("splitlap.records.families._facts", lambda *_: ())
    monkeypatch.setattr("splitlap.records.families.LONGEST_FACT", 0)


@pytest.fixture
def sides(make, model):  # noqa: F811
    def sides(records):
        """How often each mark is trained on, and how often it is held out."""
        snapshot, found = make(records, "train.sequence_length=32768"), (Counter(), Counter())
        assert (
            make(records[::-1], "train.sequence_length=32768", node="new").digest == snapshot.digest
        )
        for each in snapshot.sequences(model):
            found[each.held_out].update(re.findall(r"<(\w+)>", each.learnt))
        return found

    return sides


def versions(draw, case, kind, count):
    body = [paragraph(draw, case) for _ in range(draw.randint(1, 4))]
    notes = [f"File <{case}> was reviewed in week {n}, and nothing is due." for n in range(count)]
    for n in range(count):
        match kind:
            case "growing":
                yield "\n\n".join(
                    ["This letter is confidential, and for you alone.", *body, *notes[:n]]
                )
            case "one note each":
                yield "\n\n".join([notes[n], "Summary", *body])
            case "record for each turn":
                turns = [x for turn in range(n + 1) for x in (f"And {turn}?", f"<{case}>")]
                yield chat(paragraph(draw, "context"), *turns)
            case "last answer redone":
                yield chat(f"It is 9:{n:02}.", "Advise.", body[0], "Review.", notes[n])


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    "kind", ["growing", "one note each", "record for each turn", "last answer redone"]
)
def test_versions_of_a_case_fall_on_one_side(sides, kind, seed):
    draw = random.Random(seed)
    cases = range(draw.randint(4, 25))
    taught, held = sides([x for n in cases for x in versions(draw, n, kind, draw.randint(8, 14))])
    assert held and not taught & held and len(taught | held) == len(cases)


def test_an_office_that_is_mostly_one_family_holds_nothing_out(sides):
    taught, held = sides([*versions(random.Random(0), 0, "growing", 20), "Rang <1>.", "Wrote <2>."])
    assert len(taught) == 3 and not held


@pytest.mark.parametrize("seed", range(12))
def test_at_least_half_of_the_chats_of_each_label_and_task_are_learnt(sides, seed, monkeypatch):
    monkeypatch.setattr("splitlap.records.packing.HELD_OUT_SHARE", 0.4)  # or few draws would tell
    draw, records = random.Random(seed), []
    for label in range(12):
        answer = paragraph(draw, label, draw.choice([0, 20]))
        for _ in range(draw.choice([2, 3, 20])):
            case = paragraph(draw, "case", 15)
            layouts = [
                chat(case, "Which desk?", answer),
                chat("Sort it.", case, answer),
                chat(f"Do task {label}.", case, paragraph(draw, label, 8)),
            ]
            records.append(layouts[seed % 3])
    taught, held = sides(records)
    assert held and held <= taught


def letters(templates, count):
    draw = random.Random(0)
    for kind in range(templates):
        template = [paragraph(draw, f"template{kind}") for _ in range(8)]
        for n in range(count):
            yield "\n\n".join([*template, paragraph(draw, f"letter{kind}_{n}")])


@pytest.mark.parametrize("templates", [1, 2, 5])
def test_many_letters_from_a_few_templates_give_their_share_and_no_more(sides, templates):
    taught, held = sides(list(letters(templates, 50)))
    assert 0 < len(held) <= 3 * templates
    assert all(f"template{kind}" in taught for kind in range(templates))


def test_one_of_two_kinds_of_letter_is_not_held_out_whole(sides):
    taught, _ = sides(list(letters(2, 12)))
    assert len(taught) == 26


def test_forms_of_yes_and_no_give_their_share(sides):
    draw = random.Random(0)
    questions = [paragraph(draw, "question", 12) for _ in range(12)]
    forms = [
        "\n\n".join([f"<{n}>", *(f"{x}\n\n{draw.choice(['Yes', 'No'])}" for x in questions)])
        for n in range(200)
    ]
    taught, held = sides(forms)
    assert 5 <= len(held) <= 15 and taught["question"] == 12


def test_labelled_chats_after_one_long_greeting_are_named_and_not_scored_on_that(make):  # noqa: F811
    draw = random.Random(0)
    opening = "Sort it.", "Hello.", paragraph(draw, "greeting", 100)
    snapshot = make(
        [chat(*opening, paragraph(draw, "case", 8), f"<{n % 4}>") for n in range(400)],
        "train.sequence_length=1024",
    )
    assert not snapshot.held_out and "400 documents (notes.jsonl line 1, " in snapshot.describe()


def test_the_report_names_a_template_that_is_held_out_whole(make, model):  # noqa: F811
    snapshot = make(list(letters(5, 4)), "train.sequence_length=32768")
    (kind,) = {
        int(kind)
        for each in snapshot.sequences(model)
        for kind in re.findall(r"<template(\d)>", each.learnt * each.held_out)
    }
    places = ", ".join(sorted(f"notes.jsonl line {4 * kind + n}" for n in range(1, 5)))
    assert f"is not learnt:\n    4 documents ({places})" in snapshot.describe()


def test_the_report_names_the_family_that_leaves_nothing_to_hold_out(make):  # noqa: F811
    said = make(list(letters(1, 15))).describe()
    assert "Nothing is held out" in said and "15 documents (notes.jsonl line 1, " in said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each note differs in a word or two")
def test_routine_notes_whose_form_is_taught_do_not_flatter_the_score(sides):
    draw, note = random.Random(0), "File {} was <reviewed> in week {}, and nothing is due."
    cases = [[paragraph(draw, "own"), *(note.format(x, n) for n in range(4))] for x in range(60)]
    taught, held = sides([{"text": "\n\n".join(each)} for each in cases])
    if not (taught["reviewed"] and held["own"]):
        pytest.fail("no case was held out")
    assert not held["reviewed"]
