"""Rounds repeat only what an office vouches for, and its check accounts for every chat."""

import json
from collections import Counter
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
import torch
from checks import check, standing_by, texts_of
from snapshots import open_snapshot

from splitlap.client.lessons import Lessons
from splitlap.client.recital_check import RecitalCheck
from splitlap.job import Job, Model, Train
from splitlap.learning.builtin import write_builtin_model
from splitlap.protocol.ledger import Account
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import round_numbers
from splitlap.records import snapshot_file
from splitlap.records.chat_table import NOBODY, chats_of
from splitlap.records.fixed_text import open_fixed_text
from splitlap.records.held_out import choice_in, older_choices
from splitlap.records.pseudonyms.options import KEEP_NAMES, PSEUDONYMS
from splitlap.records.roll import Roll
from splitlap.records.snapshot_file import SNAPSHOT
from splitlap.records.tokenising import Tokeniser

FEE, SECRET = ("Fee for a will?", "$230"), ("What did the miller say?", "That he hid it.")


class Office:
    def __init__(self, folder):
        self.data, self.node, self.model = folder / "data", folder / "node", folder / "model"
        write_builtin_model(self.model, layers=2, width=32)
        self.job = Job(Model(str(self.model)), train=Train(sequence_length=512, prose_length=512))

    def open(self, files, privacy=KEEP_NAMES, **more):
        """Each file is a list of chats, and each of those has questions and answers by turns."""
        for name, chats in files.items():
            (self.data / name).parent.mkdir(parents=True, exist_ok=True)
            (self.data / name).write_text("".join(map(self._row, chats)))
        return open_snapshot(self.data, self.node, self.model, self.job, 1, privacy=privacy, **more)

    def read(self, files, *privacy, **more):
        self.text = self.open(files, *privacy, **more)
        self.chats = chats_of(self.text)
        self.examples = texts_of(self.chats, Tokeniser(self.model))
        return self

    def _row(self, turns):
        roles = ("user", "assistant") * len(turns)
        messages = [{"role": x, "content": y} for x, y in zip(roles, turns, strict=False)]
        return json.dumps({"messages": messages}) + "\n"

    def having(self, *words):
        return {at for at, text in enumerate(self.examples) if any(x in text for x in words)}

    def repeated(self):
        """Finds the examples of its lesson, after a check in which all were wrong."""
        marks, _ = check(self.text, range(len(self.chats)), lessons := Lessons())
        lessons.begin(self.chats, 1, has_sent_some=False)
        size = marks.answers.lesson if marks.answers else 64
        batches = (lessons.batch(self.chats, index) for index in range(size))
        return {int(x) for each in batches for x in each.owners.flat} - {NOBODY}

    def standing(self, wrong=()):
        return standing_by(check(self.text, wrong)[0])


@pytest.fixture
def office(tmp_path):
    return Office(tmp_path)


