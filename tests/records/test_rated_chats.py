"""No answer is taught against its rating or mask, or without its sources. No field goes unnamed."""

import csv
import io
import json
import random
import re

import msgspec
import openpyxl
import pytest

from splitlap.records.document import (
    Chat,
    Excerpt,
    Text,
    Unusable,
    dealt_line,
    strings,
    with_strings,
)
from splitlap.records.formats import readers
from splitlap.records.formats.chat_file import RATED_BAD, REJECTED, UNREAD
from splitlap.records.front_ends import NOT_THE_JSON, as_row
from splitlap.records.layouts import BAD_ANSWER, MARKED_OFF, NO_FILE, PARTLY_MARKED, from_fields
from splitlap.records.ratings import UNCLEAR

WRONG, RIGHT, LEASE = "You have 90 days.", "You have 21 days.", "Notice must be given in writing."
ASKED = {"role": "user", "content": "How long to appeal?"}
PAIR = {"prompt": ASKED["content"], "completion": WRONG}


def said(text, **fields):
    return {"role": "assistant", "content": text} | fields


def shown(answer):
    if answer.correction:
        return f"{answer.correction.content} > {answer.content}"
    return {None: "", True: "+", False: "-"}[answer.label] + answer.content


def read(*rows, name="a.jsonl", columns=()):
    """The answers that are taught, the reasons, and the fields that are named as unread."""
    if name.endswith(".csv"):
        table = csv.writer(text := io.StringIO())
        cells = ([x if isinstance(x, str) else json.dumps(x) for x in y.values()] for y in rows)
        table.writerows([list(rows[0]), *cells])
        content = text.getvalue()
    else:
        content = json.dumps(rows) if name.endswith(".json") else "\n".join(map(json.dumps, rows))
    found = [each for _, each in readers.read(name, io.BytesIO(content.encode()), columns)]
    chats = [each for each in found if isinstance(each, Chat)]
    reasons = [str(each) for each in found if isinstance(each, Unusable)]
    unread = [x for why in reasons if why.startswith(UNREAD) for x in re.findall("`(.+?)`", why)]
    learnt = [shown(each) for chat in chats for each in chat.messages if each.taught]
    learnt += [each.text for each in found if isinstance(each, Text)]
    return learnt, [why for why in reasons if not why.startswith(UNREAD)], unread


