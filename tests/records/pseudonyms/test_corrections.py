"""A reread of one corrected answer among several that read alike."""

import re
from collections import Counter

import pytest
from reread_oracle import Rereads
from test_rereading import EPOCHS, KEEP_NAMES, Folder

from splitlap.records.document import Chat, Message
from splitlap.records.edited_chats import EditedChats, answers
from splitlap.records.lines import lines_of, split_lines
from splitlap.records.repeats import Repeats


def adds(repeats, text):
    return bool(repeats.new_stretches(lines_of(text), split_lines(text)))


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
        (["s?|%|a?|#|a?|$", "s?|%|a?|$|a?|$"], ["a?$"]),
        (["s?|%|a?|#|a?|$", "s?|%|a?|$|a?|#"], ["a?$", "a?#"]),
        (["s?|%|a?|#|a?|$", "s?|%|a?|$"], []),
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
    "versions",
    [
        ["a?|Yes|b?|Yes", "a?|No|b?|Yes"],
        ["a?|Yes|b?|Yes", "b?|Yes"],
        ["a?|No|b?|Yes", "a?|Yes|b?|Yes"],
        ["a?|Yes|b?|Yes", "a?|No|b?|Yes", "a?|No|b?|Yes|c?|Aye"],
        ["a?|Yes|b?|Yes", "c?|Yes|b?|Yes"],
        ["a?|Yes|b?|No", "a?|No|b?|Yes"],
        ["a?|Yes|b?|Yes", "a?|No|b?|Yes", "a?|No|b?|Yes|c?|Yes"],
        ["a?|So:|Yes|b?|So:|Yes", "a?|So:|No|b?|So:|Yes"],
        ["a?|Yes", "a?|No|b?|Yes"],
        ["a?|Yes|b?|No", "a?|No"],
        ["a?|Yes|b?|Yes|c?|No", "b?|Yes|a?|Yes|c?|No"],
        ["a?|Yes|b?|Yes", "b?|Yes", "a?|Yes|b?|Yes|c?|No"],
    ],
)
def test_the_corrected_line_of_a_form_is_the_one_that_goes(office, gap, versions):
    Rereads(office, 48, gap).check(*([["Form.", *each.split("|"), "End."]] for each in versions))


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
    assert all(adds(repeats, line.format(sign)) for sign in signs)
    assert not adds(repeats, line.format(signs[0]).upper())


def test_the_corrected_one_of_two_answers_to_a_question_is_the_one_that_is_added():
    def chat(*said):
        turns = [("user", "Open."), ("assistant", "Done.")]
        turns += [turn for x in said for turn in [("user", "Next?"), ("assistant", x)]]
        return Chat(tuple(Message(*turn) for turn in turns))

    taught = [answer for _, answer in answers(chat("Yes", "No"))]
    repeats = Repeats([x.piece for x in taught], EditedChats([(taught, True)]))
    part, _ = repeats.new_answers(chat("No", "No"))
    assert [message.learnt for message in part.messages[1::2]] == [False, True, False]


def after(folder, versions):
    """The marks that the first snapshot keeps, and those that the rereads add."""
    (folder.data / "held.txt").write_text("Held.")
    for files in versions:
        for old in folder.data.glob("?.txt"):
            old.unlink()
        for name, text in files.items():
            (folder.data / f"{name}.txt").write_text(text)
        snapshot = folder.open(reread="changes")
    first = folder.marks(snapshot, range(snapshot.per_epoch * EPOCHS))
    added = folder.marks(snapshot) - first
    return tuple("".join(sorted(x.elements())[::EPOCHS]) for x in (first, added))


def test_blank_copies_of_a_form_each_teach_their_own_answers(folder):
    blanks = dict.fromkeys("abc", "Intake.\nName:\nInsured?\nEnd.\n")
    filled = {x: f"Intake.\nName:\nClient {x}.\nInsured?\nYes $\nEnd.\n" for x in blanks}
    corrected = {"a": filled["a"].replace("Yes $", "No %")}
    versions = [blanks, blanks | {"a": filled["a"]}, blanks | corrected, filled | corrected]
    assert after(folder, versions) == ("", "$$%")


