"""Rereads of edited forms, against an oracle that knows which line is which."""

import json
import random
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import count

import pytest
from msgspec.structs import replace
from test_rereading import KEEP_NAMES, Folder

from splitlap.records.alignment import Line, aligned
from splitlap.records.snapshot import ID_BITS

QUESTIONS = "Convicted?", "Insured?", "Employed?", "Married?"
ANSWERS = "Yes", "No"


def documents(office, snapshot):
    """The lines that stand together in the snapshot, for each document that added some."""
    tokens, texts = snapshot.rows.reshape(-1) & ID_BITS, defaultdict(list)
    for owner, start, end in snapshot.manifest.owners():
        texts[owner] += tokens[start:end].tolist()
    end = office._tokeniser.end_of_text
    words = (office._tokeniser.decode([x for x in each if x != end]) for each in texts.values())
    return sorted(filter(None, map(str.split, words)))


@dataclass(eq=False)
class Written:
    text: str


@dataclass(eq=False)
class Form:
    """It never changes, so a copy is the same object."""

    lines: list[Written]
    family: list["Form"]
    removed: dict = field(default_factory=dict)


class Cabinet:
    def __init__(self, seed):
        self.draw, self.numbers = random.Random(seed), count()
        self.files, self.taught, self.busy, self.gone = {}, [], [], set()
        for size in 1, 1, 1, 3:
            self.files[self.name()] = [self.form() for _ in range(size)]

    def name(self):
        return f"{self.draw.randrange(99)}-{next(self.numbers)}.jsonl"

    def note(self):
        return Written(f"Note{next(self.numbers)}")

    def form(self, lines=None):
        if lines is None:
            lines = [self.note() for _ in range(5)]
            for question in QUESTIONS[:3]:
                answer = self.draw.choice([*ANSWERS, None])
                lines += map(Written, filter(None, [question, answer]))
            lines.append(Written("End"))
        form = Form(lines, [])
        form.family.append(form)
        self.taught.append(lines)
        self.busy.append(form.family)
        return form

    def forms(self):
        return [form for forms in self.files.values() for form in forms]

    def free(self):
        """A file that this step has not touched, nor any copy of its forms."""
        names = [x for x, own in self.files.items() if all(y.family not in self.busy for y in own)]
        if name := names and self.draw.choice(names):
            self.busy += [form.family for form in self.files[name]]
        return name

    def edit(self, name):
        forms = self.files[name]
        for at in self.draw.sample(range(len(forms)), self.draw.randint(1, len(forms))):
            forms[at] = self.edited(forms[at])

    def edited(self, old):
        lines, removed, added = list(old.lines), dict(old.removed), [self.note()]
        if not any(x.text == QUESTIONS[3] for x in lines) and self.draw.random() < 0.3:
            added += Written(QUESTIONS[3]), Written(self.draw.choice(ANSWERS))
        lines[-1:-1] = added
        for question in (x for x in old.lines if x.text in QUESTIONS):
            at, answer = lines.index(question) + 1, self.draw.choice([*ANSWERS, None])
            had = lines[at].text if lines[at].text in ANSWERS else None
            if answer != had and had:
                removed[question, had] = lines.pop(at)
            if answer != had and answer:
                lines.insert(at, removed.pop((question, answer), None) or Written(answer))
        if any(later in self.forms() for later in old.family[old.family.index(old) + 1 :]):
            return self.form([Written(line.text) for line in lines])
        known = {line for each in self.taught for line in each}
        self.taught.append([line for line in lines if line not in known])
        old.family.append(Form(lines, old.family, removed))
        return old.family[-1]

    def step(self):
        self.busy = []
        for _ in range(self.draw.randint(1, 3)):
            kind = self.draw.choice(["edit", "edit", "rename", "swap", "copy", "delete", "add"])
            if not (name := self.free()):
                return
            is_shared = any(self.forms().count(form) > 1 for form in self.files[name])
            if kind == "copy":
                self.files[self.name()] = list(self.files[name])
            elif kind == "delete" and len(self.files) > 2:
                del self.files[name]
                continue
            elif kind == "add":
                self.files[name].insert(0, self.form())
                continue
            if kind == "edit" or (self.draw.random() < 0.5 and not is_shared):
                self.edit(name)
            if kind == "rename":
                self.files[self.name()] = self.files.pop(name)
            elif kind == "swap" and (other := self.free()):
                self.files[name], self.files[other] = self.files[other], self.files[name]

    def write(self, data):
        for path in data.glob("*.jsonl"):
            path.unlink()
        for name, forms in self.files.items():
            texts = ("\n\n".join(line.text for line in form.lines) for form in forms)
            (data / name).write_text("\n".join(json.dumps({"text": text}) for text in texts))

    def expected(self):
        present = {line for form in self.forms() for line in form.lines}
        self.gone |= {x for y in self.taught for x in y} - present
        kept = ([line.text for line in each if line not in self.gone] for each in self.taught)
        return sorted(filter(None, kept))


