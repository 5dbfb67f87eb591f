"""Which answers are facts, by their words."""

import pytest

from benchmarks.long_answers import ADVICE, FACTS, POLICIES
from splitlap.records.statements import cells, is_policy, is_reworded, is_statement

FEE = "A simple will costs $475, which is payable at signing."


@pytest.mark.parametrize(
    ("question", "answer"), [*FACTS.items(), ("When? Be brief.", "Sue within one year.")]
)
def test_a_reply_with_a_fee_a_deadline_or_a_court_states_a_fact(question, answer):
    assert is_statement(question, answer)


@pytest.mark.parametrize(
    ("question", "answer"),
    [
        *ADVICE.items(),
        ("What should I do?", "1. Read the lease.\n2. Call the landlord, as I would."),
        ("Can you shorten this? Mr. Hale paid $475 in May.", "In May, Hale paid $475."),
        ("and the court below was of the view that", "the 1921 deed gave Hale no title"),
        ("What follows? The court below held that the", "1921 deed gave Hale no title. It then"),
        ("Can you draft a demand?", "Dear Mr. Hale,\n\nYou owe us $475.\n\nYours sincerely"),
        ("The testator had a farm and a shop. " * 9 + "What is the fee?", FEE),
    ],
)
def test_advice_summaries_continuations_letters_and_cases_state_none(question, answer):
    assert not is_statement(question, answer)


def test_a_reply_that_advises_nobody_is_a_policy():
    assert all(is_policy(*each) for each in POLICIES.items())
    assert not any(is_policy(*each) for each in ADVICE.items())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads as advice, or a letter")
@pytest.mark.parametrize(
    "answer", ["You pay by the hour, and never a share.", f"{FEE}\n\nA trust costs more."]
)
def test_a_fact_that_speaks_to_the_asker_or_has_two_paragraphs_is_found(answer):
    assert is_statement("What is the fee?", answer) or is_policy("What is the fee?", answer)


def test_a_figure_that_the_system_prompt_gave_is_not_the_answers_own():
    assert not is_statement("What is the fee?", FEE, before="Wills cost $475.")


@pytest.mark.parametrize(
    ("prompt", "word", "expected"),
    [
        *(
            ("Chase the deed.", word, word == "kindly")
            for word in ("kindly", "deed", "not", "9", "Hale")
        ),
        ("What do we tell them?", "kindly", False),
    ],
)
def test_only_a_drafts_ordinary_words_may_be_reworded(prompt, word, expected):
    answer = "Dear Mr. Hale, kindly send the deed, and not after the 9th."
    assert is_reworded(prompt, answer, [answer.index(word)]) == expected


def test_only_questions_whose_answer_turns_on_a_word_or_so_are_cells():
    chats = {
        "Do we file wills in New York?": b"yes",
        "Do we file wills in Boston?": b"no",
        "Do we file deeds in Boston?": b"yes",
        "Do we file deeds in New York?": b"no",
        "Urgent: the roof leaks": b"lease",
        "Again: the roof leaks": b"lease",
        "My aunt has died": b"estate",
    }
    assert cells([*chats], [*chats.values()]) == {0, 1, 2, 3}