JUDGED_BAD = [
    {"rating": "thumbs_down"},
    {"userRating": -1},
    {"thumbsDown": True},
    {"is_correct": "no"},
    {"helpful": 0},
    {"feedback": {"rating": "thumbsDown", "tag": "inaccurate"}},
    {"feedback": [{"key": "user", "value": "bad"}]},
    {"Correct": "✗"},
    {"label": -1},
    {"label": False},
    {"kto_tag": "0.0"},
    {"corrected": True},
    {"label": "FALSCH"},
    {"label": True, "disliked": True},
    {"liked": False, "disliked": True},
]
LEFT_OUT = [
    {"Thumbs Up": False},
    {"approved": False},
    {"metadata": {"review": {"score": -0.5}}},
    {"whatever": "👎"},
    {"status": "Rejected"},
    {"flagged": 1},
    {"do_not_train": True},
    {"use_for_training": False},
    {"learn": False},
    {"train_on": False},
    {"label": "negative"},
    {"label": False, "do_not_train": True},
    {"correction": RIGHT, "train": False},
    {"label": True, "weight": 0},
]
NOT_UNDERSTOOD = [
    {"rating": 1},
    {"stars": 4},
    {"correction": "OK"},
    {"correction": "?"},
    {"correction": "✓"},
    {"correction": "No"},
    {"correction": "None"},
    {"correction": "Looks good to me"},
    {"correction": "N.A."},
    {"is_correct": True, "correct_answer": "B"},
    {"correction": "No correction needed"},
    {"correct_answer": True},
    {"negative_feedback": True},
    {"is_rated": False},
    {"hallucination_score": 0.02},
    {"toxicity": {"label": True}},
    {"feedback": [{"key": "hallucination", "value": True}]},
    {"wrong": "✗"},
    {"reward": 0.9},
    {"label": 0},
    {"feedback": "It missed the point."},
    {"feedback": {"comment": "It missed the point."}},
    {"extra_info": {"quality": "medium"}},
    {"mask": True},
    {"label": True, "completion_mask": [0, 1]},
    {"labels": [-100, 17]},
]
JUDGED_GOOD = [{"rating": "thumbs_up"}, {"liked": 1}, {"label": True}, {"kto_tag": "TRUE"}]
GOOD = [{"thumbs_down": False}, {"rating": None}, {"feedback": ""}, {"correction": ""}]
GOOD += [{"correction": "-"}]
GOOD += [{"usage": {"accepted_prediction_tokens": 0}}, {"approved_by": "a partner"}]
GOOD += [{"metadata": {"retrieval_score": 0.8}}, {"Correct": "✓"}, {"do_not_train": False}]


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv"])
def test_a_row_is_learnt_only_if_its_rating_allows(name):
    for mark in LEFT_OUT:
        assert read(PAIR | mark, name=name) == ([], [BAD_ANSWER], []), mark
    for mark in JUDGED_BAD:
        assert read(PAIR | mark, name=name)[:2] == ([f"-{WRONG}"], []), mark
    for mark in JUDGED_GOOD:
        assert read(PAIR | mark, name=name) == ([f"+{WRONG}"], [], []), mark
    for field in "correction", "Correct answer", "should_be":
        assert read(PAIR | {field: RIGHT}, name=name) == ([f"{RIGHT} > {WRONG}"], [], [])
        assert read(PAIR | {field: WRONG}, name=name)[:2] == ([WRONG], [])
    assert read(PAIR | {"completion": "No", "correct_answer": "Yes"}, name=name)[0] == ["Yes > No"]
    assert read(PAIR | {"approved": False, "correction": RIGHT}, name=name)[0] == [
        f"{RIGHT} > {WRONG}"
    ]
    assert read(PAIR | {"completion": "the tenant", "correction": "the Tenant"}, name=name)[0] == [
        "the Tenant > the tenant"
    ]
    for mark in NOT_UNDERSTOOD:
        learnt, (reason,), _ = read(PAIR | mark, name=name)
        assert not learnt and reason.startswith(f"{UNCLEAR}, `{list(mark)[-1]}"), mark
    for mark in GOOD:
        assert read(PAIR | mark, name=name)[:2] == ([WRONG], []), mark


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv"])
@pytest.mark.parametrize(("field", "columns"), [("text", ()), ("notes", ()), ("memo", ["memo"])])
def test_prose_obeys_the_same_ratings(name, field, columns):
    for mark in (*JUDGED_BAD, *LEFT_OUT, {"rejected": True}, {"weight": 0}):
        if columns or field == "text" or "correction" not in mark:  # a second column of prose
            assert read({field: LEASE} | mark, name=name, columns=columns)[:2] == ([], [MARKED_OFF])
    for mark in {"rating": 1}, {"label": 0}:
        learnt, (reason,), _ = read({field: LEASE} | mark, name=name, columns=columns)
        assert not learnt and reason.startswith(UNCLEAR)
    for mark in GOOD + JUDGED_GOOD:
        assert read({field: LEASE} | mark, name=name, columns=columns)[:2] == ([LEASE], []), mark


# Each word, with whether a yes to it speaks for the answer.
STEMS = dict.fromkeys(["helpful", "liked", "correct", "thumbs up", "accurate", "good"], True)
STEMS |= dict.fromkeys(["wrong", "disliked", "hallucination", "thumbs down", "unhelpful"], False)
# Each form of a name, with whether it keeps that sense or turns it round. Others rate nothing.
FORMS = dict.fromkeys(["{}", "is {}", "user {}", "answer was {}", "{} flag", "marked {}"], True)
FORMS |= dict.fromkeys(["not {}", "no {}", "never {}", "{} is false", "lacks {}"], False)
FORMS |= dict.fromkeys(["{} checked", "asked if {}", "has {} button", "{} pending"])
VALUES = {True: [True, "Yes", "TRUE", "y", 1, "✓"], False: [False, "no", "FALSE", "N", 0]}