@pytest.mark.parametrize("seed", range(40))
def test_each_line_of_a_form_is_taught_once_where_it_first_stood(office, seed):
    folder, cabinet = Folder(office, KEEP_NAMES, 1), Cabinet(seed)
    folder.job = office.job
    (folder.data / "held.txt").unlink()
    for _ in range(7):
        cabinet.write(folder.data)
        assert documents(office, folder.open(reread="changes")) == cabinet.expected()
        cabinet.step()


def reread(office, *versions):
    """Each version is a list of documents, each a list of lines."""
    folder = Folder(office, KEEP_NAMES, 1)
    # One row, since the next would repeat its last token.
    folder.job = replace(office.job, train=replace(office.job.train, sequence_length=16384))
    (folder.data / "held.txt").unlink()
    for version in versions:
        rows = (json.dumps({"text": "\n\n".join(lines)}) for lines in version)
        (folder.data / "records.jsonl").write_text("\n".join(rows))
        snapshot = folder.open(reread="changes")
    return documents(office, snapshot)


def register(numbers):
    lines = []
    for number in numbers:
        draw = random.Random(number)
        lines += [f"Client{number}", *(x for q in QUESTIONS for x in (q, draw.choice(ANSWERS)))]
    return lines


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("kind", ["move", "sort", "roll"])
def test_a_register_keeps_its_records_whole(office, kind, seed):
    draw, old = random.Random(seed), list(range(20))
    cut = draw.randint(3, 10)
    new = {"move": old[cut:] + old[:cut], "sort": draw.sample(old, 20), "roll": range(cut, 28)}
    kept, added = (register(x for x in sorted(new[kind]) if (x < 20) == y) for y in (True, False))
    found = reread(office, [register(old)], [register(new[kind])])
    assert found == sorted(filter(None, [kept, added]))


def test_lines_of_a_list_may_change_places(office):
    old = [f"Item{n}" for n in range(9)]
    assert reread(office, [old], [[old[n] for n in (0, 1, 6, 3, 4, 5, 2, 7, 8)]]) == [old]


def test_a_note_that_moves_leaves_the_lines_below_it(office):
    old = ["Title", "Note", *["Filed", "Paid"] * 3, "End"]
    assert reread(office, [old], [["Title", *old[2:], "Note"]]) == [old]


@pytest.mark.parametrize("seed", range(3))
def test_look_alike_records_each_find_their_own_last_version(office, seed):
    draw = random.Random(seed)
    numbers = draw.sample(range(256), 100)
    old = [[x for q in range(8) for x in (f"Q{q}?", ANSWERS[n >> q & 1])] for n in numbers]
    new = [[*lines, "Checked"] for lines in draw.sample(old[5:], 95)]
    assert reread(office, old, new) == sorted(old[5:] + [["Checked"]] * 95)


def test_a_record_that_replaces_a_similar_one_is_taught_whole(office):
    assert register([9]) in reread(office, [register([0, 1, 2])], [register([0, 1, 9])])


LAYOUTS = {
    "heading": lambda lines: lines,
    "label": lambda lines: ["Name:", *lines],
    "bare": lambda lines: [line.rstrip("?") for line in lines],
    "inline": lambda lines: [lines[0], *map(" ".join, zip(lines[1::2], lines[2::2], strict=True))],
    "remark": lambda lines: [*lines, "Remark:", f"About{lines[0]}"],
}


@pytest.mark.parametrize("is_one_document", [True, False])
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("gone", [[0], [2, 3], [7]])
def test_replaced_records_go_whole_and_come_whole(office, is_one_document, layout, gone):
    def written(numbers):
        records = [LAYOUTS[layout](register([number])) for number in numbers]
        return [[x for lines in records for x in lines]] if is_one_document else records

    new = [n + 21 * (n in gone) for n in range(8)]
    expected = written(n for n in new if n < 20) + written(n for n in new if n >= 20)
    found = reread(office, written(range(8)), written(new))
    assert found == sorted(" ".join(lines).split() for lines in expected)


@pytest.mark.parametrize("is_one_document", [True, False])
def test_a_record_whose_name_alone_is_corrected_keeps_its_lines(office, is_one_document):
    old = [register(range(4))] if is_one_document else [register([n]) for n in range(4)]
    new = [[x.replace("Client2", "Tenant2") for x in lines] for lines in old]
    kept = [[x for x in lines if x != "Client2"] for lines in old]
    assert reread(office, old, new) == sorted([*kept, ["Tenant2"]])


@pytest.mark.parametrize("new", [[4, 2, 0, 3, 1], [0, 1, 3, 4], [0, 1, 9, 2, 3, 4]])
def test_a_name_under_a_label_stays_when_the_record_above_it_changes(office, new):
    def written(numbers):
        return [x for number in numbers for x in ["Name:", *register([number])]]

    expected = written(sorted(set(new) - {9})), written(set(new) & {9})
    assert reread(office, [written(range(5))], [written(new)]) == sorted(filter(None, expected))


