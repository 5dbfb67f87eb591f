"""Laying text out as a table hides no birth and no number from the patterns."""

import random
import re

import pytest

from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.pseudonymiser import FIGURE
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
    for start, end, _ in claims_on(Layout(text), "").spans:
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


@pytest.mark.parametrize("seed", range(4))
def test_a_heading_marks_each_cell_of_its_column_and_no_other(seed):
    draw = random.Random(seed)
    marked = {"PIN": "####", "Account no": "##000", "Sort code": "## ## ##", "Flat": "#"}
    marked |= {"Year of birth": "19##", "Born": "May 19##", "Claim number": "###"}
    plain = {"Balance": "1200", "Days": "210", "Opened": "2021"}
    for _ in range(20):
        columns = dict(draw.sample([*marked.items(), *plain.items()], 4))
        rows = [["Name", *columns], *[["x", *columns.values()], ["y", *["none"] * 4]] * 2]
        table = "\n".join(map(draw.choice(["\t", " | "]).join, rows))
        table = re.sub("#", lambda _: draw.choice("3456789"), table)
        kept = [plain[heading] for heading in columns if heading in plain] * 2
        assert [*filter(str.isdigit, left_of(table))] == kept, table


@pytest.mark.parametrize(
    "ledger",
    [
        "Item\tAmount (£)\nLoan\t2500\nInvoice\t1200",
        "Month\t1\t2\t3\nRent\t1200\t1350\t1475",
        "Days | 1 | 2 | 3\nCourt fees | 310 | 325 | 3400",
        "Matter\tInjury claim\nFee\t1200",
    ],
)
def test_a_figure_whose_row_or_column_is_named_for_money_stays(replace, ledger):
    assert replace(ledger) == ledger


def test_births_go_from_a_pasted_table_whose_cells_are_parted_by_commas():
    left = left_of('Name,Fee,DOB,Seen\n"Roe, Ann","1,200",14/02/1970,03/03/2021\nx,,3 May 1981,')
    assert {"1970", "1981", "2021"}.intersection(left) == {"2021"}
    assert "2021" in left_of("Here she was born,\nshe says. She left on 3 May 2021,\nalone.")


def test_a_rows_label_marks_its_second_value_too():
    assert "5582" not in left_of("\tApplicant\tRespondent\nPIN\t4471\t5582")
    assert left_of("PIN | 4471 | 5582") == ["PIN"]
    assert "350" in left_of("Work\tBy\tMinutes\nPhone\tx\t350")


@pytest.mark.parametrize(
    "ledger",
    [
        "Client\tClaim\tStage\nx\t2500\topen\ny\t1750\tshut",
        "Client\tInvoice\nx\t1237\ny\t980.50",
        "Client | Loan\nx | 4312\nTotal | £4,312",
        "Item\tDue\nLoan\t2500\nInvoice\t1200",
    ],
)
def test_figures_that_their_column_shows_to_be_sums_stay(replace, ledger):
    assert replace(ledger) == ledger


def test_a_reference_goes_though_its_form_has_a_sum_in_the_same_column():
    assert "4400" not in left_of("Claim no\t4400\nPIN\t4400\nInvoice\t£1,200")


@pytest.mark.parametrize(
    ("table", "is_named"),
    [
        ("Client\tInvoice\nx\t7731", True),
        ("x\t1200\t1350\t7731", True),
        ("Client\tDue\nx\t47731", True),
        ("Client\tInvoice no\nx\t7731", False),
        ("PIN\t7731", False),
    ],
)
def test_a_replaced_figure_that_may_be_a_sum_is_named(office, table, is_named):
    snapshot = office.prepare([table])
    assert "7731" not in office.texts(snapshot)[0]
    assert (f"{FIGURE} (1 file)\n    notes.jsonl: line 1" in str(snapshot.report)) == is_named