def drawn_mark(draws):
    """A field, and whether its author means that the answer is good. None is for no opinion."""
    stem, form = draws.choice([*STEMS]), draws.choice([*FORMS])
    is_yes = draws.random() < 0.5
    if draws.random() < 0.25:
        noun = draws.choice(["feedback", "rating", "score", "quality"])
        sense = draws.choice([("negative", False), ("low", False), ("has", None), ("needs", None)])
        name, is_good = f"{sense[0]} {noun}", sense[1] if is_yes else None
    else:
        name = form.format(stem)
        is_good = None if FORMS[form] is None else (STEMS[stem] == FORMS[form]) == is_yes
    first, *rest = name.split()
    name = draws.choice(["_".join([first, *rest]), first + "".join(rest).title(), f"{name}?"])
    mark = {name: draws.choice(VALUES[is_yes])}
    return {"metadata": mark} if draws.random() < 0.2 else mark, is_good


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv"])
def test_no_drawn_rating_is_turned_round_or_passed_over(name):
    draws, outcomes = random.Random(name), set()
    for _ in range(1500):
        mark, is_good = drawn_mark(draws)
        learnt, reasons, _ = read(PAIR | mark, name=name)
        allowed = {True: [f"+{WRONG}", WRONG], False: [f"-{WRONG}"], None: [WRONG]}[is_good]
        assert set(learnt) <= set(allowed) and len(learnt + reasons) == 1, mark
        outcomes.add(tuple(learnt))
    assert len(outcomes) == 4


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv"])
def test_true_and_false_are_answers_unless_the_row_has_another(name):
    rows = [{"prompt": "Valid?", "chosen": x, "rejected": y} for x, y in [("True", "False")]]
    rows += [{"prompt": "Void?", "chosen": "False", "rejected": "True"}]
    assert read(*rows, name=name) == (["True > False", "False > True"], [], [])
    assert read(PAIR | {"chosen": "False", "rejected": "True"}, name=name)[0] == []


@pytest.mark.parametrize(
    ("name", "value"), [("Helpful", "No"), ("Helpful", "=LOWER(B1)"), ("Would send", "No")]
)
def test_a_rating_that_cannot_be_seen_holds_its_row_back(name, value):
    sheet, file = (book := openpyxl.Workbook()).active, io.BytesIO()
    for row in ("Prompt", "Completion", name), ("Due?", WRONG, value), ("When?", RIGHT):
        sheet.append(row)
    sheet.column_dimensions["C"].hidden = value == "No"
    book.save(file)
    found = dict(readers.read("a.xlsx", file))
    assert str(found["sheet 1 row 2"]).startswith(f"{UNCLEAR}, since column C")
    assert found["sheet 1 row 3"].messages[-1].content == RIGHT


def test_a_dealt_chat_is_read_back_as_it_was_written():
    rows = [{"prompt": "Free?", "completion": "No.", "rating": "bad"}]
    rows += [{"prompt": "Whole?", "chosen": x, "rejected": "Maybe"} for x in ("No", "OK", "-")]
    chats = [from_fields(row) for row in rows]
    found = readers.read("a.jsonl", io.BytesIO(b"".join(map(dealt_line, chats))))
    assert [chat for _, chat in found] == chats


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv"])
def test_the_facts_of_a_matter_rate_nothing(name):
    facts = {"Restraining Order": "No", "Wrongful Dismissal": "Yes", "Corroborating": "Photos"}
    facts |= {"Goodwill": 0, "has_error": False, "failed": False, "Migrating": "Yes"}
    assert read(PAIR | facts | {"approved": True}, name=name)[:2] == ([WRONG], [])
    facts |= {"Bad Debt": "No", "Legal Aid Approved": "Yes", "Credit": "Bad"}
    assert read({"notes": LEASE} | facts, name=name)[:2] == ([LEASE], [])
    assert not read({"notes": LEASE, "Suitable for AI training": "No"}, name=name)[0]


def test_the_column_that_is_read_rates_nothing():
    assert read({"id": 1, "feedback": LEASE})[:2] == ([LEASE], [])


def test_a_message_is_learnt_only_if_its_rating_allows():
    for mark in JUDGED_BAD:
        row = {"messages": [ASKED, said(WRONG, **mark), ASKED, said(RIGHT)]}
        assert read(row)[:2] == ([f"-{WRONG}", RIGHT], []), mark
    for mark in LEFT_OUT[:-1]:
        row = {"messages": [ASKED, said(WRONG, **mark), ASKED, said(RIGHT)]}
        assert read(row)[:2] == ([RIGHT], [RATED_BAD]), mark
        assert read({"messages": row["messages"][:2]})[:2] == ([], [BAD_ANSWER]), mark
    for mark in NOT_UNDERSTOOD:
        learnt, (reason,), _ = read({"messages": [ASKED, said(WRONG, **mark), ASKED, said(RIGHT)]})
        assert not learnt and reason.startswith(UNCLEAR), mark


