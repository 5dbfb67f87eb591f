"""A copy of test text is not learnt, however it is wrapped, headed or ended."""

import json
import textwrap

import pytest
from snapshots import open_snapshot
from test_fixed_text import JOB, LINE, numbers
from test_snapshot import model  # noqa: F401

from splitlap.records.fixed_text import open_fixed_text
from splitlap.records.pseudonyms.options import KEEP_NAMES, Privacy
from splitlap.records.snapshot import Snapshot
from splitlap.records.tokenising import Tokeniser

FORM = "".join(f"Flat <{n}>: let.\n" for n in range(8))
PARAGRAPH = " ".join(map(LINE.format, range(8)))


@pytest.fixture
def learnt(tmp_path, model):  # noqa: F811
    def numbers_learnt(test, copy, name="a.txt", is_given=True):
        for folder, text in ("test", test), ("data", copy):
            (tmp_path / folder).mkdir(exist_ok=True)
            (tmp_path / folder / name).write_text(text)
        (tmp_path / "data/own.txt").write_text(LINE.format(99))
        privacy = Privacy(keep_names=True, test_data=tmp_path / "test") if is_given else KEEP_NAMES
        text = open_snapshot(tmp_path / "data", tmp_path / "node", model, JOB, 1, privacy=privacy)
        return numbers("".join(each.learnt for each in text.sequences(model)))

    return numbers_learnt


@pytest.mark.parametrize("width", [48, 72, 95])
@pytest.mark.parametrize("order", [1, -1])
def test_a_rewrapped_paragraph(learnt, width, order):
    assert learnt(*[PARAGRAPH, textwrap.fill(PARAGRAPH, width)][::order]) == {99}


def test_a_form_within_another_file(learnt):
    assert learnt(FORM, f"Enclosure <50>\n\n{FORM}Signed <51>") == {50, 51, 99}


def test_a_form_that_is_filled_in_otherwise_is_no_copy(learnt):
    assert learnt(f"North\n{FORM}", f"South\n{FORM}") == {*range(8), 99}


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("mark", [{"label": True}, {"completion": "<2>", "correction": "<1>"}])
def test_a_chat_that_is_rated(tmp_path, learnt, mark, is_late):
    row = {"prompt": "Which flat?", "completion": "<1>"}
    for is_given in (False, True)[not is_late :]:
        learnt(json.dumps(row), json.dumps(row | mark), "a.jsonl", is_given)
        assert any(Snapshot.load(tmp_path / "node").feedback_counts()) != is_given


def test_a_chat_with_an_end_token(learnt, model):  # noqa: F811
    end = (tokeniser := Tokeniser(model)).decode([tokeniser.end_of_text])
    row = json.dumps({"prompt": "Which flat?", "completion": f"<1>{end}"})
    assert learnt(row, row, "a.jsonl") == {99}


def test_a_headed_form_is_withdrawn_from_a_job_that_has_it(learnt):
    learnt(FORM, f"Enclosure\n\n{FORM}", is_given=False)
    assert learnt(FORM, f"Enclosure\n\n{FORM}") == {99}


def test_a_copy_that_shares_its_line_with_other_words(learnt):
    assert learnt(PARAGRAPH, f"She wrote: {PARAGRAPH}") == {99}


@pytest.mark.parametrize("width", [60, 1000])
def test_the_words_around_a_copy_are_still_learnt(learnt, width):
    quoting = f'She wrote on <50>: "{PARAGRAPH}" We replied on <51>.'
    assert learnt(PARAGRAPH, textwrap.fill(quoting, width)) == {50, 51, 99}


def test_a_test_folder_whose_only_file_is_excluded_is_erased_and_not_scored(tmp_path, model):  # noqa: F811
    (tests := tmp_path / "test").mkdir()
    (tests / "a.txt").write_text(PARAGRAPH)
    node, privacy = tmp_path / "node", Privacy(keep_names=True, test_data=tests)
    assert open_fixed_text(node, node, model, JOB, 1, privacy).batches
    (tests / ".splitlapignore").write_text("a.txt")
    assert not open_fixed_text(node, node, model, JOB, 1, privacy).batches
    assert not any(node.rglob("tokens.bin"))


def test_a_copy_is_withdrawn_from_a_file_that_was_renamed_since(learnt, tmp_path):
    learnt(FORM, f"Enclosure\n\n{FORM}", is_given=False)
    (tmp_path / "data/a.txt").unlink()
    assert learnt(FORM, f"Enclosure\n\n{FORM}", "b.txt") == {99}
