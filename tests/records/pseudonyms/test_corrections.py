"""A reread of one corrected answer among several that read alike."""

import re
from collections import Counter

import pytest
from test_rereading import EPOCHS, KEEP_NAMES, Folder

from splitlap.records.documents import Chat, Message
from splitlap.records.edited_chats import EditedChats, answers
from splitlap.records.repeats import Repeats


@pytest.fixture
def folder(office):
    return Folder(office, KEEP_NAMES, 1)


@pytest.mark.parametrize(
    ("versions", "due"),
    [
        (["a?|#|b?|$", "a?|$|b?|$"], ["a?$"]),
        (["a?|#|b?|$|c?|%", "a?|$|b?|#|c?|%"], ["a?$", "b?#"]),
        (["a?|#|b?|$", "c?|$|a?|#|b?|$"], ["c?$"]),
        (["a?|#|b?|#|c?|$", "b?|#|c?|$|d?|#|e?|#"], ["e?#"]),  # d could be a, reworded
        (["a?|#|a?|#|b?|$", "a?|#|a?|#|a?|#|b?|$"], ["a?#"]),
    ],
)
def test_only_the_changed_exchanges_of_a_chat_are_added(versions, due):
    def chat(written):
        turns = zip(["user", "assistant"] * 4, written.split("|"), strict=False)
        return Chat(tuple(Message(role, text) for role, text in turns))

    old, new = map(chat, versions)
    taught = [answer for _, answer in answers(old)]
    part, _ = Repeats([x.piece for x in taught], EditedChats([(taught, True)])).new_answers(new)
    exchanges = zip(part.messages[::2], part.messages[1::2], strict=True)
    assert [q.content + a.content for q, a in exchanges if a.learnt] == due


@pytest.mark.parametrize("gap", ["\n", "\n\n"])
@pytest.mark.parametrize(
    ("versions", "stays", "added"),
    [
        (["a?|Yes|b?|Yes", "a?|No|b?|Yes"], "a? b? Yes", "No"),
        (["a?|Yes|b?|Yes", "b?|Yes"], "b? Yes", ""),
        (["a?|No|b?|Yes", "a?|Yes|b?|Yes"], "a? b? Yes", "Yes"),
        (["a?|Yes|b?|Yes", "a?|No|b?|Yes", "a?|No|b?|Yes|c?|Aye"], "a? b? Yes", "No c? Aye"),
        (["a?|Yes|b?|Yes", "c?|Yes|b?|Yes"], "Yes b? Yes", "c?"),
    ],
)
def test_the_corrected_line_of_a_form_is_the_one_that_goes(folder, gap, versions, stays, added):
    (folder.data / "held.txt").write_text("Held.")
    for lines in versions:
        (folder.data / "form.txt").write_text(gap.join(["Form.", *lines.split("|"), "End."]))
        snapshot = folder.open(reread="changes")
    texts = [x.learnt for x in snapshot.sequences(folder.office.model) if not x.held_out]
    first, *later = (" ".join(re.findall(r"\w\?|Yes|No|Aye", text)) for text in texts)
    assert (first, " ".join(later)) == (stays, added)


@pytest.mark.parametrize("names", ["bcd", "bac"])
def test_files_that_take_each_others_names_keep_their_lines(folder, names):
    (folder.data / "held.txt").write_text("Held.")
    forms = [f"Form {n}.\nSent {n}.\nPaid {n} {mark}\nEnd {n}.\n" for n, mark in enumerate("#$%")]
    for version in ["abc", names, None]:
        if version:
            for old in folder.data.glob("?.txt"):
                old.unlink()
            files = [folder.data / f"{name}.txt" for name in version]
        else:
            forms = [f"{form}Seen {mark}\n" for form, mark in zip(forms, "&*+", strict=True)]
        for file, form in zip(files, forms, strict=True):
            file.write_text(form)
        snapshot = folder.open(reread="changes")
    first = range(snapshot.per_epoch * EPOCHS)
    assert folder.marks(snapshot, first) == Counter("#$%" * EPOCHS)
    assert folder.marks(snapshot) == Counter("#$%&*+" * EPOCHS)


@pytest.mark.parametrize("names", [["a", "ab", "b"], ["ab", "b"], ["ab", "a"]])
def test_a_copy_takes_the_place_of_a_file_that_goes(folder, names):
    (folder.data / "held.txt").write_text("Held.")
    for version, added in [*((each, "") for each in names), (names[-1], "Seen $\n")]:
        for old in folder.data.glob("?.txt"):
            old.unlink()
        for name in version:
            (folder.data / f"{name}.txt").write_text(f"Form.\nSent.\nPaid #\nEnd.\n{added}")
        snapshot = folder.open(reread="changes")
    assert folder.marks(snapshot, range(snapshot.per_epoch * EPOCHS)) == Counter("#" * EPOCHS)
    assert folder.marks(snapshot) == Counter("#$" * EPOCHS)


@pytest.mark.parametrize("signs", ["☒☐", "✓✗", "=≠", "₹£", "\u2013+", "\uf0fe\uf0a8"])
def test_lines_that_differ_in_a_symbol_are_no_repeats(signs):
    repeats, line = Repeats(), "{}5 The client admits the debt, and agrees to judgment.\n"
    assert all(all(repeats.new_lines(line.format(sign), "")) for sign in signs)
    assert not any(repeats.new_lines(line.format(signs[0]).upper(), ""))