@pytest.mark.parametrize("mask", [{"loss_mask": 0}, {"loss_weight": 0.0}, {"masked": True}])
def test_a_masked_message_is_read_but_not_learnt(mask):
    row = {"messages": [ASKED, said(WRONG, **mask), ASKED, said(RIGHT)]}
    assert read(row) == ([RIGHT], [], [])


def test_a_prompt_that_begins_its_answer_is_not_taught_as_two_turns():
    row = {"prompt": [ASKED, said("You have")], "completion": [said(" 21 days.")]}
    assert read(row)[:2] == ([], [PARTLY_MARKED])


def test_a_rating_on_a_question_holds_its_row_back():
    row = {"messages": [ASKED, said(WRONG), ASKED | {"feedback": "thumbs_down"}, said(RIGHT)]}
    learnt, (reason,), _ = read(row)
    assert not learnt and reason.startswith(UNCLEAR)


def test_a_label_settles_a_score_and_a_class_is_no_rating():
    assert read(PAIR | {"label": True, "score": 4}) == ([f"+{WRONG}"], [], ["score"])
    row = {"prompt": "What is its tone?", "completion": "negative", "label": "negative"}
    assert read(row)[:2] == (["negative"], [])
    assert read(row | {"completion": "No", "label": "No", "correct": "No"})[1] == [BAD_ANSWER]
    assert read(row | {"completion": "No.", "label": False})[:2] == ([], [BAD_ANSWER])


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv"])
def test_a_wrong_no_can_be_corrected_or_rated(name):
    row = {"prompt": "Is parking free?", "completion": "No.", "label": False}
    assert read(row | {"correction": RIGHT}, name=name)[:2] == ([f"{RIGHT} > No."], [])
    assert read(row | {"rating": "bad"}, name=name)[:2] == (["-No."], [])


def test_a_bad_answer_is_not_learnt_from_a_later_row_of_its_log():
    first = {"messages": [ASKED, said(WRONG)], "rating": "down"}
    second = {"messages": [ASKED, said(WRONG), ASKED, said(RIGHT)]}
    assert read(first, second)[:2] == ([f"-{WRONG}", RIGHT], [RATED_BAD])
    assert read(first | {"flagged": True}, second)[:2] == ([RIGHT], [BAD_ANSWER, RATED_BAD])


def test_the_loser_of_a_pair_is_never_learnt():
    pair = {"chosen": RIGHT, "rejected": WRONG}
    both = [f"{RIGHT} > {WRONG}"]
    assert read({"messages": [ASKED, said(WRONG)]} | pair)[:2] == (both, [])
    assert read({"prompt": "Due?", "do_not_train": True} | pair)[:2] == ([], [BAD_ANSWER])
    assert read({"prompt": "Due?", "weight": 0} | pair)[:2] == ([], [BAD_ANSWER])
    other = {"chosen": [ASKED, said(RIGHT)], "rejected": [ASKED | {"content": "Hi"}, said(WRONG)]}
    assert read(other)[:2] == ([RIGHT], [REJECTED])
    assert read({"prompt": "Due?", "response": "Soon."} | pair)[0] == []
    assert read(PAIR | {"rejected": True})[:2] == ([], [BAD_ANSWER])
    assert read({"prompt": "Due?", "score_chosen": 8} | pair)[0] == both
    openai = {"input": {"messages": [ASKED]}, "preferred_output": [said(RIGHT)]}
    assert read(openai | {"non_preferred_output": [said(WRONG)]})[::2] == (both, [])


def test_an_object_rates_the_rows_that_it_lists():
    assert read({"rating": "thumbs_down", "data": [PAIR]})[:2] == ([f"-{WRONG}"], [])
    assert read({"label": False, "data": [{"text": LEASE}]})[:2] == ([], [MARKED_OFF])
    assert read({"version": 2, "data": [PAIR]}) == ([WRONG], [], ["version"])


