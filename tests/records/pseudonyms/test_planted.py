"""Each kind of identifier is planted in each layout, and none is left."""

import random
import re
import textwrap

import pytest

from splitlap.records.pseudonyms.shapes import TAKEN, claims_on

# Each # is a random digit. What is in braces must go.
FIELDS = {
    "date of birth": ["{March} {1#}, {19##}", "{04/2#/19##}", "{2#} {July} {19##}"],
    "address": ["{19##} {Alder} Court", "{4##} West {Alder} {Brook} Trail", "{7###} Route {6#}"],
    "postcode": ["{LS#} {4QT}", "{432#7}"],
    "phone": ["{614} {555} {01##}", "({212}) {555-01##}", "{0113} {496} {0###}"],
    "e-mail": ["{o.venn##@example.com}"],
    "account number": ["{7###}", "{3###1} {8###1}", "****{5###}"],
    "case number": ["{2#} {CF} {1##}", "{202#-DR-4###}", "{1:2#-cv-0####}"],
    "SSN": ["{4##-1#-7###}", "***-**-{7###}"],
}


def prose(fields):
    return " ".join(f"The witness said that her {label} is {value}." for label, value in fields)


def form(fields, draw):
    blank = draw.choice(["_" * draw.randint(1, 30), " " + "." * 50 + " ", " " * 9])
    return "\n".join(f"{label.capitalize()}:{blank}{value}{blank}" for label, value in fields)


def caption(fields, draw):
    return "\n".join(f"{'Plaintiff,':24})   {label.title()}: {value}" for label, value in fields)


def wrapped(fields, draw):
    return textwrap.fill(prose(fields), draw.randint(50, 80), break_on_hyphens=False)


def transcript(fields, draw):
    lines = ["Q.  What did she say?", *f"A.  {wrapped(fields, draw)}".split("\n")]
    return draw.choice(["\n", "\n\n"]).join(f"{n:2}   {x}" for n, x in enumerate(lines, 1))


@pytest.mark.parametrize("layout", [form, caption, wrapped, transcript])
def test_no_planted_identifier_is_left(layout):
    for seed in range(60):
        draw = random.Random(seed)
        fields = [
            (label, "".join(draw.choice("123456789") if x == "#" else x for x in draw.choice(each)))
            for label, each in draw.sample(list(FIELDS.items()), len(FIELDS))
        ]
        assert not left_of(layout(fields, draw))


@pytest.mark.parametrize(
    "marked",
    [
        "Date of birth (if under 21): {6 June 2011}",
        "Date of birth of tenant 2: {6 June 1971}",
        "Age/DOB: 53 / {06/06/1971}",
        "Date and place of birth: the county's general hospital, north of the river, {6 June 1971}",
        "Q. When were you born, ma'am?\nA. {June 6th of 1971}.",
        "Phone: ({614}) {555} - {0171}, or {614} • {555} • {0172}",
        "SSN: {404} \u2013 {17} \u2013 {7712}",
        "Heir {404-17}- {7712} served",
        "He rents {31/2} Alder Crescent.",
        "It is at {31} The {Alders}, {Otley}, {LS21 4QT}.",
        "It is at {7-9} {Alder Yard}, Leeds {LS2 4QT}.",
        "Write to 410 Alder St. #{7C}, or P.O. Drawer {2210}.",
    ],
)
def test_an_identifier_goes_however_a_form_or_a_speaker_puts_it(marked):
    assert not left_of(marked)


def left_of(marked):
    text, planted = "", []
    for at, piece in enumerate(re.split("[{}]", marked)):
        planted += [(len(text), piece)] * (at % 2)
        text += piece
    states = claims_on(text, "").states
    return [x for at, x in planted if set(states[at : at + len(x)]) != {TAKEN}]