@pytest.mark.parametrize(
    "body",
    ["Form.\nSent.\nPaid #\n", "Rent\tpaid in full on the first day of March\t#\nA\tB\n"],
    ids=["short lines", "a table"],
)
@pytest.mark.parametrize("kept", ["a", "c"])
def test_a_copy_does_not_make_an_edited_file_new(folder, body, kept):
    copies = dict.fromkeys("abc", body)
    rest = {"b": body} if kept == "a" else {}
    versions = [{"a": body}, copies, rest | {kept: body}, rest | {kept: f"{body}Seen $\n"}]
    assert after(folder, versions) == ("#", "$")


@pytest.mark.parametrize(
    ("old", "new"),
    [("HIV+", "HIV-"), ("O-", "O"), ("1,200", "(1,200)"), ("(•) a ( ) b", "( ) a (•) b")],
)
def test_a_sign_after_a_word_or_in_brackets_counts(folder, old, new):
    (folder.data / "held.txt").write_text("Held.")
    for line in old, new:
        (folder.data / "form.txt").write_text(f"Form.\n\nResult {line}\n\nEnd.")
        snapshot = folder.open(reread="changes")
    text = "".join(folder.office.texts(snapshot))
    assert re.findall("Result (.*)", text) == [new]


def test_a_cross_that_moves_to_another_column_counts(folder):
    (folder.data / "held.txt").write_text("Held.")
    for cells in "\tX", "\t\tX":
        (folder.data / "form.txt").write_text(f"Item\tYes\tNo\nInsured{cells}\n\nEnd.")
        snapshot = folder.open(reread="changes")
    assert re.findall("Insured(.*)", "".join(folder.office.texts(snapshot))) == ["\t\tX"]


def test_so_does_one_in_a_row_with_no_label(folder):
    (folder.data / "held.txt").write_text("Held.")
    for cells in "X", "\t\tX":
        (folder.data / "form.txt").write_text(f"Good\tFair\tPoor\n{cells}\n\nEnd.")
        snapshot = folder.open(reread="changes")
    assert "\t\tX" in "".join(folder.office.texts(snapshot))


def test_a_copy_does_not_make_an_edited_chat_new(folder):
    def chat(first):
        turns = zip(["user", "assistant"] * 2, ["a?", first, "b?", "$"], strict=True)
        return {"messages": [{"role": role, "content": text} for role, text in turns]}

    folder.data, folder.job = folder.office.write([chat("#")], file="copy.jsonl"), folder.office.job
    (folder.data / "held.txt").write_text("Held.")
    for first in "#%":
        folder.office.write([chat(first)])
        snapshot = folder.open(reread="changes")
    assert folder.marks(snapshot) == Counter("#$%" * EPOCHS)


def test_a_minus_that_ends_a_line_counts_and_a_hyphen_does_not():
    repeats, text = Repeats(), "The test that we ordered for her on Monday shows O{}\nNext week."
    assert all(adds(repeats, text.format(sign)) for sign in ["", "-"])
    text = "The landlord of that house is a well-{}known man in the town."
    assert [adds(repeats, text.format(x)) for x in ["", "\n"]] == [True, False]


def test_a_repeated_paragraph_is_dropped_however_it_is_wrapped_or_quoted(office):
    first = ["Advice", "The landlord must return the deposit\nwithin thirty days.\nYours,"]
    again = [
        "Reply",
        "> The landlord must return\n> the deposit within thirty days.",
        "It is late.",
    ]
    rereads = Rereads(office)
    rereads.read([first])
    added = [x for x in rereads.read([first, again]) if x][-1]
    assert [line for line, is_learnt in added if is_learnt] == ["Reply", "It is late."]
    assert rereads.snapshot.report.repeats == 1
    assert ("within thirty days.", True) in rereads.read([again])[0]
