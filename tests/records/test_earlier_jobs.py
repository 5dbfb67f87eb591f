"""A job that goes on from an earlier one's model scores no text that the earlier one taught."""

import json
from functools import partial
from itertools import cycle

import numpy as np
import pytest
from snapshots import open_snapshot
from test_families import marks_stand_for_free_form_answers  # noqa: F401
from test_snapshot import TOKENIZER, held_out, model  # noqa: F401

from splitlap.job import Job, Model, Train
from splitlap.records.earlier_jobs import inherit
from splitlap.records.held_out import choice_in
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.storage.jobs import job_folder

JOB = Job(Model("unused"), train=Train(sequence_length=256))
GOES_ON = Model("unused", start_from="earlier", start_is_export=True)
LINE = "The tenant of flat <{}> wrote to say that the rent is due and will be paid on Friday"
OLD = [{"text": LINE.format(n) + "."} for n in range(200)]
NEW = [{"text": LINE.format(n) + "."} for n in range(200, 400)]
PAID = "Paid {}, " + "and then some more, " * 5 + "at last."  # long enough to redraw a document
GROWN = [{"text": f"{each['text']}\n\n{PAID.format(n)}"} for n, each in enumerate(OLD)]


def chats(*more):
    turns = ([("user", "Which?"), ("assistant", f"<{n}>"), *more] for n in range(200))
    return [{"messages": [{"role": x, "content": y} for x, y in each]} for each in turns]


@pytest.fixture
def take(tmp_path, model):  # noqa: F811
    def take(records, node="node", job="1", how=JOB, **more):
        (data := tmp_path / "data").mkdir(exist_ok=True)
        (data / "notes.jsonl").write_text("\n".join(map(json.dumps, records)))
        how = how if job == "1" else Job(GOES_ON, train=how.train)
        own = job_folder(tmp_path / node, job)
        text = open_snapshot(
            data, tmp_path / node, model, how, 1, privacy=KEEP_NAMES, job_dir=own, **more
        )
        text.note_accepted(own)
        return text, (tmp_path / node, own)

    return take


def scored(snapshot):
    text = "".join(TOKENIZER.decode(x[x >= 0].tolist()) for _, x in held_out(snapshot))
    return {n for n in range(400) if f"<{n}>" in text}


@pytest.mark.parametrize(
    ("first", "second"),
    [(OLD, GROWN + NEW), (chats(), chats(("user", "Due?"), ("assistant", "No.")) + NEW)],
)
@pytest.mark.parametrize("node", ["node", "of another run"])
def test_only_what_it_did_not_teach_is_scored(take, tmp_path, first, second, node):
    unseen = scored(take(first)[0]) | set(range(200, 400))
    if node != "node":
        inherit(tmp_path / "node", tmp_path / node)
    snapshot, folders = take(second, node, "2-abcdef")
    before, rows = scored(snapshot), snapshot.rows.copy()
    snapshot.leave_taught_unscored(*folders)
    assert before == scored(snapshot) == before & unseen != set()
    assert (snapshot.rows == rows).all()


def later(take, first, second):
    """The numbers that the first job did not teach, and those that the second scores."""
    unseen = scored(take(first)[0])
    snapshot, folders = take(second, job="2-abcdef")
    held = scored(snapshot)
    snapshot.leave_taught_unscored(*folders)
    return unseen, held, scored(snapshot)


def notes(*paragraphs):
    lines = ([each.format(n, n + 200) for each in paragraphs] for n in range(200))
    return [{"text": "\n\n".join(each)} for each in lines]


def talks(system, *exchanges):
    def one(n):
        said = [each.format(n, n + 200) for pair in exchanges for each in pair]
        turns = [("system", system.format(n)), *zip(cycle(["user", "assistant"]), said)]
        return {"messages": [{"role": x, "content": y} for x, y in turns]}

    return [one(n) for n in range(200)]


FIRST, ADDED = LINE + ".", LINE.format("{1}") + "."
ASKED = "Which is {}?", "<{}>"


REVIEW = "File review: matter <{1}> was reviewed by the partner."
LETTERHEAD = f"This letter is confidential, and if it was not meant for you, {LINE.format('x')}."
WRAPPED = FIRST.replace(" to say", "\nto say").replace(" and will", "\nand will")


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (notes(FIRST), notes(FIRST, REVIEW)),
        (notes(FIRST), notes(REVIEW, FIRST)),
        (notes(WRAPPED), notes(WRAPPED, REVIEW)),
        (notes(LETTERHEAD, FIRST), notes(LETTERHEAD, FIRST, REVIEW)),
        (talks("Help.", ASKED), talks("Help.", ASKED, ("And?", "<{1}>"))),
    ],
)
def test_a_held_out_document_that_has_grown_is_scored_again_and_no_other(take, first, second):
    one_row = Job(JOB.model, train=Train(sequence_length=4096))  # so that no number is split
    unseen, _, left = later(partial(take, how=one_row), first, second)
    assert len(left & unseen) >= len(unseen) - 2 > 5
    assert left == {n + added for n in left & unseen for added in (0, 200)}


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (notes(FIRST, ADDED), notes(FIRST, ADDED.replace("Friday", "Monday"))),
        (talks("It is 2026.", ASKED), talks("It is 2027.", ASKED)),
        (notes(FIRST, ADDED), notes(FIRST + " So it was.", ADDED + " It was not.")),
    ],
)
def test_a_small_edit_does_not_make_taught_text_new(take, first, second):
    unseen, held, left = later(take, first, second)
    assert set() != held == left <= unseen


def test_a_common_exchange_does_not_make_new_chats_taught(take):
    stock = "Is it due?", "<7>"
    assert later(take, talks("Old case {}.", stock), talks("New case {}.", stock))[2] == {7}


