"""Tables, JSON files and mailboxes give what their authors meant, or are named."""

import io
import json

import pytest
from making_files import read_back

from splitlap.records.document import Unusable
from splitlap.records.formats import readers
from splitlap.records.formats.chat_file import UNREAD
from splitlap.records.formats.delimited import MIXED, PARTED, TABBED
from splitlap.records.formats.json import NO_CHAT
from splitlap.records.formats.mail import DELETED, UNESCAPED
from splitlap.records.formats.rows import NO_HEADER, REMARKS
from splitlap.records.layouts import BAD_ANSWER, NO_NOTES, NO_PROSE, shared_by_rows

NOTE = "met the tenant about the lease"
PAIR = {"question": "What is the rent?", "answer": "500"}


def read(name, text):
    found = [each for _, each in readers.read(name, io.BytesIO(text.encode()))]
    return [str(each) if isinstance(each, Unusable) else each for each in found]


def unread(field):
    return [f"{UNREAD} `{field}`; check it"]


def csv(*lines):
    return read_back("a.csv", "\n".join(lines).encode())


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("first", ["Matter No.", ""])
def test_an_odd_first_heading_leaves_the_other_columns_unread(first, delimiter):
    lines = f"{first},DOB,Notes", f"0,12/06/1980,{NOTE}"
    assert csv(*(line.replace(",", delimiter) for line in lines)) == (NOTE, [])


@pytest.mark.parametrize("top", ["1st applicant,DOB,Notes", "Clients\n2024,DOB,Notes", "A,1980,B"])
def test_a_table_without_a_clear_header_is_not_read_as_one_column(top):
    assert csv(top, *[f"Lee,12/06/1980,{NOTE}"] * 2) == ("", [(None, NO_HEADER)])


def test_one_column_may_have_a_comma_in_each_row():
    notes = f"{NOTE}, at last", f"she paid 1,200 and {NOTE}"
    assert csv("Notes", *notes) == ("\n".join(notes), [])


@pytest.mark.parametrize(
    "lines",
    [
        ["Address,Notes", "1 HIGH STREET LEEDS WEST YORKSHIRE,no reply"],
        ["Questions,Answers", "when is the reply due?,14 days"],
        ["Work,Notes", *["sale of a flat,"] * 300, f"sale of a flat,{NOTE}"],
    ],
)
def test_a_column_that_only_seems_the_one_of_prose_is_not_learnt(lines):
    text, [(_, why)] = csv(*lines)
    assert not text and why.startswith(NO_PROSE)


def test_notes_may_be_in_capitals_or_start_late():
    assert csv("Id,Notes", f"1,{NOTE.upper()}") == (NOTE.upper(), [])
    assert csv("Id,Notes", *["1,"] * 300, f"2,{NOTE}") == (NOTE, [])


def test_a_fault_among_the_rows_that_are_judged_costs_only_those_after_it(monkeypatch):
    monkeypatch.setattr("splitlap.records.formats.plain.LONGEST_LINE", 100)
    text, [(place, _)] = csv("Id,Notes", *[f"1,{NOTE}"] * 300, "x" * 200)
    assert (text.count(NOTE), place) == (300, "everything after line 301")


def test_an_unquoted_comma_in_a_short_row_makes_no_answer():
    assert read("a.csv", "question,answer,source\nIf rent is late, can we evict?,No") == [MIXED]
    [chat] = read("a.csv", 'question,answer,source\n"If late, can we\nevict?", No')
    assert [turn.content for turn in chat.messages] == ["If late, can we\nevict?", "No"]


@pytest.mark.parametrize(
    "table", ["q,a\nIf late, can we evict?", "q,a,source\nRent?,£1,200", "id,text,by\n1,Met, paid"]
)
def test_a_row_whose_commas_settle_nothing_is_kept_and_named(table):
    why, kept, *_ = read("a.csv", table)
    assert why == PARTED and not isinstance(kept, str)


@pytest.mark.parametrize("mark", [{"weight": 0}, {"weight": "0.0"}, {"train": False}])
def test_a_row_that_is_marked_as_not_to_be_learnt_is_named(mark):
    assert read("a.jsonl", json.dumps(PAIR | mark)) == [BAD_ANSWER]


