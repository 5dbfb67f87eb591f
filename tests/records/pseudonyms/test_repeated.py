"""An answer still fits its question once the numbers in both are replaced."""

import random
import re
from datetime import datetime, timedelta

import pytest

from splitlap.records.pseudonyms.pseudonymiser import BOUND

KEYS = [bytes([n]) for n in range(8)]


@pytest.fixture
def versions(replace):
    return lambda *texts: [replace(*texts, key=key).split("|") for key in KEYS]


@pytest.mark.parametrize(
    "marked",
    [
        "Invoice [7731] is unpaid. Which is unpaid?|[7731]",
        "Sort code [20-45-77] was given. Where do we pay?|To [20-45-77].",
        "Policy number [88-412] lapsed. Which lapsed?|[88-412]",
        "Is [7731] paid?|Invoice [7731] is not.",
        "Invoice [7731] came today, and we paid [7731] at once.",
        "Claim no. [482] was issued. What is the claim number?|It is [482].",
        "Claim no. [482] was issued. What is its number?|[482]",
        'Claim no. [482] was issued. Give it as JSON.|{"number": [482]}',
        "Ticket no. [482] was raised. What is the ticket number?|[482]",
        "Receipt number [4400] was lost. Give me the number.|[4400]",
        'Ticket no. [482] was raised. Give it as JSON.|{"ticket_number": [482]}',
        "Case No. [21-345] is stayed. Which case is stayed?|[21-345]",
        "She lives at [48] Cedar Road. What is the house number?|[48]",
        'She lives at [48] Cedar Road. Give it as JSON.|{"house_number": [48]}',
        "The account number is 4829[1736]. What are its last four digits?|[1736]",
        "He was born on 17 March [1962]. In what year was he born?|[1962]",
        "He was born on 17 March [1962]. In what year was that?|[1962]",
        'He was born on 17 March [1962]. Give it as JSON.|{"birth_year": [1962]}',
        "He was born on [17 March] 1962. When is his birthday?|[17 March]",
        "He was born on [17 March 1962]. Sum that up.|His life began on [17 March 1962].",
    ],
)
def test_a_value_has_one_surrogate_wherever_it_stands(versions, marked):
    real = re.findall(r"\[(.*?)\]", marked)[0]
    found = versions(*re.sub(r"[\[\]]", "", marked).split("|"))
    for texts in found:
        *_, last = re.findall(r"\d[\d-]*(?: [A-Z][a-z]+(?: \d+)?)?", texts[-1])
        assert "|".join(texts).count(last) >= 2
    assert sum(real in "".join(texts) for texts in found) <= 1  # by chance


@pytest.mark.parametrize(
    ("question", "answer"),
    [
        ("We are at 120 Cedar Road. How long is there to file a claim?", "120"),
        ("We are at 120 Cedar Road. What is the number of days?", "120"),
        ("We are at 120 Cedar Road. With no extension, how many days?", "120"),
        ("We are at 120 Cedar Road. Give it as JSON.", '{"refund": 120}'),
        ("We are at Flat 2. Options: 1) sue 2) wait. Reply with the option number.", "2"),
        ("We are at Flat 2. Options: 1) sue 2) wait. Pick one, and give its number.", "2"),
        ("We are at Flat 2. Options: 1) sue 2) wait. Which number is best?", "2"),
        ("We are at Flat 2. How many tenants? Reply with just the number.", "2"),
        ("We are at Flat 2. Is it valid, yes or no?", "No, the tenants are 2."),
        ("He was born on 3 April 2021. They parted on 4 March 2021. When?", "4 March 2021"),
        ("We are at 14 Cedar Road. Which claim can wait?", "One with 14 days left."),
        ("We are at 1040 Cedar Road. What do I file?", "Form 1040, and $1040 or 1040 dollars."),
        ("We are at 1983 Cedar Road. When was it built?", "1983"),
        ("We are at 1137 Cedar Road. Cite it.", "Smith v. Jones, 410 U.S. 1137 (1973)."),
        ("He was born on 17 March 1962. When did the Act pass?", "1962"),
        ("He was born on 17 March 1962 and hurt in 1962. In what year was he hurt?", "1962"),
        ("He was born on 17 March 1962. When is the hearing?", "17 March 2024"),
        ("He was born on 17 March 1962. When is his next birthday?", "17 March 2025"),
        ("The settlement was $48,500. Give it as JSON.", '{"amount": 48500}'),
        ("The settlement was 48,500 pounds. In digits?", "48500"),
        ("He took an offer of 48500. In digits?", "48500"),
        ("The settlement was £48500. In digits?", "48500"),
    ],
)
def test_a_number_that_is_no_identifier_stays_in_the_answer(versions, question, answer):
    assert {texts[1] for texts in versions(question, answer)} == {answer}


