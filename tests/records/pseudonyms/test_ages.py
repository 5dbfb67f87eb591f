"""A surrogate birth fits a stated age, or else childhood or adulthood, and tells no more."""

import random
import re
from datetime import date, datetime, timedelta

import pytest

from splitlap.records.pseudonyms.ages import UNDATED

KEYS = [bytes([n]) for n in range(40)]
LAYOUTS = ["%d %B %Y", "%B %d, %Y", "%Y-%m-%d", "%d/%m/%Y", "%m/%d/%Y"]
WORDINGS = [
    "She was born on <{born}>. How old was she on <{on}>?|{age}",
    "DOB <{born}>. Give her age at the hearing of <{on}>.|She had reached {age} by then.",
    "He was born on <{born}>. On <{on}>, aged {age}, he was hurt.",
    "The {age}-year-old, born <{born}>, was seen on <{on}>.",
    "Name\tDOB\tSeen\tAge\nx\t<{born}>\t<{on}>\t{age}",
    'DOB <{born}>, seen on <{on}>. Give it as JSON.|{{"age": {age}}}',
]


def age(born, on):
    return on.year - born.year - ((on.month, on.day) < (born.month, born.day))


def dates_in(text, layout):
    return [datetime.strptime(each, layout).date() for each in re.findall("<(.*?)>", text)]


@pytest.mark.parametrize("wording", WORDINGS)
def test_a_stated_age_fits_the_surrogate_birth(replace, wording):
    draw, unchanged = random.Random(wording), 0
    for key in KEYS:
        on, layout = date(1990, 1, 1) + timedelta(draw.randrange(15_000)), draw.choice(LAYOUTS)
        born = on - timedelta(draw.randrange(1, 35_000))
        text = wording.format(born=f"{born:{layout}}", on=f"{on:{layout}}", age=age(born, on))
        new, same = dates_in(replace(*text.split("|"), key=key), layout)
        assert (same, age(new, on)) == (on, age(born, on)), text
        unchanged += new == born
    assert unchanged <= 1  # by chance


def test_two_births_of_one_year_each_keep_their_age(replace):
    text = "On <1 June 2020> one, born <3 February 2010>, was 10. One, born <9 July 2010>, was 9."
    for key in KEYS:
        on, *births = dates_in(replace(text, key=key), LAYOUTS[0])
        assert [age(born, on) for born in births] == [10, 9]


@pytest.mark.parametrize("year", [1925, 1995, 2024, 2040])
@pytest.mark.parametrize("years", [1, 9, 17, 19, 45, 95])
def test_a_child_stays_a_child_and_an_adult_an_adult(replace, year, years):
    text = f"She was born on <20 March {year - years}>. It is heard on <15 June {year}>."
    for key in KEYS[:8]:
        drawn = age(*dates_in(replace(text, key=key), LAYOUTS[0]))
        assert drawn in (range(18) if years < 18 else range(18, 81))


def test_a_child_stays_a_child_in_a_document_with_no_date(replace):
    assert all(int(replace("DOB 20 March 2019", key=key)[-4:]) > 2008 for key in KEYS)


@pytest.mark.parametrize(
    ("text", "births"),
    [
        ("DOB {}. Heard on 15 June 2020.", ["20 March 1941", "14 May 1970", "3 July 2001"]),
        ("DOB {}. Heard on 15 June 2020.", ["20 March 2003", "14 May 2019"]),
        ("DOB {}. On 15 June 2020 we sent 10 of the 12 boxes.", ["20 March 2010", "14 May 2005"]),
        ("DOB {}. Aged 10 on 15 June 2020.", ["20 March 2010", "14 August 2009"]),
    ],
)
def test_births_that_the_text_does_not_tell_apart_get_the_same_draw(replace, text, births):
    for key in KEYS[:8]:
        assert len({replace(text.format(born), key=key) for born in births}) == 1


def test_an_age_of_three_digits_fits_too(replace):
    text = "She was born on <17 August 1921>, and died on <5 May 2024>, aged 102."
    assert age(*dates_in(replace(text), LAYOUTS[0])) == 102


def test_an_age_steers_the_birth_in_a_document_with_no_other_date(replace):
    texts = (replace("She was born on 4 May 1970, and is aged 43.", key=key) for key in KEYS)
    assert {UNDATED.year - int(re.search(r"\d{4}", text)[0]) for text in texts} == {43, 44}