def test_a_doubt_does_not_make_cleared_notes_look_unreadable():
    assert read("a.csv", "id, client, notes\n1, Lee, ")[0].startswith(NO_NOTES)


def test_a_rows_weight_is_one_or_is_about_something_else():
    assert "weight other than" in read("a.jsonl", json.dumps(PAIR | {"weight": 0.5}))[0]
    plain = read("a.jsonl", json.dumps(PAIR))
    for other in {"weight": 1}, {"weight": ""}:
        assert read("a.jsonl", json.dumps(PAIR | other)) == plain
    for other in {"weight": "3 kg"}, {"loss": 0}:
        assert read("a.jsonl", json.dumps(PAIR | other)) == plain + unread(*other)


@pytest.mark.parametrize("name", ["contract", "Context", "system"])
def test_listed_questions_keep_what_they_are_about(name):
    about = {name: "The lease says that the rent is 500."}
    wrapped = json.dumps(about | {"version": "1", "questions": [PAIR]})
    assert read("a.jsonl", wrapped) == read("a.jsonl", json.dumps(about | PAIR)) + unread("version")


def test_listed_questions_are_not_learnt_if_they_are_bad_or_are_one_chats_turns():
    [chat] = read("a.jsonl", json.dumps({"label": False, "data": [PAIR]}))
    assert chat.messages[-1].label is False and not any(each.learnt for each in chat.messages)
    assert read("a.jsonl", json.dumps({"flagged": True, "data": [PAIR]})) == [BAD_ANSWER]
    [why] = read("a.jsonl", json.dumps({"turns": [PAIR, PAIR]}))
    assert "or name them" in why


@pytest.mark.parametrize("roles", [["paralegal"], ["attorney", "witness"]])
def test_items_with_no_role_of_a_chat_are_notes_and_are_named(roles):
    notes = json.dumps([{"role": role, "text": NOTE} for role in roles]).encode()
    assert read_back("a.json", notes) == ("\n".join([NOTE] * len(roles)), [("line 1", NO_CHAT)])


def test_an_answer_is_not_learnt_without_its_options():
    assert "has choices" in read("a.csv", "Question,Option A,Option B,Answer\nWho?,Lee,Ray,B")[0]


@pytest.mark.parametrize("mark", ["NULL", "\\N", "#N/A", "#REF!"])
def test_a_mark_for_an_empty_cell_is_an_answer_only_in_quotes(mark):
    why, chat = read("a.csv", f'question,answer\n"Is it, {mark}?",{mark}\nWhich?,"{mark}"')
    assert "no completion" in why and chat.messages[1].content == mark


@pytest.mark.parametrize("start", ["From ", "From - Sat 10:00\r\n>From - Sat 10:00"])
def test_a_mailboxs_separator_may_be_bare_or_doubled(start):
    box = "".join(f"{start}\r\nSubject: Rent {n}\r\n\r\nPaid.\r\n\r\n" for n in (1, 2))
    assert [mail.own.split()[1] for mail in read("a.mbox", box)] == ["1", "2"]


@pytest.mark.parametrize("column", ["Loss", "Training"])
def test_a_tick_box_about_something_else_marks_no_bad_answer(column):
    lines = f"Question,Answer,{column},Approved\nWhat is the rent?,500,FALSE,TRUE"
    assert read("a.csv", lines) == read("a.jsonl", json.dumps(PAIR)) + unread(column.lower())


def test_a_chat_with_an_unknown_role_is_named():
    turns = [{"role": "user", "content": "Did you pay?"}, {"role": "witness", "text": "I did."}]
    [why] = read("a.json", json.dumps(turns))
    assert "unknown role" in why


def test_only_questions_under_turns_are_refused():
    for wrapped, row in (
        ({"turns": 2, "data": [PAIR]}, PAIR | {"turns": 2}),
        ({"turns": [{"text": NOTE}]}, {"text": NOTE}),
    ):
        assert read("a.jsonl", json.dumps(wrapped)) == read("a.jsonl", json.dumps(row))


