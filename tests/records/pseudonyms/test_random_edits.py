"""After any edits and rereads, the snapshot says what the folder says."""

import random
import shutil
from collections import Counter
from pathlib import Path

import pytest
from reread_oracle import Rereads

QUESTIONS = "Convicted?", "Insured?", "Employed?", "Married?"
ANSWERS = "Yes", "No"
SHORT = ["Tenant", "Landlord", "Smith", "Jones", "Fee:", "X", "\t\tX", *QUESTIONS[:2], *ANSWERS]
LONG = [f"Has the tenant of flat {n} paid all of the rent that fell due?" for n in range(8)]


def edit(draw, files, words, past):
    name = draw.choice(sorted(files))
    lines = draw.choice(files[name])
    start, end = sorted(draw.randint(1, len(lines)) for _ in range(2))
    others = [each for each in files[name] if each is not lines]
    changed = (
        lines[:start] + draw.choices(words, k=draw.randrange(4)) + lines[min(end, start + 3) :]
    )
    moved = lines[:start] + lines[end:] + lines[start:end]
    return draw.choice(
        [
            *[files | {name: [*others, changed]}] * 4,
            files | {name: [*others, moved]},
            files | {draw.choice("abc"): [lines, changed]},
            {x: files[x] for x in files if x != name} | {draw.choice("abc"): files[name]},
            draw.choice(past),
        ]
    )


@pytest.mark.parametrize("seed", range(60))
def test_any_edits(office, seed):
    draw, words = random.Random(seed), SHORT[-2 - seed % 10 :] + LONG * (seed % 3)
    rereads = Rereads(office, draw.choice([24, 512]))
    past = [{x: [["Title", *draw.choices(words, k=draw.randint(2, 40))]] for x in "ab"}]
    for _ in range(7):
        rereads.check(past[-1])
        for _ in range(draw.randint(1, 3)):
            past.append(edit(draw, past[-1], words, past))


def record(number):
    draw = random.Random(number)
    return [f"Client{number}", *(x for q in QUESTIONS for x in (q, draw.choice(ANSWERS)))]


LAYOUTS = {
    "heading": lambda lines: lines,
    "label": lambda lines: ["Name:", *lines],
    "bare": lambda lines: [line.rstrip("?") for line in lines],
    "inline": lambda lines: [lines[0], *map(" ".join, zip(lines[1::2], lines[2::2], strict=True))],
    "remark": lambda lines: [*lines, "Remark:", f"About{lines[0]}"],
    "nameless": lambda lines: lines[1:],
}


@pytest.mark.parametrize("is_one_document", [True, False])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_records_that_are_replaced_moved_sorted_or_rolled(office, is_one_document, layout):
    def written(numbers):
        records = [LAYOUTS[layout](record(number)) for number in numbers]
        return [[x for lines in records for x in lines]] if is_one_document else records

    orders = "01234567", "a1234567", "a1bc456d", "456da1bc", "c5a4b61d", "b61defg", "b6h1defg"
    Rereads(office).check(*map(written, orders))


@pytest.mark.parametrize(
    "history",
    [
        "Tenant Smith End > Tenant Jones Landlord Smith End",
        "Paid? Yes Open? No, Paid? No Open? No > Paid? Yes Open? No, Paid? No Open? Yes",
        "Book Form A Paid? Yes Form Gone Paid? Yes > Book Form A Paid? Yes Form New Paid? No",
        "A Fee: Fixed B Fee: Fixed > A Fee: Fixed B Fee: Hourly C Fee: Fixed",
        "Good\tFair\tPoor X End. > Good\tFair\tPoor \t\tX End.",
        "A {0} Yes {1} No, B {0} No {1} Yes > A {0} No {1} No, B {0} Yes {1} Yes, C {0} No {1} No",
    ],
    ids=["bare label", "no name", "fixed heading", "old answers", "first cell", "long questions"],
)
def test_edits_that_no_comparison_of_versions_could_settle(office, history):
    versions = (each.split(", ") for each in history.split(" > "))
    lines = ([[x.format(*LONG) for x in text.split(" ")] for text in each] for each in versions)
    Rereads(office).check(*lines)


