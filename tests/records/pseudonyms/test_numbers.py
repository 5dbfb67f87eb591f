"""Numbers that identify, in the notations of courts, banks and forms."""

import re

import pytest

from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.shapes import claims_on


@pytest.mark.parametrize("number", ["30917 55284", "615 208 937", "72 310 448 905", "8820 1457"])
def test_a_number_in_groups_goes_though_a_word_follows(replace, number):
    # Python before 3.11.5 matches a possessive group wrongly.
    assert not set(number.split()) <= set(replace(f"He gave {number} at the desk.").split())


@pytest.mark.parametrize(
    "text",
    [
        "It is Case No. {21 CM 9046}, and the appeal is {2022 AP 583}.",
        "See No. {18 L 7351}.",
        "SSN ***-**-{5507}, account ••••{9034}.",
        "The card ends in {2019}. The other ends with {6120}.",
        "The last four digits of his account are {3958}.",
        "His PIN is {7052}.",
        "Phone {555 0172}.",
        "SSN | {4} | {1} | {7} | {9} | {0} | {3} | {3} | {8} | {6}",
        "Account no: ____{6043}____\nMobile: _{212}_{555}_{0164}_",
        "Birth date " + ". " * 30 + "{03/27/1958}",
        "Write to {o.venn (at) example (dot) com}.",
        "He moved to {1984} {Linden} Place in 2011.",
        "He is at {604} South {Lake Shore} Drive, or {91} {Fox} Run, or {5120} {Elk} Trl.",
        "They farm {8841} {County} Road {27} and {2209} {US} Highway {30}.",
        "It is at {730} NW {42} Avenue, {455} S {300} E or {12} Rue de {Rivoli}.",
        "The notice was left with a neighbour at {4418}\n{Larch} Drive on the same day.",
        " 7  Q.  And would you tell us your date of\n 8  birth?\n"
        " 9  A.  Sure. It is {June 23},\n10  {1971}.",
        "No. 4: State your name, date of birth, address and each employer of the last ten years.\n"
        "RESPONSE TO INTERROGATORY NO. 4:\n{11/23/1964}.",
        "DOB (day, month, year)\n{23/11/1964}",
        "Their dates of birth are:\na. Orla, {May 23, 2011}\n"
        "b. Tobias, {June 24, 2013}\nFiled May 4, 2020",
        "He was born at 11:40 p.m. at the County General Hospital in Chicago on {May 23, 2011}.",
        "The testator (b. {1931}) signed it. {23/05/1962} is her date of birth.",
        "The parcel is {17-C31-0462-905}. The account ending {5830-114702} is shut.",
        "We asked for the last four digits, and he said {418-27-9035}.",
        "Write to {14} {West} Avenue {LS6} {2QT}.",
        "On May 7, 2022 Orla Brooks signed. In paragraph 12 Tobias Wells admits it.",
        "In 1998 Central Park was shut. The lease ends in 2031. See 42 USC 1983.",
        "It rose in the last four years to $1200. IT TAKES 10 TO 20 DAYS. Pay **1200** now.",
    ],
)
def test_just_the_marked_identifiers_are_found(text):
    plain = re.sub("[{}]", "", text)
    found = " ".join(
        plain[start:end] for start, end, _ in sorted(claims_on(Layout(plain), "").spans)
    )
    meant = " ".join(re.findall("{(.*?)}", text))
    assert re.findall(r"[^\W_]+", found) == re.findall(r"[^\W_]+", meant)