def test_a_rows_own_system_prompt_comes_first():
    row = PAIR | {"system_prompt": "Answer in French only please."}
    wrapped = {"system": "Answer in one short sentence.", "data": [row]}
    assert read("a.jsonl", json.dumps(wrapped)) == read("a.jsonl", json.dumps(row))


def test_one_column_may_have_a_comma_at_the_end_of_a_quotation():
    notes = f'said "no," and {NOTE}', f'said "yes," and {NOTE}'
    assert csv("Notes", *notes) == ("\n".join(notes), [])


def test_notes_are_read_in_spite_of_one_remark_which_is_named():
    text, problems = csv("Seen,Other", *[f"{NOTE},"] * 300, f"{NOTE},ask the accounts team")
    assert (text, problems) == ("\n".join([NOTE] * 301), [("column `other`", REMARKS)])


def test_notes_are_read_in_spite_of_tabs():
    assert csv("Notes", *[f"{NOTE}\tagain"] * 2) == (
        f"{NOTE}\tagain\n{NOTE}\tagain",
        [("line 1", TABBED)],
    )
    assert csv("Clients", *[f"Lee\t12/06/1980\t{NOTE}"] * 2) == ("", [(None, NO_HEADER)])


@pytest.mark.parametrize("start", ["From a@b Sat 10:00", "From \nFrom: a@b"])
@pytest.mark.parametrize("line", ["From ", "\nFrom ", "From Leeds"])
def test_an_unescaped_from_in_a_body_parts_no_message(start, line):
    body = f"Fill in:\n{line}\nTo: the landlord\n\nThanks."
    box = f"{start}\nSubject: Form\n\n{body}\n\n{start}\nSubject: Next\n"
    assert read_back("a.mbox", box.encode()) == (
        f"Form\n\n{body}\nNext".replace(" \n", "\n"),
        [("message 1.eml", UNESCAPED)],
    )


@pytest.mark.parametrize("mark", [{"weight": 0}, {"train": False}, {"weight": 0.5}, {"weight": 1}])
def test_a_lists_weight_counts_for_each_row_that_has_none(mark):
    own = PAIR | dict.fromkeys(mark, 1)
    listed = read("a.jsonl", json.dumps(mark | {"data": [PAIR, own]}))
    assert listed == read("a.jsonl", json.dumps([PAIR | mark, own]))


def test_a_list_that_is_named_train_is_not_handed_to_each_of_its_rows():
    assert shared_by_rows({"train": [PAIR], "weight": 1}) == {"weight": 1}


def test_a_deleted_draft_with_no_sender_does_not_join_the_message_before():
    box = b"From \nFrom: a@b\n\nKept.\n\nFrom \nX-Mozilla-Status: 0008\n\nGone.\n"
    assert read_back("a.mbox", box) == ("Kept.", [("message 2.eml", DELETED)])


@pytest.mark.parametrize(
    "start", ["From a@b Mon Jun  1 09:00:00 2026", "From - Mon Jun 01 09:00:00 2026", "From "]
)
@pytest.mark.parametrize("line", ["From 9:30 to 10:30 we met.", "From Monday at 9:30", "From York"])
@pytest.mark.parametrize("field", ["Note", "Follow-up", "From"])
def test_a_sentence_that_starts_with_from_parts_no_message(start, line, field):
    body = f"Seen.\n\n{line}\n{field}: the landlord"
    box = f"{start}\nSubject: Form\n\n{body}\n\n{start}\nSubject: Next\n"
    named = [("message 1.eml", UNESCAPED)]
    assert read_back("a.mbox", box.encode()) == (f"Form\n\n{body}\nNext", named)


def test_a_mailbox_that_several_programs_wrote_is_parted_at_each_ones_separator():
    starts = (
        "- Mon Jun 01 09:00:00 2026",
        "",
        "a@b 2026-06-01 09:00",
        "al Mon Jun  1 09:00 BST 2026",
    )
    box = "".join(f"From {start}\nFrom: a@b\n\nSeen.\n\n" for start in starts)
    assert read_back("a.mbox", box.encode()) == ("\n".join(["Seen."] * 4), [])
