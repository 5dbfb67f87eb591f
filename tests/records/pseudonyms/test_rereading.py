"""A reread erases what is gone and adds what is new, and no number changes its meaning."""

import json
import os
import re
import shutil
from collections import Counter
from pathlib import Path

import openpyxl
import pytest
from msgspec.structs import replace
from reread_oracle import Rereads
from snapshots import open_snapshot

from splitlap.errors import UserError
from splitlap.job import with_settings
from splitlap.protocol.ledger import place
from splitlap.protocol.ranges import Ranges
from splitlap.records import contents, early
from splitlap.records.contents import Contents
from splitlap.records.document import Unusable
from splitlap.records.formats import found, readers
from splitlap.records.lost import lost
from splitlap.records.pseudonyms.options import KEEP_NAMES, PSEUDONYMS
from splitlap.records.reading import PARTLY_LEARNT
from splitlap.records.snapshot import SNAPSHOT
from splitlap.records.snapshot_file import Writer

EPOCHS = 2


def passage(mark):
    """The model reads bytes, so a mark is one token, which no sequence's end can cut."""
    return f"Orla wrote about the roof once more, and asked us for a bill {mark} on it.\n"


MARKS = "#$%&*+;=@^~"


class Folder:
    def __init__(self, office, privacy, rows):
        self.office, self.privacy = office, privacy
        self.data, self.node = office.folder / "data", office.folder / "node"
        shape = ["train.sequence_length=48", f"train.micro_batch={rows}", f"train.epochs={EPOCHS}"]
        self.job = with_settings(office.job, shape)
        self.data.mkdir()
        (self.data / "held.txt").write_text("Held out, as the shortest.")

    def write(self, **files):
        for name, marks in files.items():
            path = self.data / f"{name}.txt"
            words = {mark: "very " * MARKS.index(mark) for mark in marks}
            text = "".join(passage(m).replace("roof", f"{words[m]}old roof") for m in marks)
            path.write_text(text) if marks else path.unlink()

    def open(self, **more):
        office = self.office
        return open_snapshot(
            self.data, self.node, office.model, self.job, 1, office._tokeniser, self.privacy, **more
        )

    def text(self, snapshot, seq):
        _, labels = snapshot.batch(*place(snapshot.per_epoch, seq))
        return self.office._tokeniser.decode(labels[labels >= 0].tolist())

    def marks(self, snapshot, seqs=None):
        seqs = snapshot.account(EPOCHS).due(EPOCHS) if seqs is None else seqs
        return Counter(c for seq in seqs for c in self.text(snapshot, seq) if c in MARKS)


@pytest.fixture(params=[(KEEP_NAMES, 1), (PSEUDONYMS, 1), (KEEP_NAMES, 2)])
def folder(office, tagged, request):
    return Folder(office, *request.param)


def test_each_passage_of_the_new_folder_is_learnt_once_an_epoch_in_its_old_place(folder):
    folder.write(a="#$%", b="&*+;", c="=#")
    old = folder.open()
    folder.write(a="", b="&@+;", d="^=")
    assert folder.open().account(EPOCHS) == old.account(EPOCHS)
    said = old.differences(folder.data, folder.node)
    assert said == "1 file deleted (a.txt), 1 file changed (b.txt), 1 file added (d.txt)"
    new = folder.open(reread="changes")
    account = new.account(EPOCHS)
    assert folder.marks(new) == Counter("#&+;=@^" * EPOCHS)
    assert old.account(EPOCHS).leads_to(account.digest, account.per_epoch, account.rereads)
    assert not account.leads_to(old.digest, old.per_epoch, old.account(EPOCHS).rereads)
    for seq in range(old.per_epoch * EPOCHS):
        assert folder.marks(new, [seq]) <= folder.marks(old, [seq])
        assert (seq in account.rereads.withdrawn) == (not folder.text(new, seq))
    assert new.differences(folder.data, folder.node) == ""


def test_text_that_comes_back_is_not_learnt_again_and_later_segments_can_go_too(folder):
    folder.write(a="#$", b="%&")
    folder.open()
    folder.write(a="#*+")
    folder.open(reread="changes")
    folder.write(a="#$+", b="&")
    assert folder.marks(folder.open(reread="changes")) == Counter("#+&" * EPOCHS)


