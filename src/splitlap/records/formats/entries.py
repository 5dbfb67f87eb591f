"""Sets a cell's paragraphs on one line, so that two figures or names do not read as one."""

import re
from itertools import pairwise

from splitlap.records.formats.english import is_given_name, may_be_name

FIGURES = re.compile(r"\d\n\d")
NAMES = re.compile(r"[A-Z]\w* ([A-Z][a-z]+)\n([A-Z][a-z]+) [A-Z]")
PERSON = re.compile(r"([A-Z][a-z]+)(?: [A-Z]\.)? ([A-Z][a-z]+)\n[A-Z](?![\w/-]*\d)")
STREET = re.compile(r"\d\w?,?(?: [A-Z]\S*){2,5}\n")


def parting(above: str, below: str) -> str:
    seam = f"{above[-80:]}\n{below[:80]}"
    names, person = NAMES.search(seam), not STREET.search(seam) and PERSON.search(seam)
    are_two = names and all(map(may_be_name, names.groups()))
    is_whole = person and is_given_name(person[1]) and not is_given_name(person[2])
    return "; " if FIGURES.search(seam) or are_two or is_whole else " "


def on_one_line(cell: str) -> str:
    lines = re.split(r" ?[\t\n]\s*", cell.strip())
    return lines[0] + "".join(parting(above, line) + line for above, line in pairwise(lines))