@pytest.mark.parametrize(
    "files",
    [
        {"a.jsonl": [FEE, SECRET, FEE]},
        {"a.jsonl": [FEE, SECRET, ("What does a will cost?", FEE[1])]},
        {"fees.vouched.jsonl": [FEE], "log.jsonl": [SECRET]},
        {"FAQ.Vouched/fees.jsonl": [FEE], "vouched/unvouched.jsonl": [SECRET]},
        {"a.jsonl": [FEE, FEE, SECRET], "copy of a.jsonl": [SECRET]},
        {"a.jsonl": [FEE, FEE, SECRET, (*SECRET, "Where?", "In the loft.")]},  # a row a turn
        {"a.jsonl": [FEE, FEE, SECRET, ("At noon: " + SECRET[0], SECRET[1], "Where?", "Above.")]},
        {"a.jsonl": [FEE, FEE, (*SECRET, "Thanks.", "Gladly."), ("Hi", "Hello", "Ta", "Gladly.")]},
    ],
)
def test_a_lesson_has_what_is_vouched_for_and_no_confidence(office, files):
    assert office.read(files).repeated() == office.having(FEE[1]) != set()
    assert office.having(SECRET[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they have the shape of labels")
def test_two_clients_with_one_illness_do_not_vouch_for_each_other(office):
    chats = [(f"What has the {trade}?", "Our client has gout.") for trade in ("miller", "cooper")]
    assert not office.read({"log.jsonl": chats}).repeated()


def test_letters_of_one_form_get_no_round_and_are_not_called_learnt(office):
    form = "We act for client {0}, who was dismissed, and will accept ${0}50 in full settlement."
    office.read({"a.jsonl": [(f"Draft letter {n}.", form.format(n)) for n in range(24)]})
    own = office.standing(range(24))
    assert (own.state, own.wrong, own.wants_round) == ("free-form", 24, False)
    assert not office.repeated()


def test_the_office_hears_beforehand_how_many_short_answers_stand_alone(office):
    letter = "Draft it.", "Dear Sir, " * 40
    said = office.read({"a.jsonl": [SECRET, letter], "b.jsonl": [FEE, FEE]}).text.describe()
    assert "Short answers that stand alone: 1. " in said and "vouched.csv:\n    a.jsonl: 1" in said
    assert "may teach word for word: 1. " in said and "word: 1. By file:\n    b.jsonl: 1" in said


def test_the_office_hears_beforehand_which_answers_vouch_only_by_being_shared(office):
    ill = [(f"What has client {n}?", ("Gout.", "Asthma.")[n // 3]) for n in range(5)]
    report = office.read({"log.jsonl": [SECRET, *ill], "b.jsonl": [FEE, FEE]}).text.report
    (note,) = (each for each in report.on_answers() if "illness" in each)
    assert "rows share them: 2. " in note
    assert report.on_answers()[note] == ["log.jsonl: line 2, line 5"]


def test_a_reread_takes_up_a_vouching_and_takes_it_back_even_in_a_round(office):
    assert not office.read({"fees.jsonl": [FEE, SECRET]}).repeated()
    before = office.chats.digest
    (office.data / "fees.jsonl").rename(office.data / "fees.vouched.jsonl")
    assert len(office.read({}, reread="changes").repeated()) == 2 and office.chats.digest != before
    (lessons := Lessons()).begin(office.chats, 1, has_sent_some=False)
    (office.data / "fees.vouched.jsonl").rename(office.data / "fees.jsonl")
    chats = office.read({}, reread="changes").chats
    assert all((lessons.batch(chats, index).owners == NOBODY).all() for index in range(64))


@pytest.mark.parametrize("first_name", ["fees.vouched.jsonl", "fees.jsonl"])
def test_a_fact_is_repeated_by_itself_though_a_logs_chat_has_taught_it(office, first_name):
    office.read({"log.jsonl": [(*FEE, *SECRET)]})
    office.read({first_name: [FEE]}, reread="changes")
    (office.data / first_name).rename(office.data / "faq.vouched.jsonl")
    repeated = office.read({}, reread="changes").repeated()
    assert repeated == office.having(FEE[1]) - office.having(SECRET[1]) and len(repeated) == 1
    assert len(office.read({"more.jsonl": [("Hi", "Ho")]}, reread="changes").examples) == 3


def tried_for_recital(office, lessons):
    """Finds the answers that are tried after one pass, of a model that gives none."""
    head = SimpleNamespace(ranks_first=lambda hidden, _: hidden[:, 0] > 0)
    said = ""
    for marker, text in RecitalCheck(head, office.text, chr, 1, lessons).batches():
        (_, labels), opens, owners, _ = text
        marker.add(torch.zeros(*labels.shape, 1), *map(torch.tensor, (labels, opens, owners)))
        said += Tokeniser(office.model).decode(labels[labels >= 0].tolist())
    return {answer for _, answer in (FEE, SECRET) if answer in said}


def test_what_a_round_repeated_is_tried_for_recital_once_it_is_not_vouched_for(office):
    office.read({"fees.jsonl": [FEE], "log.vouched.jsonl": [SECRET]})
    (lessons := Lessons("digest", office.node)).begin(office.chats, 1, has_sent_some=False)
    assert not tried_for_recital(office, lessons)
    (office.data / "log.vouched.jsonl").rename(office.data / "log.jsonl")
    office.read({}, reread="changes")
    assert tried_for_recital(office, Lessons("digest", office.node)) == {SECRET[1]}


def test_every_chat_is_tried_for_recital_after_a_round_that_is_not_on_record(office):
    (lessons := Lessons()).passes.note_ledger(round_numbers(1, 8))
    office.read({"a.jsonl": [FEE, SECRET]})
    assert tried_for_recital(office, lessons) == {FEE[1], SECRET[1]}


def test_a_lesson_keeps_its_chats_when_a_withdrawal_moves_them(office):
    draws = Random(0)
    fees = [(f"Fee {n}{' now' * draws.randrange(9)}?", f"${n}") for n in range(900)]
    office.read({"a.vouched.jsonl": fees[:600], "sealed.vouched.jsonl": fees[600:]})
    (lessons := Lessons()).begin(office.chats, 1, has_sent_some=False)

    def taught():
        batches = (lessons.batch(office.chats, index) for index in range(200))
        return {office.examples[x] for each in batches for x in each.owners.flat if x != NOBODY}

    assert len(taught()) == 900
    (office.data / ".splitlapignore").write_text("sealed.vouched.jsonl\n")
    assert len(office.read({}).examples) == 600 and taught() == {*office.examples}
    assert office.standing().chats == 600


def test_a_chat_with_a_replaced_word_is_not_judged_and_the_office_is_told_which(office):
    phone, case = ("Your number?", "(415) 555-0182"), ("Fee for joe@example.org?", "$90")
    office.read({"faq.vouched.jsonl": [FEE, phone, case]}, PSEUDONYMS)
    assert office.repeated() == office.having("$230", "$90")
    own = office.standing()
    assert (own.state, own.right, own.wrong, own.not_judged.replaced) == ("free-form", 1, 0, 2)
    assert "Chats with a replaced word: 2." in office.text.describe()
    assert "--keep-words" in office.text.describe() and "0182" not in office.text.describe()
    assert "faq.vouched.jsonl line 2: (415) 555-0182" in office.text.describe_replaced()


GRID = [(f"Take {x} in {y}?", "Yes" if (x + y) % 2 else "No") for x in range(8) for y in range(8)]
LABELS = [(f"Take {x} in {y}?", "Yes" if x % 2 else "No") for x in range(8, 16) for y in range(8)]


@pytest.mark.parametrize("files", [{"a.jsonl": LABELS * 2}, {"a.vouched.jsonl": LABELS}])
def test_no_chat_is_held_out_on_which_the_office_insists(office, files):
    assert len(office.read(files).repeated()) == len(LABELS)


def test_no_cell_is_held_out_of_a_grid_that_is_given_once(office):
    assert len(office.read({"a.jsonl": GRID}).repeated()) == len(GRID)


def test_no_fact_is_held_out_to_make_up_a_rereads_share(office):
    office.read({"a.jsonl": [SECRET]})
    fees = [(f"What is the fee for form {n}?", f"${n}") for n in range(600)]
    assert len(office.read({"b.vouched.jsonl": fees}, reread="changes").repeated()) == len(fees)


def test_a_test_folder_is_told_nothing_of_vouching(office, tmp_path):
    office.read({"a.jsonl": [SECRET]})
    privacy, node = replace(KEEP_NAMES, test_data=office.data), tmp_path / "other"
    test = open_fixed_text(node, node, office.model, office.job, 1, privacy)
    assert "vouched" not in test.describe() and not test.snapshot.report.needs_a_look


def test_a_lost_snapshot_is_made_again_as_the_release_before_split_it(tmp_path):
    new = Office(tmp_path / "new").read({"a.jsonl": LABELS * 2}).text
    old = Office(tmp_path / "old").read({"a.jsonl": LABELS}).text  # repeats used to change nothing
    assert choice_in(old.digest) in older_choices(new.digest)
    again = Office(tmp_path / "again").read({"a.jsonl": LABELS * 2}, choice=choice_in(old.digest))
    assert again.text.digest == old.digest


def test_so_is_one_in_which_that_release_held_out_cells(tmp_path):
    new = Office(tmp_path / "new").read({"a.jsonl": GRID}).text
    old = Office(tmp_path / "old").read({"a.jsonl": GRID}, choice=older_choices(new.digest)[0]).text
    assert old.manifest.held_out.documents > new.manifest.held_out.documents == 0


@pytest.mark.parametrize(
    ("name", "line", "left_out"),
    [
        ("a.jsonl", '{"prompt": "Hours?", "completion": "Nine", "rating": 5}', 1),
        ("a.jsonl", '{"prompt": "Hours?", "comp', 1),
        ("a.jsonl", '{"prompt": "Hours?", "completion": "Nine <|endoftext|> sharp"}', 1),
        ("a.jsonl", '{"prompt": "Hours?", "completion": "Nine", "do_not_train": true}', 0),
        ("b.vouched.xlsx", "damaged", 1),
        ("notes.docx", "damaged", 0),
    ],
)
def test_a_row_that_cannot_be_read_is_not_judged(office, name, line, left_out):
    office.data.mkdir()
    (office.data / "a.jsonl").write_text(office._row(FEE))
    with (office.data / name).open("a") as file:
        file.write(line + "\n")
    own = office.read({}).standing()
    assert (own.right, own.not_judged.left_out, own.chats) == (1, left_out, 1 + left_out)


def test_a_wrong_answer_counts_though_it_is_held_out(office):
    held = {*range(len(LABELS))} - office.read({"a.jsonl": LABELS}).repeated()
    own = office.standing(held)
    assert held and (own.state, own.wrong, own.wants_round) == ("free-form", len(held), False)
    assert office.standing().state == "learnt"


def test_chats_that_a_lost_snapshot_taught_are_not_forgotten(office):
    text = office.read({"a.vouched.jsonl": GRID}).text
    text.note_accepted(office.node)
    taught = Account(text.digest, text.per_epoch, Ranges.below(text.per_epoch))
    taught = msgspec.structs.replace(taught, server_set=Ranges.below(text.per_epoch))
    (office.node / SNAPSHOT).unlink()
    own = office.read({"b.jsonl": [FEE]}, reread="changes", other=taught).standing()
    assert (own.state, own.right, own.not_judged.left_out) == ("free-form", 1, len(GRID))


def test_a_snapshot_with_no_roll_goes_by_what_it_can_tell(office, monkeypatch):
    def finish(writer, manifest, contents, finish=snapshot_file.Writer.finish):
        finish(writer, manifest, msgspec.structs.replace(contents, rows={}))

    with monkeypatch.context() as old:
        old.setattr(snapshot_file.Writer, "finish", finish)
        old.setattr(snapshot_file, "roll_of", lambda *_: Roll())
        old.setattr(snapshot_file, "MANIFEST_FORMAT", 1)
        office.data.mkdir()
        (office.data / "rated.jsonl").write_text('{"prompt": "A?", "chosen": "B", "rejected": "C"}')
        twice = "Hours?", "Nine to five"
        office.open({"a.jsonl": [FEE, ("Cost?", FEE[1]), SECRET, twice, twice]})
    assert office.read({}).text.manifest.format == 1 and not office.text.is_fresh
    assert office.repeated() == office.having(FEE[1]) and office.standing().chats == 4
    assert office.read({}, reread="changes").repeated() == office.having(FEE[1], "Hours?")
    assert office.text.manifest.format == 2 and not office.text.manifest.rereads


def drawn_folder(draws):
    def chat(number):
        answer = draws.choice(["Yes", "No", f"${number}", f"Letter {number}. " * 9, "x" * 900])
        more = (f"And {number}b?", f"Also {number}.") * draws.randrange(2)
        return (f"<{number}>?", answer, *more)

    chats = [chat(number) for number in range(draws.choice([3, 20, 40, 300, 1200]))]
    chats[0] = "<0>?", "Yes"
    names = "a.jsonl", "b.jsonl", "c.vouched.jsonl"
    files = {name: [] for name in names}
    for each in chats + draws.sample(chats, len(chats) // 3):
        files[draws.choice(names)].append(each)
    return files


@pytest.mark.parametrize("seed", range(12))
def test_right_wrong_and_not_judged_add_up_to_the_chats_of_any_folder(office, seed):
    draws = Random(seed)
    files = drawn_folder(draws)
    if seed % 2:
        files = {name: [x for x in own if len(x[1]) < 900] for name, own in files.items()}
    for reread in "", "changes":
        office.read(files, reread=reread)
        chats = {each for own in files.values() for each in own}
        givers = Counter((name, x[1]) for name, own in files.items() for x in own)
        vouched = {x for name, own in files.items() for x in own if "vouched" in name}
        vouched |= {x for name, own in files.items() for x in own if givers[name, x[1]] > 1}
        repeated = {
            office.examples[x].partition("?")[0].rpartition("<")[2] for x in office.repeated()
        }
        assert repeated <= {x[0][1:-1] for x in vouched}
        for count in 0, 1, len(chats) // 2:
            failed = draws.sample(sorted(chats), count)
            own = office.standing(office.having(*(x[0] for x in failed)))
            assert own.right + own.wrong + own.not_judged.total == len(chats)
            assert own.wrong <= count and own.right <= len(chats) - count
            assert (own.state == "learnt") == (own.right == len(chats))
            if len(chats) < 50 and seed % 2:
                assert (own.right, own.wrong) == (len(chats) - count, count)
        files["a.jsonl"] = [*files["a.jsonl"][1::2], ("<new>?", "Yes")]