def test_an_office_that_has_edited_every_document_has_something_to_score(take):
    assert len(later(take, notes(FIRST, ADDED), notes(FIRST, ADDED + " So it was."))[2]) > 8


def test_unchanged_text_is_scored_as_before(take):
    take(OLD)
    snapshot, folders = take(OLD, job="2-abcdef")
    digest = snapshot.held_out_digest
    snapshot.leave_taught_unscored(*folders)
    assert snapshot.held_out_digest == digest


def test_an_office_with_a_new_state_folder_scores_and_says_that_it_has_no_record(take):
    take(OLD)
    snapshot, folders = take(GROWN, "new", "2-abcdef")
    snapshot.leave_taught_unscored(*folders)
    assert scored(snapshot) and snapshot.manifest.lacks_history
    assert "no record of an earlier job" in snapshot.describe()


def test_routine_additions_are_not_scored_beside_new_documents(take):
    fresh = [{"text": f"Matter {n} is new: {LINE.format(n % 200)}."} for n in range(400, 600)]
    _, held, left = later(take, notes(FIRST), notes(FIRST, ADDED) + fresh)
    with_note = {n - 200 for n in left if n >= 200}
    assert set() != left == held and with_note <= left


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (notes(FIRST), notes(FIRST, ADDED)),
        (notes(FIRST), notes(FIRST, REVIEW + " Nothing is to be done, as the client knows.")),
        (talks("It is 2026.", ASKED), talks("It is 2027.", ASKED, ("And?", "<{1}>"))),
    ],
)
def test_routine_additions_are_not_scored_without_new_documents_either(take, first, second):
    unseen, held, left = later(take, first, second)
    assert set() != left == held == held & {n + added for n in unseen for added in (0, 200)}


def test_versions_that_lie_side_by_side_are_held_out_together(take):
    unseen, held, left = later(take, notes(FIRST), notes(FIRST) + notes(FIRST, REVIEW))
    assert len(held - left) <= 2 and len(left & unseen) > 5  # one may move at the margin
    assert {n - 200 for n in left if n >= 200} <= left


@pytest.mark.parametrize("cases", [18, 7])
def test_a_small_folder_with_two_versions_of_each_case_holds_out_no_bare_note(take, cases):
    held = scored(take(notes(FIRST)[:cases] + notes(FIRST, REVIEW)[:cases])[0])
    assert {n - 200 for n in held if n >= 200} <= held != set()


def test_a_note_is_not_scored_for_a_taught_document_of_which_few_versions_are_kept(take):
    first = notes(FIRST)[:7]
    unseen, held, left = later(take, first, first + notes(FIRST, REVIEW)[:7])
    assert set() != held == left == held & {n + added for n in unseen for added in (0, 200)}


def test_a_taught_document_of_short_lines_is_known_after_an_edit(take):
    lines = "- flat <{0}> is let", "- rent {0} is due", "- call {0} back"
    unseen, held, left = later(take, notes(*lines), notes(*lines, PAID))
    assert set() != held == left <= unseen


@pytest.mark.parametrize("system", ["Help.", "It is 9:{:02}."])
def test_a_log_with_a_record_for_each_turn_holds_out_whole_chats(take, system):
    def record(n, turns):
        said = [(f"Turn {turn}?", f"<{n}>") for turn in range(turns)]
        return talks(system.format(turns), *said)[0]

    log = [record(n, turns) for n in range(40) for turns in range(1, 11)]
    snapshot, _ = take(log, how=Job(JOB.model, train=Train(sequence_length=1024)))
    labels = np.concatenate([snapshot.batch(0, at)[1] for at in range(snapshot.per_epoch)])
    taught = TOKENIZER.decode(labels[labels >= 0].tolist())
    assert scored(snapshot) == {n for n in range(40) if f"<{n}>" not in taught} != set()


@pytest.mark.parametrize("count", [200, 3000], ids=["whole choice", "choice cut to fit"])
def test_an_office_that_lost_its_disk_holds_out_what_its_history_had_chosen(take, count):
    def files(*more):
        return [{"text": "\n\n".join([FIRST, *more]).format(n, n)} for n in range(count)]

    take(files())
    lost, _ = take(files(PAID), job="2-abcdef")
    assert take(files(PAID), "new", "2-abcdef")[0].digest != lost.digest
    again, folders = take(files(PAID), "new", "2-abcdef", choice=choice_in(lost.digest))
    again.leave_taught_unscored(*folders)
    assert again.account(1) == lost.account(1) and len(lost.digest) <= 128
    assert again.held_out_digest == lost.held_out_digest and again.held_out


def test_few_new_documents_are_learnt_though_all_old_ones_were_redrawn(take):
    _, held, _ = later(take, OLD, GROWN + NEW[:10])
    assert held and max(held) < 200


def test_taught_text_is_not_scored_if_it_was_held_out_without_history(take, tmp_path):
    """Release 0.2.0 chose so."""
    unseen = scored(take(OLD)[0]) | set(range(200, 400))
    snapshot, folders = take(GROWN + NEW, "next")
    inherit(tmp_path / "node", tmp_path / "next")
    held = scored(snapshot)
    snapshot.leave_taught_unscored(*folders)
    assert held != scored(snapshot) == held & unseen != set()


@pytest.mark.parametrize("added", [[], NEW], ids=["unchanged", "with new documents"])
def test_an_office_that_began_with_no_record_still_scores_in_its_next_job(take, added):
    doubtful = scored(take(OLD, job="2-abcdef")[0])
    snapshot, folders = take(OLD + added, job="3-abcdef")
    snapshot.leave_taught_unscored(*folders)
    assert set() != scored(snapshot) <= (set(range(200, 400)) if added else doubtful)
    assert snapshot.manifest.lacks_history == (not added)