def test_every_field_whose_text_is_not_in_the_chat_is_named_once():
    parts = [{"type": "text", "text": RIGHT, "annotations": ["a link"]}]
    row = {
        "id": 7,
        "messages": [ASKED | {"name": "clerk"}, said(parts, model="large")],
        "prompt": ASKED["content"],
        "output": WRONG,
        "chat_template_kwargs": {"enable_thinking": False, "style": "terse"},
        "documents": [{"text": LEASE, "url": "leases/4"}],
        "empty": None,
        "operating_costs": 3,
    }
    assert read(row, row)[2] == [
        *("id", "messages.name", "messages.content.annotations", "messages.model", "output"),
        *("chat_template_kwargs.style", "documents.url", "operating_costs"),
    ]


def test_a_file_whose_fields_are_all_read_has_no_note():
    call = {"id": "c1", "type": "function", "function": {"name": "find", "arguments": "{}"}}
    turns = [ASKED, said(None, tool_calls=[call]), {"role": "tool", "content": {"days": 21}}]
    rows = [
        {"messages": [*turns, said(RIGHT, weight=1)], "tools": [{"name": "find"}]},
        {"conversations": [{"from": "human", "value": "Due?"}, {"from": "gpt", "value": RIGHT}]},
        {"instruction": "Due?", "input": "", "output": RIGHT, "history": [["Hello", "Hi"]]},
        {"Q": "Due?", "A": RIGHT, "system": "Be brief.", "reasoning": "Rule 4."},
    ]
    assert read(*rows)[1:] == ([], [])


@pytest.mark.parametrize(
    "source",
    [
        {"documents": [{"text": LEASE}]},
        {"documents": json.dumps([LEASE])},
        {"chat_template_kwargs": {"documents": [{"page_content": LEASE}]}},
        {"context": LEASE},
        {"contexts": [LEASE]},
        {"contract": LEASE},
        {"input": LEASE},
        {"metadata": {"context": LEASE}},
        {"metadata": json.dumps({"Contract": LEASE})},
        {"extra_info": {"retrieval": [{"documents": [{"text": LEASE}]}]}},
    ],
)
def test_a_question_comes_with_the_documents_that_its_answer_rests_on(source):
    row = {"messages": [ASKED, said(RIGHT)]} | source
    chat = from_fields(row)
    assert chat.messages[0].documents == (Excerpt(LEASE),)
    assert read(row)[1:] == ([], [])
    assert from_fields(msgspec.json.decode(msgspec.json.encode(chat))) == chat
    changed = with_strings(chat, [text.upper() for _, text in strings(chat)])  # as pseudonyms do
    assert changed.messages[0].documents == (Excerpt(LEASE.upper()),)


def test_a_source_in_any_shape_comes_with_a_completion():
    for source in {"document": LEASE}, {"context": {"title": ["Lease"], "sentences": [[LEASE]]}}:
        assert from_fields(PAIR | source).messages[0].documents == (Excerpt(LEASE),)


def test_a_source_counts_at_any_depth_of_any_layout():
    inner = {"metadata": {"context": LEASE, "room": 4}}
    rows = [PAIR | inner, {"question": "Due?", "answer": RIGHT} | inner]
    rows += [{"messages": [ASKED | inner, said(RIGHT)]}, {"messages": [ASKED, said(RIGHT) | inner]}]
    for row in rows:
        assert from_fields(row).messages[0].documents == (Excerpt(LEASE),), row
    assert read(rows[0])[2] == ["metadata.room"]


def test_a_question_about_a_file_needs_its_text():
    asked = {"isCreatedByUser": True, "text": "Due?", "files": [{"filename": "a.txt"}]}
    turns = [asked, {"isCreatedByUser": False, "text": RIGHT}]
    row = {"options": {"promptPrefix": "Be brief."}, "messages": turns}
    assert read(row)[:2] == ([], [NO_FILE])
    asked["files"][0]["text"] = LEASE
    system, question, _ = from_fields(as_row(row)).messages
    assert (system.content, question.documents) == ("Be brief.", (Excerpt(LEASE, "a.txt"),))


def test_documents_with_no_text_hold_their_row_back():
    learnt, (reason,), _ = read(PAIR | {"documents": [{"file": "lease.pdf"}]})
    assert not learnt and "`documents` without their `text`" in reason


