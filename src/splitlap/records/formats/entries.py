"""Sets a cell's paragraphs on one line, so that two figures or names do not read as one."""

import re
from itertools import pairwise

from splitlap.records.formats.english import may_be_name

FIGURES = re.compile(r"\d\n\d")
NAMES = re.compile(r"[A-Z]\w* ([A-Z][a-z]+)\n([A-Z][a-z]+) [A-Z]")


def parting(above: str, below: str) -> str:
    seam = f"{above[-80:]}\n{below[:80]}"
    names = NAMES.search(seam)
    return (
        "; " if FIGURES.search(seam) or (names and all(map(may_be_name, names.groups()))) else " "
    )


def on_one_line(cell: str) -> str:
    lines = re.split(r" ?[\t\n]\s*", cell.strip())
    return lines[0] + "".join(parting(above, line) + line for above, line in pairwise(lines))
