"""Each kind of identifier is planted in each layout, and none is left."""

import random
import re
import textwrap

import pytest

from splitlap.records.pseudonyms.cells import Layout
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


def still(text):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its sense would tell")
    return pytest.param(text, marks=mark)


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
        "He has a {23 CF 1187} case. His plate is {19 FAR 2210}.",
        "Q. Where do you live?\nA. {5120} {Coyote} Pass.\nHome: {610} {Safe Harbor} Cove",
        "She lives at {414} {Safe} Harbor. He moved to {14} {Trust} Estate.\n{414} {Safe} Harbor",
        "{14} {Safe Harbor}\n{Dayton}, OH {45402}",
        "Name,Birth day,Birth month,Birth year,Joined\nIda,{17},{August},{1979},2021",
        "| Name | Birth year | Joined |\n|---|---|---|\n| Ida | {1979} | 2021 |",
        "| Ida Venn | {07/23/1968} |\n|---|---|\n| Name | Date of birth |",
        "Ida Venn,{07/23/1968}\nName,Date of birth",
        "Phone,{020 7946 0958},Matter type,Eviction",
        "Item,Applicant,Respondent\nDOB,{1984-05-19},{1982-10-07}",
        "Date\tEvent\n{03/02/2014}\tIda born\n{05/06/2016}\tBirth of Tom\n08/08/2022\tParted",
        "Item\tDate received\nThe child's date of birth is\t{11/03/2014}",
        "Twins\tDOB {4/5/2010}\t{5/5/2010}\nBirthdays\tIda Venn\t{18/06/1994}\t{18/08/1983}",
        "Court\tDate filed\nLeeds\t1/2/2020\nSex\tBorn in Ohio on\nF\t{03/02/2014}",
        "Child\tDate of Birth mm/dd/yyyy\tHome\nIda\t{06/06/2011}\tMother",
        "Child\tDate of birth if under 18\tHome\nIda\t{06/06/2011}\tMother",
        "Child\tDOB & Age\tHome\nIda\t{06/06/2011}\tMother",
        "She lives at {120} {Long} Branch now, and he has {14} {Tolworth} Common.",
        "{12} {Green} Estate\nLeeds {LS2 4QT}\n{7} {Long} Wall, Otley",
        "It is at {31} The {Alders}, {Otley}, {LS21 4QT}.",
        "It is at {7-9} {Alder Yard}, Leeds {LS2 4QT}.",
        "Write to 410 Alder St. #{7C}, or P.O. Drawer {2210}.",
        "PIN\n{7302}\nApt\n{7C}\nBadge\n{583}",
        "Inmate:\t{7302}\nUnit\t{7C}",
        "Work\tBorn\tPIN\nNurse\t{03/11/1971}\t{7302}",
        "It is at {410} {Alder} Avenue, {New York}, NY {10017}.",
        "It is at {410} {Alder} Street, {Salt Lake City}, UT {84101}.",
        "Date of birth of the tenant who gives this notice to quit\t{6 June 1971}",
        "Children and dates of birth\tIda, {6 June 2011} Tom, {2 May 2013} Orla, {9 July 2015}",
        "Q. When were you born, if you recall?\nA. {June 6, 1971}.",
        "She is at {3/52} {Alder} Court.",
        "Q. What year were you born?\nA. {1971}.",
        "Phone: {800} - {450} - {1200}",
        "Q. May I have your full name and date of birth?\nA. Ida Venn, {June 6, 1971}.",
        "Q. When were you born?\nA. {6-6-71}.\nQ. And your son's?\nA. {5-2-99}.",
        "They have Apt.{7C}, Apt. {PH3}, Apt. {11-F} and Flat {4/1}.",
        "Name\tDate of birth\n\tMonth\tDay\tYear\nIda\t{06}\t{16}\t{1971}",
        "Ida Venn {06/06/1971} Nurse\nName Date of birth Work",
        "She has Apt. {F}.",
        "Child\tBirth\nName\tDate\nIda\t{06/06/2011}\nIvo\tDate pending\nTom\t{02/05/2013}",
        "Last name, date of birth?\nVenn, {06/06/1971}.",
        "Birth\nChild\t\t\tSchool\n\tDate\tPlace\nIda\t{06/06/2011}\tOhio\tNorth",
        "Staff Birth Hire\nName Date Date\nIda {06/06/1971} 02/05/2013",
        still("Birth Hire\nName Date Date Pay Grade\nIda {06/06/1971} 02/05/2013 900 B"),
        "Q. Good. And his date of birth?\nA. {June 6, 1971}.",
        "Q. Address and date of birth?\nA. {June 6, 1971}.",
        "Q. Very well. Her birthday?\nA. {June 6, 1971}.",
        "Q. When is the older boy's birthday?\nA. {June 6, 2011}.",
        "THE COURT: When were you born?\nMS. DAY: Tell her.\nTHE PETITIONER: {June 6, 1971}.",
        "Q. When were you born?\nMS. DAY: May we seal this page?\nA. {June 6, 1971}.",
        "Q. When were you born?\nTHE INTERPRETER: Excuse me.\nA. {June 6, 1971}.",
        "Child\tBorn\nIda\t{06/06/2011}\nIvo\tNo date\nTom\t{02/05/2013}",
        "Parent\tBorn\nIda\t{06/06/1971}\nChild\tDate\nTom Venn\t{02/05/2013}",
        "Sex\tBorn\n/s/ Ida\t06/06/2023\nSignature\tDate\nFemale\t{02/05/1973}\nSex\tBorn",
        "Ida Venn\t{06/06/1971}\nName of applicant\tDate of birth",
        "Birth\nDate\tTime\n{06/06/2011}\tNoon",
        "Q. For our file, may we have his date of birth?\nA. {June 6, 1971}.",
        "Q. So, Mr. Venn, when is her birthday?\nA. {June 6, 1971}.",
        "Q. State her date of birth, Mrs. Venn.   09:31:07\nA. {June 6, 1971}.",
        "9:30\tQ. Give your date of birth. A. It is {6 June 1971}.",
        "Parent\tBorn\nFather\tIda {06/06/2011}, Tom {02/05/2013}",
        "Sons (with dates of birth)\tIvo, {06/06/2011} Tom, {02/05/2013}",
        "Bank\tAccount no.\nFirst\t{7302}; {6618}",
        "PIN\t{7302}; {6618}",
        "Child\tBorn\nIda\tDate unknown\nTom\t{02/05/2013}",
        "Q. What is his date of birth?\nMR. VENN: Objection.\nA. {June 6, 1971}.",
        "Q. When was he born? MS. O'DAY: Form.\nTHE COURT: Overruled.\nTHE WITNESS: {6/6/1971}.",
        "1  Q. When was he born?\n2  MR. VENN: Objection, asked at\n3  page 12.\n4  BY MS. DAY:\n"
        "5  Q. You can answer.\n6  A. {June 6, 1971}.",
    ],
)
def test_an_identifier_goes_however_a_form_or_a_speaker_puts_it(marked):
    assert not left_of(marked)