def test_a_renamed_file_changes_nothing_and_an_empty_folder_is_refused(folder):
    folder.write(a="#$", b="%&")
    account = folder.open().account(EPOCHS)
    (folder.data / "a.txt").rename(folder.data / "z.txt")
    assert folder.open(reread="changes").account(EPOCHS) == account
    shutil.rmtree(folder.data)
    folder.data.mkdir()
    with pytest.raises(UserError, match="no usable text"):
        folder.open(reread="changes")
    assert folder.open().account(EPOCHS) == account


def test_only_the_new_answer_of_a_longer_chat_is_added(office):
    def chat(*answers):
        turns = [[{"from": "human", "value": "?"}, {"from": "gpt", "value": a}] for a in answers]
        return {"conversations": [turn for pair in turns for turn in pair]}

    folder = Folder(office, KEEP_NAMES, 1)
    folder.data, folder.job = office.write([chat("#"), chat("$"), chat("")]), office.job
    (folder.data / "held.txt").write_text("Held.")
    folder.open()
    office.write([chat("#", "%"), chat("&")])
    assert folder.marks(folder.open(reread="changes")) == Counter("#%&" * EPOCHS)


LONG = "The deposit must be returned within thirty days #"


@pytest.mark.parametrize(
    ("versions", "due"),
    [
        ([["Hepl|a?|#|b?|$"], ["Help|a?|#|b?|$"]], ""),
        ([["S|a?|#|b?|$"], ["S|a?|-#|b?|$"]], ""),
        ([["S|a?|-#|b?|$"], ["S|a?|#|b?|$"]], "#"),
        ([["S|Venn?|#|b?|$"], ["S|She?|#|b?|$"]], ""),
        ([[f"S|Venn?|{LONG}"], [f"S|She?|{LONG}"]], ""),
        ([["S|a?|#|b?|$"], ["S|a?|%|b?|$|c?|$"]], "%$"),
        ([["S|a?|#|b?|$"], ["T|a?|#|b?|%"], ["U|a?|#|b?|%|c?|&"]], "&"),
        ([["S|a?|#", "S|a?|#|b?|$"], ["T|a?|#", "T|a?|#|b?|$"]], ""),
        # These are new chats.
        ([["S|a?|#"], ["S|b?|#"]], "#"),
        ([["S|a?|#"], ["S|a?|#", "T|a?|#"]], "##"),
        ([["Note 1|Kind?|#", "Note 2|Kind?|#"], ["Note 3|Kind?|#"]], "#"),
        ([[f"S|a?|{LONG}", f"S|b?|{LONG}"], [f"S|c?|{LONG}"]], "#"),
    ],
)
def test_the_unchanged_answers_of_an_edited_chat_wait_for_the_next_job(office, versions, due):
    def chat(written):
        """A system prompt, and then questions and answers. "-" gives one no weight."""
        turns = zip(["system", *["user", "assistant"] * 3], written.split("|"), strict=False)
        return {
            "messages": [
                {"role": role, "content": text.lstrip("-"), "weight": int(text[0] != "-")}
                for role, text in turns
            ]
        }

    folder = Folder(office, KEEP_NAMES, 1)
    folder.data, folder.job = office.write([]), office.job
    (folder.data / "held.txt").write_text("Held.")
    for chats in versions:
        office.write(map(chat, chats))
        snapshot = folder.open(reread="changes")
    assert folder.marks(snapshot) == Counter(due * EPOCHS)