def test_so_does_a_count_of_three_digits_that_is_asked_for_as_a_number(versions):
    question = "We are at 120 Cedar Road. How many days? Reply with just the number."
    assert {texts[1] for texts in versions(question, "120")} == {"120"}


def test_a_date_that_may_be_a_rules_is_named(office):
    report = office.prepare(["She was born on 1 May 1960.", "Those born after 1978 pay."]).report
    assert report.skipped["notes.jsonl"][BOUND].places == ["line 2"]


@pytest.mark.parametrize("seed", range(12))
def test_births_keep_their_order_around_a_rules_date(versions, seed):
    days = random.Random(seed).sample(range(500 if seed % 2 else 9000), 3)
    real = [datetime(1960, 1, 1) + timedelta(each) for each in days]
    question = "It covers those born before <{}>. She was born on <{}>. He was born on <{}>."
    for (text,) in versions(question.format(*(f"{each:%d %B %Y}" for each in real))):
        drawn = [datetime.strptime(each, "%d %B %Y") for each in re.findall("<(.*?)>", text)]
        assert [*map(sorted(drawn).index, drawn)] == [*map(sorted(real).index, real)]


def test_a_birth_stays_on_its_side_of_a_rules_date(versions):
    question = "It covers those born before 6 April 1978. She was born on 19 May 1960. Is she in?"
    for text, _ in versions(question, "Yes"):
        bound, birth = re.findall(r"\d{4}", text)
        assert birth <= bound


@pytest.mark.parametrize(
    ("label", "value"), [("Flat", "12B"), ("Ref:", "AB/123"), ("Sort code", "20 45 77")]
)
def test_a_code_is_replaced_alike_without_its_label(versions, label, value):
    for question, answer in versions(f"{label} {value}", value):
        assert question == f"{label} {answer}" and answer != value


def test_an_age_still_fits_its_date_of_birth(versions):
    for question, answer in versions("She was born on 4 May 2010. Her age on 1 June 2020?", "10"):
        assert int(answer) in range(
            2019 - (year := int(re.search(r"\d{4}", question)[0])), 2021 - year
        )


@pytest.mark.parametrize(
    ("phone", "pattern", "form"),
    [
        ("07700 900123", r"0(\d+) (\d+)", r"+44 \1 \2"),
        ("07700 900123", r"0(\d+) (\d+)", r"+44\1\2"),
        ("+44 (0)20 7946 0958", r"\+44 \(0\)(.+)", r"0\1"),
        ("(555) 201-8834", r"\((\d+)\) (\d+)-(\d+)", r"+1 \1 \2 \3"),
        ("(555) 201-8834", r"\((\d+)\) (\d+)-(\d+)", r"+1\1\2\3"),
        ("(555) 201-8834", r"\(\d+\) (.+)", r"\1"),
        ("06 12 34 56 78", r"0(.+)", r"+33 \1"),
        ("555-201-8834", r"(.+)", r"1-\1"),
        ("087 123 4567", r"0(\d+) (\d+) (\d+)", r"+353\1\2\3"),
    ],
)
def test_a_phone_has_one_surrogate_however_it_is_dialled(versions, phone, pattern, form):
    for question, answer in versions(f"Ring {phone}", re.sub(pattern, form, phone)):
        assert phone[-6:] not in question
        assert answer == re.fullmatch(f"Ring {pattern}", question).expand(form)


@pytest.mark.parametrize(
    "text",
    [
        "Matter 48213 needs form 48213",
        "Patient 48213 is in Exhibit 48213",
        "Matter 48213 won $48213",
    ],
)
def test_a_reference_goes_though_a_form_or_a_sum_has_its_digits(replace, text):
    assert replace(text).count("48213") == 1


def test_a_sum_stays_in_the_question_too_but_an_account_of_its_digits_goes(replace):
    assert replace("Write 48500 out.", "$48,500") == "Write 48500 out.|$48,500"
    assert "48500" not in replace("Account no. 48500 holds $48,500.")


@pytest.mark.parametrize("layout", ["%Y-%m-%d", "%d/%m/%Y", "%m/%d/%y", "%B %d, %Y"])
@pytest.mark.parametrize("born", ["4 May 1980", "10 November 2010", "17 December 1962"])
def test_a_date_of_birth_has_one_surrogate_in_every_layout(versions, born, layout):
    def written(date):
        return datetime.strptime(date, "%d %B %Y").strftime(layout).replace(" 0", " ")

    for question, answer in versions(f"She was born on {born}", written(born)):
        assert born not in question
        assert answer == written(question.removeprefix("She was born on "))
