"""Laying text out as a table hides no birth and no number from the patterns."""

import random
import re

import pytest

from splitlap.records.pseudonyms.shapes import claims_on

IDENTIFIERS = [
    "PIN ####",
    "Flat ###",
    "Claim ####",
    "Account number ###000",
    "## Elm Street",
    "## Long Meadow Road",
    "sort code ## ## ##",
    "### ### ####",
    "0#### ######",
    "#### #000 #### ####",
    "QQ ## ## ## C",
    "## cv ####",
    "plate ABC ####",
    "born # May 19##",
    "DOB September 19##",
]
FILLERS = ["Rent", "paid", "x", "Yes", "see file"]
BIRTH_HEADINGS = ["DOB", "Born", "Date of birth", "Date of Birth of Child", "D.O.B.", "Birth date"]


def left_of(text):
    """Its words and figures that no pattern takes."""
    for start, end, _ in claims_on(text, "").spans:
        text = text[:start] + " " * (end - start) + text[end:]
    return re.findall(r"\w+", text)


@pytest.mark.parametrize("seed", range(8))
def test_what_is_found_across_spaces_is_found_across_cells(replace, seed):
    draw = random.Random(seed)
    for shape in IDENTIFIERS * 2:
        identifier = re.sub("#", lambda _: draw.choice("3456789"), shape)  # so no year
        line = " ".join([*draw.sample(FILLERS, draw.randrange(3)), identifier, "x"])
        row = re.sub(" ", lambda _: draw.choice([" ", "\t", "\t" * 7, " \t ", " | "]), line)
        assert len(left_of(line)) < len(line.split())
        assert set(left_of(row)) <= set(left_of(line)), row
        assert re.findall("[\t|]", replace(row)) == re.findall("[\t|]", row)


@pytest.mark.parametrize("seed", range(8))
def test_a_birth_goes_unless_it_stands_under_another_heading(seed):
    draw = random.Random(seed)
    for _ in range(40):
        birth = draw.choice(BIRTH_HEADINGS)
        headings = draw.sample([birth, "Seen", "Home", "", ""], 5)
        lines, seen = ["\t".join([draw.choice(["Name", ""]), *headings]).rstrip()], 0
        for _ in range(draw.randint(1, 5)):
            cells = [draw.choice(["", "none"]) for _ in range(6)]
            date = draw.choice(["4 May 2010", "1/2/2010", "2010-03-04"])
            places = [at for at, each in enumerate([*headings, ""]) if each in (birth, "")]
            cells[draw.choice(places)] = date
            if draw.random() < 0.3:  # a row that the reader could not place
                lines.append(" ".join(["Son", *filter(None, cells)]))
                continue
            if draw.random() < 0.5 and len(lines) > 1:  # the first date after "Born" goes
                cells[headings.index("Seen")], seen = "3 June 2009", seen + 1
            lines.append("\t".join(["Son", *cells]).rstrip())
        left = left_of("\n".join(lines))
        assert (left.count("2010"), left.count("2009")) == (0, seen), lines


def test_figures_under_headings_of_their_own_are_not_one_number(replace):
    ledger = "Item\tDebit\tCredit\t2021\nRent\t450\t900\t1350\nFees\t1200\t\t3400"
    assert replace(ledger) == ledger
    assert "1350" not in replace("Item\tMobile\nHome\t450\t900\t1350")
