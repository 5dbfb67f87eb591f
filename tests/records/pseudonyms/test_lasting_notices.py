"""A place that is to be checked stays in the report for as long as its text is taught."""

import pytest
from snapshots import open_snapshot
from test_labels import RISK, chats

from splitlap.records.formats.delimited import PARTED
from splitlap.records.pseudonyms.labels import KEPT
from splitlap.records.pseudonyms.pseudonymiser import BOUND, FIGURE

RULE = "Anyone born before 6 April 1953 gets the old pension."
TABLE = "Client\tDue\nx\t47731"
NOTE = "The landlord has still not mended the roof of the shed."
OTHER = "The tenant will hand back the keys at the end of the month."


def read(office, documents):
    """Rereads the folder, and returns the places of each file and reason."""
    data, node = office.write(documents), office.folder / "node"
    report = open_snapshot(data, node, office.model, office.job, 1, reread="changes").report
    return {(file, why): x.places for file, own in report.skipped.items() for why, x in own.items()}


@pytest.mark.parametrize("others", [[], [NOTE, OTHER]])
def test_a_notice_follows_its_document(office, tagged, others):
    assert len(read(office, [NOTE, RULE, TABLE])) == 2
    for above in others, [*others, "The hearing was put off, since the judge had fallen ill."]:
        assert read(office, [*above, TABLE, RULE]) == {
            ("notes.jsonl", FIGURE): [f"line {len(above) + 1}"],
            ("notes.jsonl", BOUND): [f"line {len(above) + 2}"],
        }


def test_a_notice_follows_a_renamed_file(office, tagged):
    read(office, [NOTE, RULE])
    office.write([RULE], file="moved.jsonl")
    assert read(office, [NOTE]) == {("moved.jsonl", BOUND): ["line 1"]}


@pytest.mark.parametrize("edited", [RULE, f"{RULE}\n{OTHER}"])
def test_a_notice_outlasts_an_edit_of_another_line(office, tagged, edited):
    before = read(office, [f"{RULE}\n{NOTE}", TABLE])
    assert len(before) == 2
    assert read(office, [edited, TABLE]) == before == read(office, [edited, TABLE, "Paid today."])


def test_a_notice_goes_once_its_text_is_mended_or_deleted(office, tagged):
    read(office, [f"{RULE}\n{NOTE}", TABLE])
    assert read(office, [OTHER, TABLE.replace("47731", "£47,731")]) == {}


def test_kept_labels_and_a_readers_doubt_are_named_after_a_reread(office):
    (office.write([]) / "table.csv").write_text("text,year\nThe rent is late, he said\n")
    before = read(office, chats(*RISK))
    assert before.keys() == {("notes.jsonl", KEPT), ("table.csv", PARTED)}
    assert read(office, [*chats(*RISK), NOTE]).keys() == before.keys()