@pytest.mark.parametrize(
    "marked",
    [
        "On {6/17} Judge Hill ruled. It moved to {7/11} Housing Court.",
        "Rang the tenant {6/17} about road works.",
        "He holds {1/4} interest Alder Street property.",
        "The bands are {200 - 400 - 2000} units, for {120 · 240 · 1100}.",
        "See pages {214 - 219 2016} edition.",
        "DOB: not provided. The tenant took the keys and moved in on {June 6, 2023}.",
        still("DOB: not provided. The tenant moved in on {June 6, 2023}."),
        "He forgot her date of birth and will ring us later today. Time to answer: {06/06/2023}.",
        "Date of birth: ______ Signed by the tenant before the clerk of the court on {6 June 2023}",
        "Q. When was it let, before Ida was born, or after?\nA. On {June 6, 2019}.",
        "Q. When was he born?\nA. No idea.\nQ. And hired?\nMR. VENN: Form.\nA. {June 6, 2019}.",
        "Q. When was he born?\nMR. VENN: Form.\nQ. Withdrawn. When did he go?\nA. {June 6, 2019}.",
        "Month\tRent\nMay June July\t{810}; {835}; {1160}",
        "Name\tBorn\nIda\t06/06/1971\nLandlord\tDate of notice\nNone\t{02/05/2023}",
        "Q. Give her date of birth. A hearing on that very question is now set for {6 June 2023}.",
        "Hearing List {06/06/2023}\nName Date of birth Work",
        "THE COURT: When were you born?\nTHE DEFENDANT: 6/6/71.\nTHE COURT: Go on.\n"
        "THE DEFENDANT: I took it on {June 6, 2019}.",
        "Q. When were you born?\nMR. VENN: Form.\nTHE COURT: When did you go?\nA. {June 6, 2019}.",
        "Q. Was it her birthday?\nA. No, it was {June 6, 2019}.",
        "Q. When was the birthday party?\nA. On {June 6, 2019}.",
        "Q. When is her next birthday?\nA. On {June 6, 2029}.",
        "Name\tBorn\nIda\t06/06/1971\nLandlord\tDate\nNone\t{02/05/2023}",
        "Name\tBorn\nIda\t06/06/1971\nLandlord\tEnd date:\nNone\t{02/05/2023}",
        "Name\tBorn\nIda\t06/06/1971\nLandlord\tDate of notice (d/m/y)\nNone\t{02/05/2023}",
        "| Name | Born |\n| Ida | 6/6/71 |\n| Agent | Date served |\n| None | {02/05/2023} |",
        "Birth Mother\nSignature Date\nIda Venn {06/06/2023}",
        "Birth Mother\nDate Name\n{06/06/2023} Ida Venn",
        "Birth\nDate\tEvent\n{06/06/2023}\tDischarged",
        still("Birth\nDate\tNote\n{06/06/2023}\tDischarged"),
        "Birth Center Visits\nDate Name Purpose\n{06/06/2023} Ida Venn Audit",
        "Q. When was the birthday trip?\nA. On {June 6, 2019}.",
        "Q. Her birthday?\nMS. DAY: Sealed.\nTHE COURT: The date of the sale?\nA. {June 6, 2019}.",
        "Q. Her birthday?\nMS. DAY: Sealed.\nTHE COURT: Tell me what you did.\nA. On {6/6/2019}.",
        still("Q. Did anyone verify DOB before the transfusion?\nA. On {June 6, 2019}."),
        still("Q. Was the wrong birthdate ever fixed?\nA. On {June 6, 2019}."),
        "Birth Records\nName Date Pages\nMercy {06/06/2023} 12",
        "Birth Injury Timeline\nDate Event Source\n{06/06/2023} Scan Chart",
        "Staff Birth Hire\nName Date Date\nIda 06/06/1971 {02/05/2013}",
        "He left the apartment {6/17/2023}.",
        "{1 Real} Estate\nIt is sold.\n{2 Safe} Harbor\nThe margin is {250 Basis} Points a year.",
        "Schedule {2 Real} Estate\nSection {512 Safe} Harbor",
        "Date\tEvent\n03/02/2014\tIda born\n{08/08/2022}\tParties separated",
        "Document\tDate received\nBirth certificate\t{11/03/2024}",
        "Name\tBirth year\tJoined\nIda\t1979\t{2021}",
        "Item,Debit,Credit,Total\nRent,{450},{900},{1350}",
        "The trial period ends in {120} days, under {12 VAC 30}.",
        still("It is a {2018 RAM 1500}."),
        still("{8 Lost} Keys"),
        still("Hours billed, by type of work\nCase\n{1200}"),
        still("Inspected {6/17} Alder Street with the tenant."),
        still("We took her date of birth by phone. Next hearing: {June 6, 2023}."),
    ],
)
def test_what_only_resembles_an_identifier_stays(marked):
    assert not [piece for piece, states in states_of(marked) if TAKEN in states]


def left_of(marked):
    return [piece for piece, states in states_of(marked) if states != {TAKEN}]


def states_of(marked):
    text, planted = "", []
    for at, piece in enumerate(re.split("[{}]", marked)):
        planted += [(len(text), piece)] * (at % 2)
        text += piece
    states = claims_on(Layout(text), "").states
    return [(x, set(states[at : at + len(x)])) for at, x in planted]
