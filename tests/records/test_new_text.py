"""A job of new text teaches all that its starting model has not learnt, and little else."""

import json
import random
import re
import shutil
from collections import Counter
from itertools import count
from typing import NamedTuple

import pytest
from msgspec.structs import replace
from snapshots import open_snapshot
from test_snapshot import TOKENIZER, model  # noqa: F401

from splitlap.job import Job, Local, Model, Train, continued
from splitlap.lab.deal import prepare_offices
from splitlap.operator.lineage import taught_to
from splitlap.protocol.ledger import Record, place
from splitlap.protocol.ranges import Ranges
from splitlap.records.dealt_files import SHARE
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.report import NO_RECORD, NOTHING_NEW
from splitlap.records.snapshot import SNAPSHOT
from splitlap.records.tokenising import NO_LOSS, Tokeniser
from splitlap.storage.jobs import job_folder

LINE = "<{0} wrote to say that the rent is due and will be paid by {0}>."


class Export(NamedTuple):
    model: Model = Model("unused")
    learnt: frozenset = frozenset()  # the marks, by this test's own count


class Office:
    """Each line and answer has a mark at both ends, and is learnt if all its tokens were saved."""

    def __init__(self, folder, base, seed=0):
        self.draw, self.marks, self.jobs = random.Random(seed), count(), count(2)
        self.data, self.node, self.base = folder / "data", folder / "node", base
        self.files, self.tokeniser = {}, Tokeniser(base)
        self.train = Train(text="new", replay=0, sequence_length=256, micro_batch=1 + seed % 2)

    def add(self, files):
        for _ in range(files):
            name = f"{self.draw.choice(['chat', 'note', 'form'])}{next(self.marks)}"
            self.files[name] = [next(self.marks) for _ in range(2 if "chat" in name else 9)]

    def edit(self):
        grown, cut, gone = self.draw.sample(sorted(self.files), 3)
        self.files[grown].append(next(self.marks))
        if "chat" not in cut:  # or its other answers would wait for the next job
            self.files[cut] = self.files[cut][:1] + self.files[cut][1:-1]
        del self.files[gone]
        self.add(self.draw.randint(1, 4))

    def begin(self, start, **settings):
        self.job = Job(start.model, train=replace(self.train, **settings))
        self.start, self.folder = start, job_folder(self.node, f"{next(self.jobs)}-abcdef")
        return self.read()

    def read(self):
        shutil.rmtree(self.data, ignore_errors=True)
        self.data.mkdir()
        for name, marks in self.files.items():
            turns = [x for n in marks for x in (("user", "Who?"), ("assistant", f"<{n} or {n}>"))]
            chat = {"messages": [{"role": role, "content": text} for role, text in turns]}
            prose = {
                "text": "\n".join(map((LINE if "note" in name else "<{0} {0}>:").format, marks))
            }
            (self.data / f"{name}.jsonl").write_text(json.dumps(chat if "chat" in name else prose))
        how = self.base, self.job, 1, self.tokeniser, KEEP_NAMES
        self.text = open_snapshot(self.data, self.node, *how, job_dir=self.folder, reread="changes")
        self.text.note_accepted(self.folder)
        return self.text

    def marks_in(self, rows):
        width, by_owner = self.text.rows.shape[1], {}
        for owner, start, end in self.text.manifest.owners():
            tokens = self.text.rows.reshape(-1)[start:end]
            said = TOKENIZER.decode((tokens[tokens < NO_LOSS] % 2**28).tolist())
            by_owner.setdefault(owner, []).append(said if start // width in rows else "<")
        whole = "".join(x for each in by_owner.values() for x in each)
        return Counter(map(int, re.findall(r"<(\d+) [^<>]*>", whole)))

    def taught(self, numbers=None):
        numbers = self.text.account(1).due(1) if numbers is None else numbers
        places = (place(self.text.per_epoch, seq) for seq in numbers)
        return self.marks_in({row for at in places for row in self.text.manifest.rows_of(*at)})

    def held_out(self):
        part = self.text.manifest.held_out
        others = set(range(len(self.text.rows))) - {*range(part.start, part.start + part.sequences)}
        return set(self.marks_in(range(len(self.text.rows)))) - set(self.marks_in(others))

    def export(self, share=1):
        account = self.text.account(1)
        saved = Ranges.of(seq for seq in account.due(1) if self.draw.random() < share)
        record = Record(accounts={"a": replace(account, server_set=saved, client_set=saved)})
        digest, taught = self.draw.randbytes(32).hex(), taught_to(record, self.job)
        made = Model("unused", start_digest=digest, start_is_export=True, start_taught=taught)
        return Export(made, self.start.learnt | set(self.taught(saved)))

    @property
    def present(self):
        return {mark for marks in self.files.values() for mark in marks}


@pytest.fixture
def office(tmp_path, model):  # noqa: F811
    made = Office(tmp_path, model)
    made.add(60)
    made.begin(Export())
    return made


@pytest.mark.parametrize("seed", range(16))
def test_any_lineage_leaves_out_only_what_it_has_learnt(tmp_path, model, seed):  # noqa: F811
    office, exports = Office(tmp_path, model, seed), {Export(): True}
    draw = office.draw
    office.add(12)
    for _ in range(7):
        start = draw.choice([*exports][-3:])
        text = draw.choice(["new", "new", "all"])
        office.begin(start, text=text, chat_epochs=1 + (seed % 4 == 3))
        for is_reread in range(draw.randint(1, 2)):
            if is_reread:
                office.edit()
                office.read()
            due, taught = office.present - start.learnt - office.held_out(), set(office.taught())
            assert due <= taught <= office.present
            assert taught == due or text == "all" or not exports[start]
        share = draw.choice([1, 1, 1, 0.5, 0])
        exports[office.export(share)] = exports[start] and share != 0.5
        if draw.random() < 0.7:
            office.edit()


def test_a_job_that_stopped_half_way_leaves_about_half(office):
    whole, start = office.taught(), office.export(0.5)
    office.begin(start)
    assert whole.keys() - start.learnt <= office.taught().keys()
    assert len(office.taught().keys() & start.learnt) < 0.1 * len(start.learnt)


def test_another_lineage_with_the_same_snapshot_does_not_count(office):
    whole = office.taught()
    first, little = office.export(), office.export(0.2)
    digest = office.text.digest
    assert office.begin(first, text="all").digest == digest
    office.begin(little)
    assert whole.keys() - little.learnt <= office.taught().keys()


@pytest.mark.parametrize("replay", [0.25, 1, 100])
def test_replay_is_a_share_of_the_new_text(office, replay):
    start, held = office.export(), office.held_out()
    office.add(30)
    new, whole = office.begin(start).tokens, office.begin(start, text="all").tokens
    tokens = office.begin(start, replay=replay).tokens
    assert tokens == pytest.approx(min(whole, (1 + replay) * new), rel=0.1)
    assert max(office.taught().values()) == 1
    assert office.held_out() & held and not office.held_out() & start.learnt


def test_an_office_with_nothing_new_only_scores_until_it_rereads(office):
    held, text = office.held_out(), office.begin(office.export(), replay=1)
    assert (text.per_epoch, text.measure().tokens, office.held_out()) == (0, 0, held)
    assert NOTHING_NEW in text.describe()
    office.files["note"] = [new := next(office.marks)]
    assert office.read().digest == text.digest
    assert new in office.taught() and len(office.taught()) < 12


@pytest.mark.parametrize("added", [0, 1])
def test_by_default_a_small_office_with_little_new_teaches_all_again(office, added):
    start = office.export()
    office.add(added)
    text = office.begin(start, replay=Train().replay)
    assert start.learnt <= office.taught().keys() and max(office.taught().values()) == 1
    assert text.report.has_new_text == bool(added) and NOTHING_NEW not in text.describe()


def test_by_default_a_large_office_replays_a_share_of_its_prose_and_its_few_answers_whole(
    office, monkeypatch
):
    monkeypatch.setattr("splitlap.records.learnt.LEAST_CHARACTERS", 1000)
    office.begin(start := office.export(), replay=Train().replay)
    answers, lines = (
        start.learnt & {x for name, marks in office.files.items() if kind in name for x in marks}
        for kind in ("chat", "note")
    )
    assert set() < answers <= office.taught().keys()
    assert 0.15 < len(lines & office.taught().keys()) / len(lines) < 0.35
    for _ in range(3):
        office.files[f"note{next(office.marks)}"] = [next(office.marks)]
        office.read()
    assert len(lines & office.taught().keys()) / len(lines) < 0.35, "a reread drew that share again"


def test_a_job_that_began_with_a_share_of_replay_keeps_it():
    began = Job(Model("unused"), train=Train(text="new", replay=0.75))
    assert continued(began, Job(Model("unused"), train=Train(text="new"))) == began


def test_an_office_that_lost_its_record_teaches_all_and_says_so(office):
    whole, start = office.taught(), office.export()
    shutil.rmtree(office.node)
    assert NO_RECORD in office.begin(start).describe()
    assert office.taught() == whole and office.text.report.needs_a_look


def test_a_record_from_before_the_last_reread_proves_nothing(office):
    old, files = office.text, dict(office.files)
    office.files = dict([*files.items()][:30])
    office.read()
    start, office.files = office.export(), files
    old.note_accepted(office.folder)
    office.begin(start)
    assert office.present - start.learnt - office.held_out() <= office.taught().keys()


def test_an_excluded_file_is_new_when_it_is_let_in_again(office, tmp_path):
    whole = office.taught()
    (ignore := tmp_path / ".splitlapignore").write_text("note*")
    office.read()
    start = office.export()
    ignore.unlink()
    office.begin(start)
    assert whole.keys() - start.learnt - office.held_out() <= office.taught().keys() != set()
    assert not office.taught().keys() & start.learnt


def test_a_lost_snapshot_is_made_the_same_again(office):
    start = office.export(0.7)
    office.edit()
    digest = office.begin(start, replay=0.5).digest
    (office.folder / SNAPSHOT).unlink()
    assert office.read().digest == digest


def test_a_dealt_document_goes_back_to_the_client_that_had_it(office, tmp_path):
    def deal(run):
        start = Model("unused", start_from=str(tmp_path / "first/model"))
        job = Job(start, train=office.train, local=Local(data=str(office.data)))
        folders = prepare_offices(job, tmp_path / run).items()
        return {x: name for name, at in folders for x in (at / SHARE).read_text().splitlines()}

    first = deal("first")
    office.add(20)
    office.read()
    assert first.items() < deal("second").items()


def test_a_stock_sentence_of_the_text_that_is_left_out_costs_no_vote(office, monkeypatch):
    monkeypatch.setitem(globals(), "LINE", f"{LINE} Rang back.")
    office.files = {f"note{n}": [next(office.marks)] for n in range(60)}
    office.begin(Export())
    text = office.begin(office.export())
    before = text.held_out_digest
    text.leave_taught_unscored(office.node, office.folder)
    assert text.held_out and text.held_out_digest == before


@pytest.mark.parametrize("kind", ["chat", "note"])
@pytest.mark.parametrize("is_reread", [False, True])
def test_text_that_is_changed_back_is_taught_again(office, kind, is_reread):
    first, second = next(office.marks), next(office.marks)
    office.files = {kind: [first]}
    office.begin(Export())
    start = office.export()
    if is_reread:
        office.begin(start)
    office.files = {kind: [second]}
    office.read() if is_reread else office.begin(start)
    start = office.export()
    assert start.learnt == {first, second}
    office.files = {kind: [first]}
    office.begin(start)
    assert office.taught() == {first: 1}


def test_a_trial_with_other_chat_epochs_hides_no_unlearnt_text(office):
    office.begin(Export(), chat_epochs=1)
    office.begin(Export(), chat_epochs=3)
    export = office.export(0.3)
    office.begin(export, chat_epochs=1)
    assert office.present - export.learnt - office.held_out() <= set(office.taught())


def lose_snapshot(office, account):
    """Goes on after three quarters of that account's steps."""
    saved = Ranges.below(account.per_epoch * 3 // 4)
    account = replace(account, server_set=saved, client_set=saved)
    (office.folder / SNAPSHOT).unlink()
    how = office.data, office.node, office.base, office.job, 1, office.tokeniser, KEEP_NAMES
    office.text = open_snapshot(*how, job_dir=office.folder, reread="changes", other=account)
    office.text.note_accepted(office.folder)


def test_what_a_lost_snapshot_taught_is_not_new_in_the_next_job(office):
    office.begin(Export())
    account = office.text.account(1)
    learnt = set(office.taught(range(account.per_epoch * 3 // 4)))
    lose_snapshot(office, account)
    office.begin(export := office.export())
    assert len(learnt & set(office.taught())) < len(learnt) / 4  # those beside an unsaved step
    assert office.present - learnt - export.learnt - office.held_out() <= set(office.taught())


def test_a_record_that_is_ahead_of_the_servers_tells_what_is_untouched(office):
    office.begin(Export())
    account = office.text.account(1)
    office.edit()
    office.read()
    lose_snapshot(office, account)
    assert office.taught() and not office.text.manifest.is_blind


def test_an_office_that_lost_its_whole_disk_adds_its_new_files(office):
    office.begin(Export())
    account = office.text.account(1)
    office.add(5)
    office.read()
    (office.folder / "accepted.json").unlink()
    lose_snapshot(office, account)
    assert office.taught() == Counter(office.present) and not office.text.held_out
    office.begin(office.export())
    assert not office.taught() and office.text.manifest.lacks_history


def test_a_quiet_office_that_lost_its_snapshot_before_it_taught_still_replays(office):
    account = office.begin(office.export(), replay=Train().replay).account(1)
    replayed = office.taught()
    lose_snapshot(office, replace(account, per_epoch=1))
    assert office.taught() == replayed != Counter()


def test_an_office_that_lacks_only_its_last_job_says_so(office):
    office.begin(Export())
    first = office.export()
    office.add(20)
    office.begin(first)
    second = office.export()
    shutil.rmtree(office.folder)
    office.begin(second)
    assert office.text.manifest.lacks_history


def test_a_trial_with_other_chat_epochs_has_no_learnt_text_taught_again(office):
    office.begin(Export(), chat_epochs=3)
    office.begin(Export(), chat_epochs=1)
    office.begin(office.export(), chat_epochs=1)
    assert not office.taught()


def test_a_damaged_snapshot_of_the_third_release_is_made_again_under_its_digest(
    office, monkeypatch
):
    with monkeypatch.context() as then:
        then.setattr("splitlap.records.earlier_jobs.History.ordered", lambda _, own, __: own)
        office.begin(Export(), chat_epochs=3)
    (office.folder / SNAPSHOT).unlink()
    how = office.data, office.node, office.base, office.job, 1, office.tokeniser, KEEP_NAMES
    assert open_snapshot(*how, job_dir=office.folder).digest == office.text.digest


@pytest.mark.parametrize("is_reread", [False, True])
@pytest.mark.parametrize("jobs_between", [0, 1])
@pytest.mark.parametrize("has_checksums", [True, False], ids=["today", "0.3.0"])
def test_a_job_of_new_text_teaches_a_correction_of_case(
    office, monkeypatch, is_reread, jobs_between, has_checksums
):
    office.files = {f"note{n}": [next(office.marks)] for n in range(30)}
    office.files["form"] = unchanged = [next(office.marks) for _ in range(40)]
    with monkeypatch.context() as patch:
        if not has_checksums:
            patch.setattr("splitlap.records.segment.spellings", lambda *_: {})
        office.begin(Export())
    for _ in range(jobs_between):
        office.begin(office.export())
    start = office.export()
    if is_reread:
        office.begin(start)
    monkeypatch.setitem(globals(), "LINE", LINE.replace("rent", "Rent"))
    office.read() if is_reread else office.begin(start)
    assert set(office.taught()) >= start.learnt - {*unchanged} != set()
    assert office.taught().keys().isdisjoint(unchanged)
    office.begin(office.export())
    assert start.learnt.isdisjoint(office.taught())


def test_two_spellings_that_the_third_release_read_are_no_correction(office, monkeypatch):
    def with_twins(data, *how, opening=open_snapshot, **more):
        for path in sorted(data.iterdir()):
            twin = json.loads(path.read_text())["text"].replace("rent", "Rent")
            path.with_suffix(".txt").write_text(f"{twin}\nA copy of {path.stem}.")
        return opening(data, *how, **more)

    monkeypatch.setitem(globals(), "open_snapshot", with_twins)
    office.files = {f"note{n}": [next(office.marks)] for n in range(30)}
    with monkeypatch.context() as patch:
        patch.setattr("splitlap.records.segment.spellings", lambda *_: {})
        office.begin(Export())
    start = office.export()
    office.files["note"] = [next(office.marks)]
    office.begin(start)
    assert start.learnt and start.learnt.isdisjoint(office.taught())
