"""Sets a cell's paragraphs on one line, so that no figure or name runs into the next."""

import re
from itertools import pairwise

from splitlap.records.formats.english import is_given_name, may_be_name

FIGURES = re.compile(r"\d\n\d")
NAME = re.compile(r"([A-Z]\w*)(?: [A-Z]\.)? ([A-Z][a-z]+)\n[A-Z](?![\w/-]*\d)")


def parting(above: str, below: str) -> str:
    seam = f"{above[-80:]}\n{below[:80]}"
    name = NAME.search(seam)
    ends_name = name and (is_given_name(name[1]) or may_be_name(name[2]))
    return "; " if FIGURES.search(seam) or ends_name else " "


def on_one_line(cell: str) -> str:
    lines = re.split(r" ?[\t\n]\s*", cell.strip())
    return lines[0] + "".join(parting(above, line) + line for above, line in pairwise(lines))
