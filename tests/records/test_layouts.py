"""Each trainer's layout gives the same chat, and what would be misread is named."""

import json

import msgspec
import pytest

from splitlap.records.document import (
    Chat,
    Function,
    Message,
    Text,
    ToolCall,
    Unusable,
    strings,
    with_strings,
)
from splitlap.records.layouts import for_table, from_fields

Q, A = {"role": "user", "content": "Due?"}, {"role": "assistant", "content": "Friday."}
BAD = {"role": "assistant", "content": "Never."}
ASK, ANSWER, SYSTEM = Message(**Q), Message(**A), Message("system", "Be brief.")
UNLEARNT = Message("assistant", "Never.", weight=0)
HUMAN, GPT = {"from": "human", "value": "Due?"}, {"from": "gpt", "value": "Friday."}
ABOUT = Message("user", "Due?\n\nThe note.")
CALL = Message("assistant", "", tool_calls=(ToolCall(Function("find", {"matter": "Venn"})),))
WRITTEN_CALL = {"name": "find", "arguments": '{"matter": "Venn"}'}
NOTE = "Met the tenant about the lease."


def parts(*texts):
    return [{"type": "text", "text": text} for text in texts]


SAME = [
    (
        (ASK, ANSWER),
        [
            {"messages": [Q, A, Q]},
            {"Messages": json.dumps([Q, A])},
            {"messages": [{"role": "system", "content": ""}, Q, A | {"tool_calls": None}]},
            {"messages": [Q | {"content": parts("Due?")}, A | {"content": parts("Friday.")}]},
            {"conversations": [HUMAN, GPT]},
            {"prompt": "Due?", "completion": "Friday.", "text": "other", "approved": True},
            {"prompt": [Q], "completion": [A]},
            {"prompt": "Due?", "chosen": "Friday.", "rejected": "Friday."},
            {"instruction": "Due?", "input": "", "output": "Friday.", "text": "## Due? ## Friday."},
            {" Question": "Due?", "ANSWER": "Friday.", "id": 4},
            {"Q": "Due?", "A": "Friday."},
        ],
    ),
    (
        (ASK, Message(**BAD, label=False, correction=ANSWER)),
        [
            {"conversations": [HUMAN], "chosen": GPT, "rejected": BAD},
            {"prompt": "Due?", "chosen": "Friday.", "rejected": "Never."},
            {"prompt": [Q], "chosen": [A], "rejected": [BAD], "score_chosen": 8},
            {"prompt": "Due?", "chosen": [Q, A], "rejected": [Q, BAD]},
            {"chosen": json.dumps([Q, A]), "rejected": json.dumps([Q, BAD])},
            {"messages": [Q, A], "rejected_response": "Never."},
            {"messages": [Q, BAD], "chosen": "Friday.", "rejected": "Never."},
            {"prompt": "Due?", "completion": "Never.", "correction": "Friday."},
            {"question": "Due?", "answer": "Never.", "Corrected answer": "Friday.", "rating": -1},
            {"messages": [Q, BAD | {"feedback": {"value": "bad", "correction": "Friday."}}]},
        ],
    ),
    (
        (ASK, Message(**A, label=True)),
        [
            {"prompt": "Due?", "completion": "Friday.", "text": "other", "label": True},
            {"prompt": [Q], "completion": [A], "label": True},
            {"conversations": [HUMAN, GPT], "kto_tag": True},
            {"messages": [Q, A | {"rating": "thumbs_up"}]},
        ],
    ),
    (
        (ASK, Message(**A, weight=0), ASK, Message(**BAD, label=False)),
        [
            {"prompt": [Q, A, Q], "completion": [BAD], "label": False},
            {"messages": [Q, A, Q, BAD], "kto_tag": "FALSE"},
            {"messages": [Q, A | {"weight": 0}, Q, BAD | {"disliked": True}]},
        ],
    ),
    (
        (ABOUT, ANSWER),
        [
            {"instruction": "Due?", "input": "The note.", "output": "Friday."},
            {"instruction": "Due?", "context": "The note.", "response": "Friday."},
            {"question": "Due?", "text": "The note.", "answer": "Friday."},
            {"messages": [Q | {"content": parts("Due?\n\n", "The note.")}, A]},
        ],
    ),
    (
        (SYSTEM, ASK, ANSWER),
        [
            {"system": "Be brief.", "conversations": [HUMAN, GPT]},
            {"system_prompt": "Be brief.", "question": "Due?", "response": "Friday."},
            {"messages": [{"role": "developer", "content": "Be brief."}, Q, A]},
        ],
    ),
    (
        (ASK, ANSWER, ASK, ANSWER),
        [{"history": [["Due?", "Friday."]], "instruction": "Due?", "output": "Friday."}],
    ),
    (
        (ASK, UNLEARNT, ASK, ANSWER),
        [
            {"messages": [Q, BAD | {"weight": 0}, Q, A | {"weight": 1.0}]},
            {"messages": [Q, BAD | {"train": False}, Q, A]},
            {"prompt": [Q, BAD, Q], "completion": [A]},
        ],
    ),
    (
        (ASK, Message("assistant", "Friday.", "Hm")),
        [
            {"messages": [Q, A | {"thinking": "Hm"}]},
            {"messages": [Q, A | {"content": [{"type": "thinking", "thinking": "Hm"}, "Friday."]}]},
            {"question": "Due?", "reasoning": "Hm", "answer": "Friday."},
        ],
    ),
    (
        (ASK, CALL, Message("tool", "9 June"), ANSWER),
        [
            {
                "messages": [
                    Q,
                    {
                        "role": "assistant",
                        "content": None,
                        "tool_calls": [{"function": WRITTEN_CALL}],
                    },
                    {"role": "tool", "content": "9 June"},
                    A,
                ]
            },
            {
                "conversations": [
                    HUMAN,
                    {"from": "function_call", "value": json.dumps(WRITTEN_CALL)},
                    {"from": "observation", "value": "9 June"},
                    GPT,
                ]
            },
        ],
    ),
]