def register(*rows):
    return [line for row in rows for line in f"{row} Paid? No".split()]


LIST, LOG = [f"Item{n}" for n in range(9)], ["Filed", "Paid"] * 50
ALIKE = [[x for q in range(8) for x in (f"Q{q}?", ANSWERS[n >> q & 1])] for n in range(0, 256, 3)]
NOTES = [["Note", own, "Billed?", "Yes", "Done?", "No"] for own in ("Roof", "Depsoit", "Boiler")]
EDITS = {
    "list reordered": ([LIST], [[LIST[n] for n in (0, 1, 6, 3, 4, 5, 2, 7, 8)]]),
    "note moved": ([["Title", "Note", *LOG[:6], "End"]], [["Title", *LOG[:6], "End", "Note"]]),
    "look-alikes": (ALIKE, [[*lines, "Checked"] for lines in ALIKE[:4:-1]]),
    "name corrected": ([record(1) + record(2)], [[*record(1), "Tenant2", *record(2)[1:]]]),
    "answer passed on": (
        [register("A Status: Open", "B Status: Stayed", "C Status: Closed")],
        [register("A Status: Stayed", "B Status: Open", "C Status: Closed")],
    ),
    "two answers": (
        [register("A Rent: 1 Fee: 2", "B Rent: 5 Fee: 6", "C Rent: 3 Fee: 4")],
        [register("A Rent: 1 Fee: 2", "B Rent: 7 Fee: 8", "C Rent: 3 Fee: 4")],
    ),
    "note and status": (
        [register("A Waiting Status: Open", "B RangB Status: Open")],
        [register("A Wrote Status: Stayed", "B RangB Status: Open")],
    ),
    "added below a correction": (
        [register("A Fee: Fixed", "B Fee: Fixed")],
        [register("A Fee: Fixed", "B Fee: Hourly", "C Fee: Hourly")],
    ),
    "note mended": (NOTES, [NOTES[0], ["Note", "Deposit", "Chased", *NOTES[1][2:]], NOTES[2]]),
    "log retitled": ([["Monday", "Paid", *LOG]], [["Tuesday", *LOG]]),
    "answer added": ([["Insured", "Yes"]], [["Insured", "No", "Employed", "Yes"]]),
    "exchanged": ([["Insured", "Yes", "Employed", "No"]], [["Insured", "No", "Employed", "Yes"]]),
}


@pytest.mark.parametrize("kind", EDITS)
def test_an_everyday_edit_and_its_undoing(office, kind):
    old, new = EDITS[kind]
    Rereads(office).check(old, new, old)


def test_a_forms_answers_stay_under_its_long_questions_without_blank_lines(office):
    forms = [[f"Client{n}.", LONG[0], ANSWERS[n % 2], LONG[1], ANSWERS[n // 2]] for n in range(4)]
    Rereads(office, gap="\n").check(forms[:3], forms[1:])


def stored_versions():
    """What release 0.2.0 read, and then reread, to make `snapshot-0.2.0.bin`."""
    forms = [[*record(n), LONG[n], "Signed"] for n in range(4)]
    return {"a": forms[:3], "b": forms[3:]}, {
        "a": [[*forms[0], "Seen"], *forms[1:3]],
        "b": forms[3:],
    }


def learnt(found):
    return Counter(line for each in found for line, is_learnt in each if is_learnt)


def test_a_snapshot_of_the_second_release_loses_nothing_and_teaches_nothing_twice(office):
    rereads, (_, files) = Rereads(office), stored_versions()
    (folder := office.folder / "node/snapshot").mkdir(parents=True)
    stored = shutil.copy(Path(__file__).with_name("snapshot-0.2.0.bin"), folder / "tokens.bin")
    content, before = stored.read_bytes(), learnt(rereads.read(files))
    assert stored.read_bytes() == content
    seen, grown, _ = files["a"]
    after = learnt(rereads.read({"moved": [seen, [*grown, "Closed"]], "b": files["b"]}))
    assert after == before - Counter(files["a"][2]) + Counter(["Closed"])
    assert rereads.snapshot.manifest.later[-1].tokens == len("Closed") + 1
    rereads.check({"b": [[x.replace("Client3", "Client9") for x in files["b"][0]]]})
