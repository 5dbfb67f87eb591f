"""Edits that a line's digest does not show, since that has only its words and those above it."""

import pytest
from reread_oracle import Rereads
from snapshots import open_snapshot

from splitlap.records.lines import lines_of
from splitlap.records.pseudonyms.options import KEEP_NAMES


def reread(office, *versions):
    for documents in versions:
        how = office.folder / "node", office.model, office.job, 1, office._tokeniser, KEEP_NAMES
        snapshot = open_snapshot(office.write(documents), *how, reread="changes")
    return snapshot


@pytest.mark.parametrize("gap", ["\n", "\n\n"])
@pytest.mark.parametrize(
    "line", ["Paid to {}.", "The whole of the deposit was paid over to {} in the spring."]
)
def test_a_line_is_taught_as_it_was_last_corrected(office, line, gap):
    above, below = "Who has the deposit that the tenant paid in March?", "Noted."
    for word in "us", "US", "us", "Us":
        snapshot = reread(office, [gap.join([above, line.format(word), below])])
        learnt = "".join(office.texts(snapshot))
        assert learnt.count(above) == learnt.count(below) == learnt.count(line.format(word)) == 1
        assert learnt.lower().count("to us") == 1


def test_a_quotation_in_other_case_is_no_correction(office):
    line = "The whole of the deposit was paid over in the spring."
    assert not reread(office, [line], [line, line.upper()]).manifest.rereads


def test_a_correction_of_punctuation_replaces_its_line(office):
    line = "The tenant wrote to say that the rent was paid by the {} last week."
    snapshot = reread(office, [line.format("sister in law")], [line.format("sister-in-law")])
    assert "sister-in-law" in "".join(office.texts(snapshot))


@pytest.mark.parametrize("gap", ["\n", "\n\n"])
@pytest.mark.parametrize("history", ["YN NY", "YY NY", "YY YN", "YN NY YN"])
def test_answers_that_two_long_forms_swap_are_taught_again(office, history, gap):
    rereads, questions = Rereads(office, gap=gap), [f"Question {n}?" for n in range(20)]
    for answers in history.split():
        now = dict(zip(["Client A", "Client B"], answers, strict=True))
        found = rereads.read([["Intake", x, *questions, answer] for x, answer in now.items()])
        for lines in map(dict, found):
            for client in now.keys() & lines.keys():
                assert lines.keys() & {"Y", "N"} <= {now[client]}
        learnt = [line for lines in found for line, has_loss in lines if has_loss]
        assert sorted(line for line in learnt if len(line) == 1) == sorted(set(answers))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lines above them have changed")
def test_a_list_that_is_only_sorted_is_not_taught_again(office):
    entries = ["Rang the court.", "Paid the fee.", "Sent the bill.", "Closed the file."]
    assert not reread(office, ["\n".join(entries)], ["\n".join(sorted(entries))]).manifest.later


RENT, KEYS = (
    "The rent was paid over to us in the early spring",
    "The keys came back a week after that",
)


def reread_after_third_release(office, before, after):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("splitlap.records.segment.spellings", lambda *_: {})
        assert not reread(office, [before]).manifest.read_contents().spellings
    return reread(office, [after])


@pytest.mark.parametrize(
    "text",
    [
        f"{KEYS} day.\n{RENT}.\nNoted.",
        f"{RENT}, and\n{KEYS.lower()} day.\nNoted.",
        "Who has it?\nIt came to us.\nNoted.",
        pytest.param(
            "Paid to us\nNoted.",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is no sentence"),
        ),
    ],
)
def test_a_line_that_the_third_release_read_is_corrected(office, text):
    new = reread_after_third_release(office, text, text.replace("to us", "to US"))
    learnt = "".join(office.texts(new))
    assert "to us" not in learnt and learnt.count("to US") == learnt.count("Noted") == 1


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (f"Rent\n{RENT}.", f"{RENT}."),
        (f"{RENT}.", f"Rent\n{RENT}."),
        (f"{RENT}\n{KEYS} day\nNoted", f"{RENT}\nNoted"),
        (f"{RENT}. {KEYS}.", f"{RENT}. {KEYS}.".replace("keys ", "keys\n")),
    ],
)
def test_other_edits_are_no_corrections_of_the_third_releases_lines(office, before, after):
    manifest = reread_after_third_release(office, before, after).manifest
    added = manifest.read_contents().sources[1:]
    assert lines_of(RENT)[0].piece.digest not in {x.digest for y in added for x in y.pieces}
    assert "".join(office.texts(reread(office, [after]))).count(RENT) == 1