@pytest.mark.parametrize("case", ["has its manifest", "lost all", "learnt nothing", "a stranger"])
def test_an_office_that_lost_its_snapshot_adds_all_but_what_it_knows_it_taught(folder, case):
    folder.write(**dict(zip("abcdefgh", "#$%&*+;=", strict=True)))
    old = folder.open()
    if case == "has its manifest":
        old.note_accepted(folder.node)
    learnt = Ranges.below(0 if case == "learnt nothing" else 2)
    account = replace(old.account(EPOCHS), server_set=learnt)
    (folder.node / SNAPSHOT).unlink()
    folder.write(a="", i="@")
    reread = "all" if case == "a stranger" else "changes"
    folder.open(reread=reread)
    limit = EPOCHS if case == "has its manifest" else None
    new = folder.open(reread=reread, other=account, max_epochs=limit)
    text, marks = new.account(EPOCHS), folder.marks(new)
    assert account.leads_to(text.digest, text.per_epoch, text.rereads)
    assert text.rereads.withdrawn == account.due(EPOCHS)
    if case == "has its manifest":
        assert "@" in marks and len(marks) >= 4 and not marks & folder.marks(old, learnt)
    else:
        assert marks == Counter("$%&*+;=@" * EPOCHS)
    folder.write(j="^")
    later = folder.open(reread="changes")
    assert ("learnt twice" in later.describe()) == (case in ("lost all", "a stranger"))
    assert folder.marks(later) == marks + Counter("^" * EPOCHS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a begun line is taught whole again")
def test_an_office_with_its_record_teaches_no_part_of_a_line_twice(office, tagged):
    (folder := Folder(office, KEEP_NAMES, 1)).write(a="#$%")
    (old := folder.open()).note_accepted(folder.node)
    learnt = Ranges.of(x for x in range(old.per_epoch) if "#" in folder.marks(old, [x]))
    account = replace(old.account(EPOCHS), server_set=learnt)
    assert "#" not in folder.marks(folder.open(reread="changes", other=account))


def test_an_office_with_its_record_teaches_no_whole_line_twice(folder):
    folder.write(a="#$", b="%&")
    (old := folder.open()).note_accepted(folder.node)
    account = replace(old.account(EPOCHS), server_set=Ranges.below(old.per_epoch))
    folder.write(b="%@&")
    assert folder.marks(folder.open(reread="changes", other=account)) == Counter("@" * EPOCHS)


@pytest.mark.parametrize("was_learnt", [False, True])
def test_text_that_was_withdrawn_unlearnt_can_come_back_after_a_lost_snapshot(folder, was_learnt):
    folder.write(a="#$", b="%&")
    first = Ranges.below(folder.open().per_epoch)
    folder.write(a="")
    (old := folder.open(reread="changes")).note_accepted(folder.node)
    account = replace(old.account(EPOCHS), server_set=first)
    old.note_ledger(folder.node, account if was_learnt else old.account(EPOCHS))
    folder.open(reread="changes", other=account)
    folder.write(a="#$")
    assert set(folder.marks(folder.open(reread="changes"))) == set("" if was_learnt else "#$")


def lose_disk(folder):
    folder.write(a="#$", b="%&")
    account = replace(folder.open().account(EPOCHS), server_set=Ranges.below(2))
    shutil.rmtree(folder.node)
    folder.write(a="")
    return account


def test_an_office_that_cannot_tell_what_it_taught_adds_all_once_and_scores_none(folder):
    account = lose_disk(folder)
    assert folder.marks(folder.open(reread="changes", other=account)) == Counter("%&" * EPOCHS)
    folder.write(a="#$")
    (folder.data / "long.txt").write_text("".join(passage(n * "a") for n in range(40)))
    for reread in "changes", "all", "all", "":  # the option may stay on its command line
        new = folder.open(reread=reread)
        assert folder.marks(new) == Counter("#$%&" * EPOCHS)
        assert not new.held_out and "may be learnt twice" in new.describe()


def test_an_office_that_cannot_tell_what_it_taught_keeps_to_its_most_epochs(folder):
    account = lose_disk(folder)
    with pytest.raises(UserError, match=r"3 passes .* allows 2"):
        folder.open(reread="changes", other=account, max_epochs=2)
    assert folder.marks(folder.open(reread="changes", other=account, max_epochs=3))
    assert folder.marks(folder.open(reread="all", other=account, max_epochs=2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the office knew what it taught")
def test_an_office_that_lost_its_whole_disk_teaches_nothing_twice(office, tagged):
    (folder := Folder(office, KEEP_NAMES, 1)).write(a="#$", b="%&")
    account = folder.open().account(EPOCHS)
    shutil.rmtree(folder.node)
    folder.write(c="*")
    new = folder.open(reread="changes", other=replace(account, server_set=account.due(EPOCHS)))
    assert folder.marks(new) == Counter("*" * EPOCHS)


def test_an_office_that_added_nothing_under_the_third_release_adds_all_at_a_reread(folder):
    blind = lost(lose_disk(folder), EPOCHS, None, folder.open().recipe).manifest
    with (folder.node / SNAPSHOT).open("wb") as file:
        Writer(file).finish(replace(blind, rereads=("0" * 16,)), Contents())
    assert "with --reread" in (old := folder.open()).describe() and not folder.marks(old)
    new = folder.open(reread="changes")
    assert folder.marks(new) == Counter("%&" * EPOCHS) and not new.held_out
    assert old.account(EPOCHS).precedes(new.account(EPOCHS))


def lose_snapshot_of_one_file(folder, reread_since=False, **more):
    """Returns the marks of its first three sequences, which were learnt, and the new snapshot."""
    folder.job = with_settings(folder.job, ["train.micro_batch=1"])
    folder.write(a=MARKS[:-1])
    (old := folder.open()).note_accepted(folder.node)
    if reread_since:
        folder.write(b=MARKS[-1])
        old = folder.open(reread="changes")
    learnt = Ranges.of(x for x in range(old.per_epoch) if old.manifest.rows_of(0, x)[0] < 3)
    (folder.node / SNAPSHOT).unlink()
    account = replace(old.account(EPOCHS), server_set=learnt)
    return set(folder.marks(old, learnt)), folder.open(reread="changes", other=account, **more)


@pytest.mark.parametrize("reread_since", [False, True])
def test_the_unlearnt_lines_of_a_document_outlive_a_lost_snapshot(folder, reread_since):
    learnt, new = lose_snapshot_of_one_file(folder, reread_since)
    assert learnt == {MARKS[0]} and not new.report.skipped
    assert folder.marks(new) == Counter(MARKS[1 : None if reread_since else -1] * EPOCHS)
    assert new.manifest.is_blind == reread_since


def test_a_line_that_was_begun_is_not_taught_again_beyond_the_most_epochs(folder):
    _, new = lose_snapshot_of_one_file(folder, max_epochs=EPOCHS)
    assert folder.marks(new) == Counter(MARKS[2:-1] * EPOCHS)
    assert PARTLY_LEARNT in new.report.skipped["a.txt"]


def test_a_long_chat_that_a_lost_snapshot_began_is_taught_whole(folder):
    turns = [
        [{"from": "human", "value": f"{n}?"}, {"from": "gpt", "value": x}]
        for n, x in enumerate(MARKS)
    ]
    (folder.data / "a.jsonl").write_text(
        json.dumps({"conversations": [x for y in turns for x in y]})
    )
    (folder.data / "held.txt").unlink()
    folder.job = with_settings(folder.job, ["train.sequence_length=80"])
    (old := folder.open()).note_accepted(folder.node)
    assert 0 < len(folder.marks(old, [0])) < len(MARKS)
    account = replace(old.account(EPOCHS), server_set=Ranges.below(1))
    assert folder.marks(folder.open(reread="changes", other=account)) == Counter(MARKS * EPOCHS)


def test_a_line_that_a_lost_snapshot_taught_is_not_new_when_it_comes_back(folder):
    lose_snapshot_of_one_file(folder)
    for marks in MARKS[1:-2], MARKS:
        folder.write(a=marks)
        new = folder.open(reread="changes")
        new.note_ledger(folder.node, new.account(EPOCHS))
    assert set(folder.marks(new)) == set(MARKS[1:])


def test_a_replacement_is_given_up_if_the_old_box_went_on_teaching(folder):
    folder.write(a="#$", b="%&")
    account = folder.open().account(EPOCHS)
    shutil.rmtree(folder.node)
    folder.write(c="*")
    new = folder.open(reread="changes", other=account)
    new.note_accepted(folder.node)
    account = account.after(new.account(EPOCHS).rereads, EPOCHS)
    assert folder.marks(new) and not new.manifest.is_overtaken(account)
    account = replace(account, server_set=Ranges.below(1))
    assert new.manifest.is_overtaken(account)
    again = folder.open(reread="changes", other=account)
    assert folder.marks(again) == Counter("#$%&*" * EPOCHS) and not again.held_out


def break_link(folder, share, monkeypatch):
    share.rename(share.with_name("away"))
    return lambda: share.with_name("away").rename(share)


def unmount(folder, share, monkeypatch):
    undo = break_link(folder, share, monkeypatch)
    share.mkdir()
    return undo


def damage(folder, share, monkeypatch):
    text = (share / "b.txt").read_bytes()
    (share / "b.txt").write_bytes(b"\x1f\x8b\0\0\x81" * 40)
    return lambda: (share / "b.txt").write_bytes(text)


@pytest.mark.parametrize("fault", [break_link, unmount, damage])
def test_text_that_cannot_be_read_today_is_kept_until_it_is_deleted(folder, fault, monkeypatch):
    folder.write(a="#$", b="%&")
    (share := folder.data.with_name("share")).mkdir()
    (folder.data / "b.txt").rename(share / "b.txt")
    (folder.data / "share").symlink_to(share)
    monkeypatch.setattr(os.path, "ismount", lambda path: (Path(path) / "b.txt").exists())
    folder.open()
    undo = fault(folder, share, monkeypatch)
    for marks in "#", "#*":
        folder.write(a=marks)
        away = folder.open(reread="changes")
        assert folder.marks(away) == Counter(f"{marks}%&" * EPOCHS)
        assert "share" in str(away.report)
    undo()
    assert folder.marks(folder.open(reread="changes")) == Counter("#*%&" * EPOCHS)
    fault(folder, share, monkeypatch)
    folder.open(reread="changes")
    (folder.data / "share").unlink()
    assert folder.marks(folder.open(reread="changes")) == Counter("#*" * EPOCHS)


def write_log(data, marks, fault, is_faulty):
    notes = [
        f"the client rang about bill {MARKS.index(mark)} {mark} for the roof" for mark in marks
    ]
    if fault == "quote":
        lines = ["Notes", notes[0], *['"he said'] * is_faulty, *notes[1:]]
        (data / "log.csv").write_text("\n".join(lines))
        return
    book, more = openpyxl.Workbook(), is_faulty and fault == "column"
    book.active.append(["Notes"])
    book.active.append(notes[:1])
    (sheet := book.create_sheet()).append(["Notes", *["Next"] * more])
    for at, note in enumerate(notes[1:], 2):
        sheet.append([note, *["write to the other side"] * more])
        sheet.row_dimensions[at].hidden = is_faulty and fault in ("filter", "hand")
    sheet.auto_filter.ref = "A1:B9"
    if is_faulty and fault == "filter":
        sheet.auto_filter.add_filter_column(0, ["none"])
    book.save(data / "log.xlsx")


@pytest.mark.parametrize("fault", ["column", "filter", "quote"])
def test_a_part_of_a_file_that_can_no_longer_be_read_keeps_its_text(office, fault):
    folder = Folder(office, KEEP_NAMES, 1)
    steps = [
        ("#$%", False, "#$%"),
        ("#$%", True, "#$%"),
        ("&$%", True, "#$%&"),
        ("&$", False, "$&"),
    ]
    for marks, is_faulty, due in steps:
        write_log(folder.data, marks, fault, is_faulty)
        snapshot = folder.open(reread="changes")
        assert folder.marks(snapshot) == Counter(due * EPOCHS)
        assert ("mend it and reread" in str(snapshot.report)) == is_faulty


def test_rows_that_are_hidden_by_hand_go_though_their_table_has_a_filters_arrows(office):
    folder = Folder(office, KEEP_NAMES, 1)
    for is_hidden, due in (False, "#$%"), (True, "#"):
        write_log(folder.data, "#$%", "hand", is_hidden)
        assert folder.marks(folder.open(reread="changes")) == Counter(due * EPOCHS)


@pytest.mark.parametrize(
    ("name", "head", "row", "fault"),
    [
        ("log.jsonl", b"", b'{"text": "The client rang about the old %b."}\n', b"\xa3"),
        (
            "log.jsonl",
            b"",
            b'{"text": "The client rang about the old %b."}\n',
            b'", "text": "it',
        ),
        ("log.csv", b"id,text\n", b"1,The client rang about the old %b.\n", b", too"),
    ],
)
def test_a_row_that_can_no_longer_be_read_keeps_its_text(office, name, head, row, fault):
    folder = Folder(office, KEEP_NAMES, 1)
    for added in b"", fault, b"":
        (folder.data / name).write_bytes(head + row % b"bill 1 #" + row % (b"bill 2 $" + added))
        assert folder.marks(folder.open(reread="changes")) == Counter("#$" * EPOCHS)


def test_a_file_that_fails_partway_keeps_its_text_at_each_reread(office, monkeypatch):
    folder = Folder(office, KEEP_NAMES, 1)
    rows = [f'{{"text": "The client rang about the bill {mark}."}}' for mark in "#$"]
    (folder.data / "log.jsonl").write_text("\n".join(rows))
    folder.open()
    # Its digest cannot be taken, and only its start is read.
    (folder.data / "log.jsonl").write_text(f"{rows[0]}\n{{torn")
    monkeypatch.setattr(contents, "reader", lambda name: name != "log.jsonl")
    for marks in "%", "%&":
        folder.write(a=marks)
        assert folder.marks(folder.open(reread="changes")) == Counter(f"#${marks}" * EPOCHS)


def test_a_full_disk_prints_no_traceback_as_an_early_reading_closes(folder, monkeypatch, caplog):
    monkeypatch.setattr(early.host, "scratch_file", lambda _: Path("/dev/full").open("w+b"))  # noqa: SIM115
    folder.node.mkdir()
    reading = early.EarlyReading(folder.data, folder.node, (), 1)
    reading._read.result()
    reading.close()
    assert not caplog.text


def test_a_row_that_gains_an_odd_weight_keeps_its_text(office):
    folder = Folder(office, KEEP_NAMES, 1)
    folder.data, folder.job = office.write([]), office.job
    (folder.data / "held.txt").write_text("Held.")
    for weight in "", "72":
        rows = f"question,answer,weight\nWho rang?,#,\nWho wrote?,$,{weight}\n"
        (folder.data / "log.csv").write_text(rows)
        assert folder.marks(folder.open(reread="changes")) == Counter("#$" * EPOCHS)


def test_the_one_column_of_prose_goes_when_it_is_cleared(folder):
    folder.write(a="#")
    for note, due in ("The client rang about the bill $.", "#$"), ("", "#"):
        (folder.data / "log.csv").write_text(f"Matter,Notes\n1,{note}\n")
        assert folder.marks(folder.open(reread="changes")) == Counter(due * EPOCHS)


def test_a_share_that_was_away_when_it_was_read_keeps_its_text(folder, monkeypatch):
    folder.write(a="#", b="%")
    (share := folder.data / "share").mkdir()
    (folder.data / "b.txt").rename(share / "b.txt")
    monkeypatch.setattr(os.path, "ismount", lambda path: (Path(path) / "b.txt").exists())
    folder.open()
    away, take = (share / "b.txt").rename(folder.data.with_name("b.txt")), Contents.take_reading

    def mount_and_take(*arguments):
        away.rename(share / "b.txt")
        return take(*arguments)

    monkeypatch.setattr(Contents, "take_reading", mount_and_take)
    assert folder.marks(folder.open(reread="changes")) == Counter("#%" * EPOCHS)


def test_a_row_whose_field_is_renamed_keeps_its_text(office):
    folder = Folder(office, KEEP_NAMES, 1)
    for name in "text", "txet":
        rows = [
            f'{{"{x}": "The client rang about the bill {y}."}}'
            for x, y in [("text", "#"), (name, "$")]
        ]
        (folder.data / "log.jsonl").write_text("\n".join(rows))
        snapshot = folder.open(reread="changes")
    assert folder.marks(snapshot) == Counter("#$" * EPOCHS)


NOTE, PAIR = {"text": "The bill.\nPaid $"}, {"prompt": "Who wrote?", "completion": "She did $"}
TURNS = [{"role": "user", "content": "Who wrote?"}, {"role": "assistant", "content": "She did $"}]


@pytest.mark.parametrize(
    ("old", "new", "stays"),
    [
        (NOTE, {"file": {"notes": [{"body": NOTE["text"]}]}}, True),
        (NOTE, {"text": "", "title": "Another note"}, False),
        (PAIR, {"prompt": "Who wrote?", "compeltion": "She did $"}, True),
        (PAIR, {"prompt": "Who wrote?", "rejected": "She did $"}, False),
        (PAIR, {"prompt": "Who wrote?"}, False),
        (PAIR, {"asked": "Who paid?", "said": "She did $"}, False),
        (PAIR, PAIR | {"train": False}, False),
        ({"messages": TURNS}, {"log": {"said": TURNS}}, True),
        ({"messages": TURNS}, {"log": json.dumps(TURNS)}, True),
        (
            {"messages": TURNS},
            {"messages": [{"by": "x", "body": x["content"]} for x in TURNS]},
            True,
        ),
        ({"messages": TURNS}, {"messages": [x | {"weight": 0} for x in TURNS]}, False),
    ],
)
def test_a_skipped_row_keeps_the_text_that_it_still_has_until_it_goes(office, old, new, stays):
    folder = Folder(office, KEEP_NAMES, 1)
    folder.data, folder.job = office.write([]), office.job
    for rows, due in ([old], True), ([new], stays), ([new, new], stays), ([], False):
        office.write(["Held.", "The client rang about the bill #.", *rows])
        assert folder.marks(folder.open(reread="changes")) == Counter(f"#{'$' * due}" * EPOCHS)


def test_a_renamed_column_of_titles_keeps_its_text(office):
    folder = Folder(office, KEEP_NAMES, 1)
    folder.write(a="#")
    for name in "Text", "Heading":
        (folder.data / "log.csv").write_text(f"Matter,{name}\n1,Notice To Quit The Flat $\n")
        snapshot = folder.open(reread="changes")
    assert folder.marks(snapshot) == Counter("#$" * EPOCHS)


def test_a_row_that_was_always_bad_does_not_keep_deleted_ones(office):
    folder = Folder(office, KEEP_NAMES, 1)
    for marks in "#$%", "#$", "#":
        rows = [f'{{"text": "The client rang about the bill {mark}."}}' for mark in marks]
        (folder.data / "log.jsonl").write_text("\n".join([*rows, "{torn"]))
        assert folder.marks(folder.open(reread="changes")) == Counter(marks * EPOCHS)


def test_a_file_whose_text_is_all_struck_out_loses_it(folder):
    folder.write(a="#$")
    (folder.data / "b.md").write_text(f"Struck {passage('%')}")
    assert folder.marks(folder.open())["%"]
    (folder.data / "b.md").write_text(f"~~Struck {passage('%').strip()}~~")
    assert folder.marks(folder.open(reread="changes")) == Counter("#$" * EPOCHS)


@pytest.mark.parametrize("rereads_between", [True, False])
def test_short_lines_are_not_learnt_again_after_a_rename_and_an_edit(office, rereads_between):
    folder = Folder(office, KEEP_NAMES, 1)
    log = folder.data / "log.txt"
    log.write_text("1 May: rang about #.\n2 May: wrote about $.\n")
    old = folder.open()
    log = log.rename(folder.data / "moved.txt")
    if rereads_between:
        folder.open(reread="changes")
    log.write_text(log.read_text() + "3 May: closed %.\n")
    new = folder.open(reread="changes")
    added = new.account(EPOCHS).due(EPOCHS) - old.account(EPOCHS).due(EPOCHS)
    assert folder.marks(new, added) == Counter("%" * EPOCHS)


@pytest.mark.parametrize(
    "versions",
    [
        [{"a": "1234"}, {"b": "1245"}],
        [{"a": "12"}, {"b": "123"}, {"c": "1234"}, {"c": "12345"}],
        [{"a": "12"}, {"a": "4", "b": "123"}, {"a": "45", "b": "1236"}],
        [{"a": "12", "b": "34"}, {"b": "125", "a": "346"}],
        [{"a": "1234"}, {"b": "1256"}],
        [{"a": "1234", "b": "1235"}, {"b": "1235", "c": "1236"}],
    ],
    ids=["corrected", "twice", "rotated", "swapped", "another form", "a form of many labels"],
)
def test_a_file_is_known_by_its_lines_whatever_its_name(office, versions):
    logs = ({x: [[f"Rang {n} times." for n in each[x]]] for x in each} for each in versions)
    Rereads(office, gap="\n").check(*logs)


@pytest.mark.parametrize(
    ("old", "new"),
    [("-1,200", "1,200"), ("$45", "£45"), ("< 3", "> 3"), ("1.250", "1,250"), ("5%", "5")],
)
def test_a_corrected_sign_replaces_its_line(office, old, new):
    folder, line = (
        Folder(office, KEEP_NAMES, 1),
        "The figure that we agreed on Monday is {} in all.",
    )
    folder.job = office.job
    for figure in old, new:
        (folder.data / "a.txt").write_text(line.format(figure))
        snapshot = folder.open(reread="changes")
    assert office.texts(snapshot, held_out=[False]) == [line.format(new)]


def test_a_share_of_much_added_text_is_held_out_too(office):
    def note(kind, number):
        return f"The {kind} note number {number} is about the roof and its repair."

    folder = Folder(office, KEEP_NAMES, 1)
    notes, snapshots = [], []
    for kind, count in ("first", 40), ("second", 3), ("third", 60):
        notes += [note(kind, number) for number in range(count)]
        folder.data = office.write(notes)
        snapshots.append(folder.open(reread="changes"))
    first, few, many = (office.texts(each, held_out=[True]) for each in snapshots)
    assert first == few == many[: len(first)] and "".join(many).count("third") in (2, 3)
    assert "".join(office.texts(snapshots[-1])).count("number") == len(notes)
    for seq in snapshots[1].account(EPOCHS).due(EPOCHS):
        assert folder.text(snapshots[1], seq) == folder.text(snapshots[2], seq)


def test_a_few_long_added_documents_count_in_the_scores(office):
    folder = Folder(office, KEEP_NAMES, 1)
    folder.write(a="#$")
    folder.open()
    for name in "bcd":
        lines = (f"Added line {n} of the long file {name} is about the roof.\n" for n in range(50))
        (folder.data / f"{name}.txt").write_text("".join(lines))
    snapshot = folder.open(reread="changes")
    held, learnt = ("".join(office.texts(snapshot, held_out=[each])) for each in (True, False))
    assert "Added" in held and len(held[held.index("Added") :]) <= 0.05 * len(held + learnt)

    for name in "bcd":  # the lines of a document that was divided are still told apart
        lines = (folder.data / f"{name}.txt").read_text().splitlines(keepends=True)
        (folder.data / f"{name}.txt").write_text("".join(lines[1::2]))
    snapshot = folder.open(reread="changes")
    left = "".join(each.learnt for each in snapshot.sequences(office.model))
    assert sorted(map(int, re.findall(r"line (\d+) of", left))) == sorted([*range(1, 50, 2)] * 3)


def test_a_reread_follows_the_choice_of_columns(folder):
    folder.write(a="#$")
    (folder.data / "log.csv").write_text(
        'Notes,Private\n"Public % and then some words.","Private & and other words."\n'
    )
    assert folder.marks(folder.open()) == Counter("#$" * EPOCHS)
    for columns, marks in (["Private"], "#$&"), ([], "#$&"), (["Notes"], "#$%"):
        assert folder.marks(folder.open(reread="changes", columns=columns)) == Counter(
            marks * EPOCHS
        )


def test_a_log_with_no_full_stops_gains_and_loses_single_lines(folder):
    def write(name, marks):
        lines = [f"Entry {m} says that the roof is {'very ' * MARKS.index(m)}old" for m in marks]
        (folder.data / name).write_text("\n".join(f"{line}, and needs work" for line in lines))

    write("log.txt", "#$%")
    old = folder.open()
    write("log.txt", "#%&")
    folder.open(reread="changes")
    (folder.data / "log.txt").rename(folder.data / "moved.txt")
    new = folder.open(reread="changes")
    assert folder.marks(new) == Counter("#%&" * EPOCHS)
    assert folder.marks(new, range(old.per_epoch * EPOCHS)) == Counter("#%" * EPOCHS)


def test_an_edit_beside_a_foreign_sentence_erases_nothing_else(office, tagged):
    folder = Folder(office, PSEUDONYMS, 1)
    folder.write(a="#$%&")
    note, foreign = folder.data / "a.txt", "El cliente no ha pagado la renta desde marzo.\n"
    note.write_text(note.read_text().replace("$ on it.\n", f"$ on it. {foreign}{foreign}"))
    folder.open()
    note.write_text(note.read_text().replace("bill %", "new bill *"))
    assert folder.marks(folder.open(reread="changes")) == Counter("#$*&" * EPOCHS)


def test_a_new_paragraph_is_searched_for_names_with_the_rest_of_its_note(office, tagged):
    first, more = "Our client is Mrs Winter, who came in about a roof.", "Winter is in hospital #."
    data = office.write(["Held out.", first])
    office.prepare(["Held out.", first])
    office.write(["Held out.", f"{first}\n\n{more}"])
    node, model = office.folder / "node", office.model
    texts = "".join(office.texts(open_snapshot(data, node, model, office.job, 1, reread="changes")))
    assert "is in hospital" in texts and "Winter" not in texts and texts.count("Our client") == 1


@pytest.mark.parametrize("stop", ["", "."])
def test_a_new_line_is_added_though_its_file_has_one_like_it(office, stop):
    folder, lines = (
        Folder(office, KEEP_NAMES, 1),
        ["Did you sign the new lease", "No #", "Did you pay", "No #"],
    )
    for count in 2, 4, 2:
        (folder.data / "log.txt").write_text("".join(f"{x}{stop}\n" for x in lines[:count]))
        (folder.data / "a.txt").write_text(passage("$"))
        assert folder.marks(folder.open(reread="changes"))["#"] == EPOCHS * count // 2


def test_an_unchanged_file_is_read_again_once_its_program_is_installed(office, monkeypatch):
    folder, read = Folder(office, KEEP_NAMES, 1), readers.parts
    folder.write(a="#", b="$")
    lacking = [(None, Unusable(f"{found.NEEDS} tesseract"))]
    with monkeypatch.context() as patch:
        patch.setattr(
            readers, "parts", lambda x, *more: lacking if x == "b.txt" else read(x, *more)
        )
        assert folder.marks(folder.open()) == Counter("#" * EPOCHS)
    assert folder.marks(folder.open(reread="changes")) == Counter("#$" * EPOCHS)