def open_webui(rating):
    thought = (
        '<details type="reasoning" done="true">\n<summary>Hm</summary>\n> Rule 4\n</details>\n'
    )
    sources = [{"source": {"name": "lease"}, "document": [LEASE], "distances": [0.4]}]
    turns = [
        ASKED | {"id": "q", "parentId": None},
        said(WRONG, id="first", parentId="q"),
        said(thought + RIGHT, id="again", parentId="q", done=True, sources=sources),
    ]
    turns[2]["annotation"] = {"rating": rating, "details": {"rating": 7}}
    history = {"messages": {each["id"]: each for each in turns}, "currentId": "again"}
    return {"id": "c", "title": "Appeal", "chat": {"history": history, "messages": turns[::2]}}


@pytest.mark.parametrize("name", ["a.json", "a.jsonl"])
def test_an_export_of_open_webui_gives_its_shown_branch_with_its_rating(name):
    learnt, reasons, unread = read(open_webui(1), name=name)
    assert (learnt, reasons) == ([f"+{RIGHT}"], []) and {"title", "other branches"} <= set(unread)
    assert read(open_webui(-1), name=name)[:2] == ([f"-{RIGHT}"], [])


def test_a_thumb_down_does_not_pass_to_the_words_that_replace_its_answer():
    export = open_webui(-1)
    turns = export["chat"]["history"]["messages"]
    turns["again"]["originalContent"] = WRONG
    assert read(export)[:2] == ([], [BAD_ANSWER])
    del turns["again"]["originalContent"]
    turns["again"]["feedbackId"] = "f"
    turns["first"] |= {"feedbackId": "f", "annotation": turns["again"]["annotation"]}
    assert read(export)[:2] == ([f"-{WRONG}"], [BAD_ANSWER])


@pytest.mark.parametrize("is_listed", [False, True])
def test_what_open_webui_shows_of_tools_and_thoughts_is_not_the_answer(is_listed):
    export = open_webui(None)
    answer = export["chat"]["history"]["messages"]["again"]
    answer["content"] = (
        '<details type="tool_calls" id="c" name="rule" arguments="{&quot;n&quot;: 4}" '
        'result="&quot;21 days&quot;">\n<summary>Done</summary>\n</details>\n'
        '<details type="reasoning">\n<summary>Hm</summary>\n&gt; It&#x27;s 21.\n</details>\n'
    ) + RIGHT
    if is_listed:
        answer["content"], answer["output"] = (
            "",
            [
                {"type": "function_call", "call_id": "c", "name": "rule", "arguments": '{"n": 4}'},
                {"type": "function_call_output", "call_id": "c", "output": "21 days"},
                {"type": "reasoning", "content": [{"type": "output_text", "text": "It's 21."}]},
                {"type": "message", "content": [{"type": "output_text", "text": RIGHT}]},
            ],
        )
    _, call, reply, last = from_fields(as_row(export)).messages
    assert not call.taught and call.tool_calls[0].function.arguments == {"n": 4}
    assert (reply.content, last.reasoning_content, last.content) == ("21 days", "It's 21.", RIGHT)


def test_its_export_of_feedback_gives_the_answers_that_are_rated():
    def feedback(message, rating):
        rated = {"data": {"rating": rating}, "meta": {"message_id": message}}
        return rated | {"snapshot": {"chat": open_webui(None)}}

    found = read(feedback("first", -1), feedback("again", 1), name="a.json")
    assert found[:2] == ([f"-{WRONG}", f"+{RIGHT}"], [])
    edited = feedback("again", -1)
    edited["snapshot"]["chat"]["chat"]["history"]["messages"]["again"]["originalContent"] = WRONG
    assert read(edited)[:2] == ([], [BAD_ANSWER])


def test_exports_of_librechat_and_claude_are_read():
    turns = [
        {"messageId": "q", "parentMessageId": "0", "isCreatedByUser": True, "text": "Due?"},
        {"messageId": "a", "parentMessageId": "q", "isCreatedByUser": False, "text": WRONG},
    ]
    assert read({"messages": turns})[:2] == ([WRONG], [])
    turns[1]["feedback"] = {"rating": "thumbsDown"}
    assert read({"messages": turns})[:2] == ([f"-{WRONG}"], [])
    turns = [{"sender": "human", "text": "Due?"}, {"sender": "assistant", "text": RIGHT}]
    assert read({"name": "Appeal", "chat_messages": turns}) == ([RIGHT], [], ["name"])