@pytest.mark.parametrize("lead", [[], ["Name:"]])
@pytest.mark.parametrize("later", ["Settled", "Open"])
def test_an_answer_that_passes_to_another_record_takes_no_lines_along(office, lead, later):
    def written(*statuses):
        records = [register([number]) for number in range(4)]
        each = zip(records, [*statuses, "Closed", "Closed"], strict=True)
        return [
            x for (name, *rest), status in each for x in [*lead, name, "Status:", status, *rest]
        ]

    old = written("Open", "Stayed")
    kept = [x for x in old if x not in ("Open", "Stayed")]
    assert reread(office, [old], [written("Stayed", later)]) == sorted([kept, ["Stayed", later]])


def test_two_corrected_answers_do_not_make_a_record_new(office):
    def written(rent, fee):
        rows = ("A", "1", "2"), ("B", rent, fee), ("C", "3", "4")
        return [x for name, a, b in rows for x in (name, "Rent:", a, "Fee:", b, "Paid?", "No")]

    kept = [x for x in written("", "") if x]
    assert reread(office, [written("5", "6")], [written("7", "8")]) == [["7", "8"], kept]


@pytest.mark.parametrize("number", range(3))
def test_a_new_note_and_status_under_a_kept_heading_do_not_make_a_record_new(office, number):
    def written(note, status):
        rows = [(name, f"Rang{name}", "Open") for name in "ABC"]
        rows[number] = rows[number][0], note, status
        return [x for name, a, b in rows for x in (name, a, "Status:", b, "Paid?", "No")]

    kept = [x for x in written("", "") if x]
    found = reread(office, [written("Waiting", "Open")], [written("Wrote", "Stayed")])
    assert found == [kept, ["Wrote", "Stayed"]]


TITLED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a title reads as a name")


@pytest.mark.parametrize("title", [[], pytest.param(["Register"], marks=TITLED)])
def test_a_new_last_record_under_a_fixed_heading_is_taught_whole(office, title):
    def written(last, answer):
        rows = [("A", "Yes"), ("B", "Yes"), (last, answer)]
        return title + [x for name, a in rows for x in ("Form", name, "Paid?", a, "Open?", "Yes")]

    found = reread(office, [written("Gone", "Yes")], [written("New", "No")])
    assert ["New", "Paid?", "No", "Open?", "Yes"] in [lines[-5:] for lines in found]


def test_a_mended_note_with_one_more_line_is_no_new_record(office):
    old = [["Note", own, "Billed?", "Yes", "Done?", "No"] for own in ("Roof", "Depsoit", "Boiler")]
    new = [old[0], ["Note", "Deposit", "Chased", *old[1][2:]], old[2]]
    assert ["Deposit", "Chased"] in reread(office, old, new)


def test_a_log_under_a_new_title_keeps_its_lines(office):
    log = ["Filed", "Paid"] * 50
    found = reread(office, [["Monday", "Paid", *log]], [["Tuesday", *log]])
    assert found == [log, ["Tuesday"]]


@pytest.mark.parametrize("old", [["Yes"], ["Yes", "Employed", "No"]], ids=["added", "exchanged"])
def test_an_answer_under_a_bare_label_is_corrected(office, old):
    new = ["Insured", "No", "Employed", "Yes", "End"]
    found = reread(office, [["Insured", *old, "End"]], [new])
    assert all("Yes" not in lines for lines in found if "Insured" in lines)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads as a list that has grown")
def test_an_answer_in_words_of_its_own_under_a_bare_label_is_corrected(office):
    new = ["Tenant", "Jones", "Landlord", "Smith", "End"]
    assert ["Tenant", "End"] in reread(office, [["Tenant", "Smith", "End"]], [new])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads as a corrected answer")
def test_a_record_without_a_name_that_replaces_another_is_taught_whole(office):
    kept, gone, new = (register([number])[1:] for number in range(3))
    assert new in reread(office, [kept, gone], [kept, new])


def test_a_record_that_is_added_below_a_corrected_one_is_taught_whole(office):
    first, second = ([name, "Fee:", "Fixed", "Paid?", "Yes"] for name in "AB")
    corrected, added = ([name, "Fee:", "Hourly", "Paid?", "Yes"] for name in "BC")
    assert ["Hourly", *added] in reread(office, [first + second], [first + corrected + added])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads as inserted lines")
def test_a_record_that_is_added_with_the_old_answers_of_the_one_above_is_taught_whole(office):
    first, second, added = ([name, "Fee:", "Fixed", "Paid?", "Yes"] for name in "ABC")
    corrected = ["B", "Fee:", "Hourly", "Paid?", "Yes"]
    assert ["Hourly", *added] in reread(office, [first + second], [first + corrected + added])


@pytest.mark.parametrize("kinds", [2, 10**9])
def test_a_long_log_is_aligned_though_it_changes_throughout(kinds):
    draw = random.Random(0)
    old = [Line(b"%d" % draw.randrange(kinds), False) for _ in range(30_000)]
    new = [Line(b"new", False) if at % 100 == 0 else x for at, x in enumerate(old[5000:])]
    was = aligned(old, new)
    assert len(set(was.values())) == len(was) == 24_750
    assert all(old[i] == new[j] for j, i in was.items())
