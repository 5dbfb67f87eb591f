"""In seeded random tables, a cell is read under its own heading or under none, never another's."""

import random
from itertools import pairwise

from making_files import pdf, read_back, words

from splitlap.records.formats.columns import UNHEADED

HEADINGS = ["Debit", "Credit", "Q1", "Week 2", "Paid:", "DOB", "2024", "31/03/24", "No. 7"]
LABELS = ["Rent", "PIN", "Claim", "Flat", "Born"]


def headings_over(text):
    """The heading that each cell of the text stands under."""
    head, *body = (line.split("\t") for line in text.split("\n"))
    return {cell: "".join(head[at : at + 1]) for row in body for at, cell in enumerate(row) if cell}


def test_a_pdfs_cell_is_under_the_one_heading_that_it_overlaps():
    for seed in range(60):
        draw = random.Random(seed)
        names = ["Item", *draw.sample(HEADINGS, 3)]
        head = dict(zip(range(50, 450, 120), names, strict=True))
        # Straight under a heading, and at most one row between two, beyond all or across two.
        places = [(draw.choice([290, 410]), ""), *((draw.choice([170, 410]), "") for _ in "abc")]
        places += draw.choice([[], [(365, "")], [(530, "")], [(180, "0" * 15)]])
        rows, expected = [head], {}
        for number, (x, padding) in enumerate(places):
            cell = f"9{number}{padding}"
            rows.append({50: draw.choice(LABELS), x: cell})
            expected[cell] = head.get(x, "")
        rows.append(dict.fromkeys(head, "All"))
        page = b"".join(
            words(cell.encode(), x, 600 - 15 * n)
            for n, row in enumerate(rows)
            for x, cell in row.items()
        )
        text, problems = read_back("a.pdf", pdf(page))
        assert expected.items() <= headings_over(text).items(), seed
        assert problems == [("page 1", UNHEADED)] * ("" in expected.values()), seed


def test_a_spanning_cell_is_never_under_a_heading_that_it_misses():
    for seed in range(300):
        draw = random.Random(seed)
        borders = ([0, *sorted(draw.sample(range(1, 7), draw.randint(1, 4))), 7] for _ in "abc")
        rows = [
            {f"r{n}c{start}": range(start, end) for start, end in pairwise(row)}
            for n, row in enumerate(borders)
        ]
        page = "<table>" + "".join(
            "<tr>" + "".join(f"<td colspan={len(span)}>{cell}" for cell, span in row.items())
            for row in rows
        )
        text, _ = read_back("a.html", page.encode())
        assert text.split() == [cell for row in rows for cell in row], seed
        spans = rows[1] | rows[2]
        for cell, heading in headings_over(text).items():
            assert not heading or set(spans[cell]) & set(rows[0][heading]), seed
            assert spans[cell] not in rows[0].values() or rows[0].get(heading) == spans[cell], seed
            # One that starts elsewhere than its heading covers no other that its row leaves empty.
            used = {over for each, over in headings_over(text).items() if each[:2] == cell[:2]}
            covered = {name for name, span in rows[0].items() if set(span) <= set(spans[cell])}
            assert not heading or spans[cell][0] == rows[0][heading][0] or covered <= used, seed