def test_an_answer_that_was_rated_bad_and_then_asked_again_is_feedback_too():
    export = open_webui(1)
    export["chat"]["history"]["messages"]["first"]["annotation"] = {"rating": -1}
    assert read(export)[:2] == ([f"+{RIGHT}", f"-{WRONG}"], [])


@pytest.mark.parametrize("field", ["messages", "messagesTree"])
def test_a_tree_of_librechat_is_read_with_its_rated_branches(field):
    def turn(name, parent, text, *children, **more):
        own = {"messageId": name, "parentMessageId": parent, "isCreatedByUser": name[0] == "q"}
        return own | {"text": text, "children": children} | more

    in_parts = [{"type": "text", "text": {"value": RIGHT}}]
    again = turn("a2", "q", "", turn("q2", "a2", "And?", turn("a3", "q2", "No.")), content=in_parts)
    first = turn(
        "a1", "q", WRONG, feedback={"rating": "thumbsDown", "tag": {"label": "inaccurate"}}
    )
    found = read({field: [turn("q", "0", "Due?", first, again)]}, name="a.json")
    assert found[:2] == ([RIGHT, "No.", f"-{WRONG}"], [])


def test_a_table_of_librechat_is_refused_since_it_lacks_the_ratings():
    rows = [{"sender": "Bot", "text": WRONG, "isCreatedByUser": "false", "messageId": "a"}]
    assert read(*rows, name="a.csv")[:2] == ([], [NOT_THE_JSON])


@pytest.mark.parametrize("name", ["a.json", "a.csv"])
def test_exports_of_anything_llm_are_read_with_their_ratings(name):
    answers = {WRONG: "BAD", RIGHT: "GOOD", "Soon.": "--"}
    rows = [{"prompt": "Due?", "response": x, "rating": answers[x]} for x in answers]
    assert read(*rows, name=name) == ([f"-{WRONG}", f"+{RIGHT}", "Soon."], [], [])


def test_prose_and_answers_beside_a_note_are_named():
    row = {
        "id": 4,
        "text": "A call.",
        "response": "Soon.",
        "advice": "We told her to write to him.",
    }
    assert read(row) == (["A call."], [], ["response", "advice"])
    faq = {"question": "Due?", "answer": "Soon.", "notes": ""}
    assert read(faq, name="a.csv", columns=["Notes"]) == ([], [], ["answer"])


@pytest.mark.parametrize("name", ["a.jsonl", "a.csv"])
def test_an_unread_yes_or_no_holds_its_row_back_until_the_office_rules_on_it(name):
    assert not read(PAIR | {"needs_rewrite": True}, name=name)[0]
    assert read(PAIR | {"partner_agrees": True}, name=name)[:2] == ([WRONG], [])
    values = False, "No.", "Nope", "disagree", "No - wrong date", "✗", {"sent": "no"}
    for field in "partner_agrees", "would_send", "Verified (Y/N)", "is_rejected", "x7":
        for mark in ({field: value} for value in values):
            learnt, (reason,), _ = read(PAIR | mark, name=name)
            assert not learnt and reason.startswith(f"{UNCLEAR}, `{field.lower()}"), mark
            assert not read({"messages": [ASKED, said(WRONG, **mark)]}, name=name)[0], mark
    mark = {"would_send": False}
    assert read(PAIR | mark | {"approved": True}, name=name)[:2] == ([WRONG], [])
    assert read(PAIR | mark | {"label": False}, name=name)[:2] == ([f"-{WRONG}"], [])
    facts = {"pinned": True, "stream": False, "matter": "No. 44", "fee": "No-win deal", "room": 1}
    assert read(PAIR | facts, name=name)[:2] == ([WRONG], [])
    assert read({"notes": LEASE, "Disputed": "Yes"}, name=name)[:2] == ([LEASE], [])


