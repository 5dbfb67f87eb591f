"""A copy of test text is not learnt, however it is wrapped, headed or ended."""

import pytest
from test_fixed_text import JOB, LINE, numbers
from test_snapshot import model  # noqa: F401

from splitlap.records.fixed_text import open_fixed_text
from splitlap.records.pseudonyms.options import KEEP_NAMES, Privacy
from splitlap.records.snapshot import open_snapshot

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a snapshot is compared by digests")
def test_a_headed_form_is_withdrawn_from_a_job_that_has_it(learnt):
    learnt(FORM, f"Enclosure\n\n{FORM}", is_given=False)
    assert learnt(FORM, f"Enclosure\n\n{FORM}") == {99}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only whole lines are withheld")
def test_a_copy_that_shares_its_line_with_other_words(learnt):
    assert learnt(PARAGRAPH, f"She wrote: {PARAGRAPH}") == {99}


def test_a_test_folder_whose_only_file_is_excluded_is_erased_and_not_scored(tmp_path, model):  # noqa: F811
    (tests := tmp_path / "test").mkdir()
    (tests / "a.txt").write_text(PARAGRAPH)
    node, privacy = tmp_path / "node", Privacy(keep_names=True, test_data=tests)
    assert open_fixed_text(node, node, model, JOB, 1, privacy).batches
    (tests / ".splitlapignore").write_text("a.txt")
    assert not open_fixed_text(node, node, model, JOB, 1, privacy).batches
    assert not any(node.rglob("tokens.bin"))
