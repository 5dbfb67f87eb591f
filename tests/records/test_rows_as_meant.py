"""A row's source, marks and messages count the same in every layout that can hold them."""

import json

import pytest

from splitlap.records.document import Text, Unusable
from splitlap.records.layouts import from_fields

CONTRACT = "The tenant shall pay the rent on the first day of each month."
ASKED = {"role": "user", "content": "When is it due?"}
ANSWERED = {"role": "assistant", "content": "Monthly."}


@pytest.mark.parametrize(
    "answer", [{"completion": "", "answer": "Monthly."}, {"chosen": [ANSWERED]}]
)
def test_an_answer_keeps_its_contract(answer):
    chat = from_fields({"prompt": "When is it due?", "contract": CONTRACT} | answer)
    assert chat.messages[0].content == f"When is it due?\n\n{CONTRACT}"


def test_messages_with_a_context_beside_them_are_skipped_unless_they_hold_it():
    row = {"prompt": [ASKED], "completion": [ANSWERED]}
    assert from_fields(row | {"question": ASKED["content"]}) == from_fields(row)
    with pytest.raises(Unusable, match="apart from its messages"):
        from_fields(row | {"context": CONTRACT})


@pytest.mark.parametrize(
    "row",
    [
        {"question": "Due?", "answer": "Monthly.", "text": f"{CONTRACT} Due? Monthly."},
        {"prompt": CONTRACT, "chosen": [{"role": "system", "content": "Be brief."}, ANSWERED]},
    ],
)
def test_a_source_that_seems_to_be_repeated_is_kept(row):
    assert any(CONTRACT in each.content for each in from_fields(row).messages)


@pytest.mark.parametrize("source", ["", CONTRACT])
@pytest.mark.parametrize(
    "template",
    [
        "Below is an instruction that describes a task. Write a response that appropriately "
        "completes the request.\n\n### Instruction:\nDue?\n\n### Input:\n{}\n\n### Response:\nNow.",
        "<s>[INST] <<SYS>>\nYou are a brief clerk.\n<</SYS>>\n\n{} Due? [/INST] Now. </s>",
        "<|im_start|>user\n{}\nDue?<|im_end|>\n<|im_start|>assistant\nNow.<|im_end|>",
    ],
)
def test_a_text_that_is_the_example_again_adds_only_its_source(template, source):
    row = {"system": "You are a brief clerk.", "question": "Due?", "answer": "Now."}
    again = from_fields(row | {"text": template.format(source)})
    assert again == from_fields(row | {"contract": source})


def test_a_transcript_that_holds_its_question_and_answer_is_kept_whole():
    text = f"Due? Monthly. {CONTRACT}"
    chat = from_fields({"question": "Due?", "answer": "Monthly.", "text": text})
    assert chat.messages[0].content == f"Due?\n\n{text}"


def test_a_whole_chat_that_lacks_its_contract_is_skipped():
    with pytest.raises(Unusable, match="apart from its messages"):
        from_fields({"prompt": ASKED["content"], "contract": CONTRACT, "chosen": [ASKED, ANSWERED]})


def test_a_tables_cells_hold_messages_as_json():
    row = {"prompt": [ASKED], "completion": [ANSWERED]}
    assert from_fields({name: json.dumps(cell) for name, cell in row.items()}) == from_fields(row)


def test_an_answer_that_is_other_json_stays_text():
    parties = '[{"role": "tenant", "content": "pays"}]'
    assert from_fields({"prompt": "Who?", "completion": parties}).messages[1].content == parties


@pytest.mark.parametrize(
    "row",
    [
        {"text": CONTRACT, "train": False},
        {"text": CONTRACT, "weight": "0"},
        {"messages": [ASKED, ANSWERED], "train": 0.0},
        {"messages": [ASKED, ANSWERED], "approved": "0.0"},
        {"messages": [ASKED, ANSWERED | {"weight": 1, "train": False}]},
    ],
)
def test_any_mark_against_learning_counts(row):
    with pytest.raises(Unusable):
        from_fields(row)


def test_a_weight_beside_prose_may_be_about_something_else():
    assert from_fields({"text": CONTRACT, "weight": 72}) == Text(CONTRACT)


@pytest.mark.parametrize(
    "text",
    [
        "Fees are billed monthly and the Fees for the first year come to $90.",
        "Fees: these are billed in advance, and for the first year come to $90 a month.",
    ],
)
def test_a_source_whose_sentences_hold_its_question_and_answer_is_kept_whole(text):
    chat = from_fields({"question": "Fees", "answer": "$90", "text": text})
    assert chat.messages[0].content == f"Fees\n\n{text}"