@pytest.mark.parametrize(("messages", "row"), [(k, row) for k, rows in SAME for row in rows])
def test_a_layout_gives_its_chat_which_reads_back_as_itself(messages, row):
    assert from_fields(row) == Chat(messages)
    assert from_fields(json.loads(msgspec.json.encode(Chat(messages)))) == Chat(messages)


@pytest.mark.parametrize(
    ("row", "reason"),
    [
        ({"prompt": " ", "completion": "Friday."}, "no prompt"),
        ({"question": "Due?", "choices": ["May", "June"], "answer": "B"}, "choices"),
        ({"messages": [A]}, "no prompt"),
        ({"question": "Due?", "answer": ""}, "no completion"),
        ({"messages": [Q, A | {"content": " "}, Q, A]}, "empty answer"),
        ({"messages": [Q, A | {"weight": 0}]}, "no answer"),
        ({"messages": [Q, A | {"weight": 0.5}]}, "weight"),
        ({"messages": [Q | {"role": "judge"}, A]}, "unknown role"),
        ({"messages": [Q | {"content": [{"type": "image"}]}, A]}, "not text"),
        ({"messages": [Q, A], "images": ["a.png"]}, "not text"),
        ({"messages": [Q, A | {"train_detail": [{"train": False}]}]}, "part of an answer"),
        ({"messages": [Q, A | {"tool_calls": [{"function": {}}]}]}, "tool call"),
        ({"prompt": "Due?", "completion": "Never.", "approved": False}, "bad answer"),
        ({"messages": [Q, BAD], "kto_tag": False, "flagged": True}, "bad answer"),
        ({"messages": [Q, BAD], "liked": 0}, "bad answer"),
        ({"messages": [Q, A], "tools": "[" + '{"a":' * 40 + "1" + "}" * 40 + "]"}, "nested"),
    ],
)
def test_what_would_be_misread_is_named(row, reason):
    with pytest.raises(Unusable, match=reason):
        from_fields(row)


def test_the_one_column_of_prose_is_read_and_two_need_a_choice():
    row = {"Date": "4 March 2024", "Address": "Flat 4, 12 Mill Road, Leeds", "Notes": NOTE}
    assert for_table([row])(row) == Text(NOTE)
    row["Advice"] = "Write to the landlord today."
    with pytest.raises(Unusable, match=r"`date`, `address`, `notes`, `advice`.*--column"):
        for_table([row])
    assert for_table([row], ["advice"])(row) == Text(row["Advice"])
    assert for_table([row], ["Notes", "Advice"])(row) == Text(f"{NOTE}\n\n{row['Advice']}")


@pytest.mark.parametrize(
    "row",
    [
        {"text": NOTE, "conversation": "c-17", "output": ["a.pdf"]},
        {"date": "4 March", "conversation": NOTE},
    ],
)
def test_an_everyday_word_is_not_taken_for_a_layout(row):
    assert for_table([row])(row) == Text(NOTE)


@pytest.mark.parametrize("row", [{"question": NOTE}, {"about": NOTE, "turns": [{"says": NOTE}]}])
def test_a_part_of_an_unknown_layout_is_not_taken_for_prose(row):
    with pytest.raises(Unusable, match="no one column"):
        for_table([row])


def test_every_string_of_a_chat_can_be_replaced():
    call = {"id": "c1", "function": {"name": "find", "arguments": {"who": ["Venn"], "no": 12}}}
    calling = {"role": "assistant", "reasoning": "Hm", "tool_calls": [call]}
    reply = {"role": "tool", "tool_call_id": "c1", "name": "find", "content": "June"}
    row = {"system": "Be brief.", "messages": [Q, calling, reply, A], "tools": [{"name": "find"}]}
    chat = from_fields(row)
    found = strings(chat)
    assert found[:2] == [("instruction", "Be brief."), ("turn", "Due?")]
    assert with_strings(chat, [text for _, text in found]) == chat
    hidden = msgspec.json.encode(with_strings(chat, [f"x{n}" for n in range(len(found))])).decode()
    written = ["brief", "Due", "Hm", "c1", "find", "who", "Venn", ":12", "June", "Friday"]
    assert not any(word in hidden for word in written)


@pytest.mark.parametrize(
    ("row", "question"),
    [
        ({"inputs": NOTE, "targets": "Friday."}, NOTE),
        ({"instruction": "Due?", "document": NOTE, "output": "Friday."}, f"Due?\n\n{NOTE}"),
        ({"instruction": "Due?", "document": "lease.pdf", "output": "Friday."}, "Due?"),
    ],
)
def test_a_question_keeps_what_it_is_about(row, question):
    assert for_table([row])(row) == Chat((Message("user", question), ANSWER))


def test_an_answer_marked_as_without_loss_is_not_learnt():
    chat = from_fields({"messages": [Q, BAD | {"loss": False}, Q, A]})
    assert chat == Chat((ASK, UNLEARNT, ASK, ANSWER))