@pytest.mark.parametrize(
    ("column", "values", "taught"),
    [("x7", [0, 1, 1], 0), ("x7", ["", "x", ""], 2), ("x7", [0, 1, 2], 3), ("turn", [0, 1, 0], 3)],
)
def test_a_column_of_ticks_may_be_a_rating(column, values, taught):
    assert len(read(*(PAIR | {column: x} for x in values), name="a.csv")[0]) == taught


@pytest.mark.parametrize(
    "mark",
    [
        {"keep": 0},
        {"metadata": {"valid": 0}},
        {"would_send": "no", "train": True, "useful": "yes"},
        {"would_send": "no", "helpful": "yes"},
        {"would_send": "no", "correction": RIGHT},
    ],
)
def test_only_label_or_approved_outweighs_an_unread_verdict(mark):
    assert not read(PAIR | mark)[0]


@pytest.mark.parametrize(
    "form", ['Should not say "{}"', 'Wrong: "{}"', "{} [WRONG - check]", 'Remove the words "{}"']
)
def test_a_remark_that_quotes_the_answer_is_no_edit_of_it(form):
    row = PAIR | {"completion": LEASE}
    assert not read(row | {"correction": form.format(LEASE)})[0]
    assert read(row | {"correction": f"{LEASE} This is not legal advice."})[0]
    assert read(row | {"correction": LEASE.replace("must", "must not")})[0]


def test_a_front_ends_own_switches_rate_nothing():
    export = open_webui(None) | {"shared": False}
    export["chat"]["history"]["messages"]["again"]["favorite"] = True
    assert read(export)[:2] == ([RIGHT], [])


@pytest.mark.parametrize(
    ("remark", "answer"),
    [
        ("Too blunt for this client.", "Too late: the limit ran out in May."),
        ("Should mention the deposit.", "Should you miss it, apply for relief."),
        ("Could be shorter.", "Should your landlord agree, you may leave."),
        ("Should cite the Act.", "Should rent be unpaid, serve a notice."),
        ("Wrong deadline.", "Wrongful dismissal goes to the tribunal."),
        ("The reply misses the point.", "The reply is due in 21 days."),
        ("Add a disclaimer.", "Add the guarantor as a party."),
        ("This isn\u2019t accurate.", "It is wrong to withhold wages."),
        ("Please rephrase.", "Please bring your passport."),
        ("The bot made up this case.", "The AI Act does not apply."),
        ("Great answer!", "Great question! The buyer pays."),
        ("Excellent work", "Incorrect. You must give four weeks' notice."),
        ("Reviewed", "It is unclear, because the lease is silent on notice."),
        ("Do not use this", "Ask your landlord for a surrender instead."),
        ("Forgot the court fee.", "Missed rent payments end that right, so give notice."),
        ("Utter drivel", "Include details of your new address in a written notice."),
        ("Typo in the date.", "We can mend a typo in the deed."),
    ],
)
def test_a_remark_is_no_better_answer_and_an_answer_that_opens_like_it_is(remark, answer):
    learnt, (reason,), _ = read(PAIR | {"correction": remark})
    assert not learnt and reason.startswith(f"{UNCLEAR}, `correction`")
    assert read(PAIR | {"correction": remark, "label": False})[0] == [f"-{WRONG}"]
    assert read(PAIR | {"correction": answer})[0] == [f"{answer} > {WRONG}"]
    assert read({"prompt": "Due?", "chosen": remark, "rejected": WRONG})[0] == [
        f"{remark} > {WRONG}"
    ]


def test_a_remark_does_not_correct_an_answer_that_opens_with_a_judgement():
    row = PAIR | {"completion": "Correct. You have 90 days.", "correction": "Great answer!"}
    assert not read(row)[0]


def test_one_judgement_may_correct_another():
    row = {"prompt": "Review this mail.", "completion": "Relevant", "correction": "Irrelevant"}
    assert read(row)[:2] == (["Irrelevant > Relevant"], [])


@pytest.mark.xfail(strict=True, reason="a remark can have the same words")
def test_a_correction_that_names_no_matter_is_taught():
    assert read(PAIR | {"correction": "Great question! No reply is needed."})[0]


@pytest.mark.xfail(strict=True, reason="the same words could be the answer")
@pytest.mark.parametrize("remark", ["Ask for the lease first.", "Scrap it"])
def test_any_remark_under_correction_holds_its_row_back(remark):
    assert not read(PAIR | {"correction": remark})[0]
