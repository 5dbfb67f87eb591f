"""Whether a model recites an office's prose, by that office's counts.

They are of passages and names that only one of its documents has, so a sound model gives one only
by chance. More of them never clear a model. See journal/recital.md.
"""

from splitlap.protocol.intervals import wilson
from splitlap.protocol.marks import Completions, MarkBook, Recital

RECITED_BATCHES = 8  # the most micro-batches of a sample. Each may go through the base model too
PASSAGES_BY_CHANCE, NAMES_BY_CHANCE = 0.02, 0.1  # the shares that a sound model may give
FEWEST = 3  # or among hundreds of offices, one with a single note would be unlucky in most jobs


def recites(own: Recital) -> bool:
    return _exceeds(own.passages, PASSAGES_BY_CHANCE) or _exceeds(own.names, NAMES_BY_CHANCE)


def _exceeds(counts: Completions, by_chance: float) -> bool:
    is_enough = min(counts.given, counts.tried) >= FEWEST
    return is_enough and wilson(counts.share, counts.tried)[0] > by_chance


def _is_as_by_chance(own: Recital) -> bool:
    return own.passages.share <= PASSAGES_BY_CHANCE and own.names.share <= NAMES_BY_CHANCE


def in_figures(own: Recital) -> str:
    kinds = ("passages", own.passages), ("names", own.names)
    return ", ".join(f"{each.given:,} of {each.tried:,} {kind}" for kind, each in kinds)


def recited(book: MarkBook, checkpoint: int) -> dict[str, Recital]:
    """Finds the offices that have shown recital up to that checkpoint, with their last counts.

    Counts that are only no longer clear lift nothing: they must be back at what chance gives.
    """
    found = dict[str, Recital]()
    for number in sorted(each for each in book if each <= checkpoint):
        for office, marks in book[number].items():
            if marks.recital and _is_as_by_chance(marks.recital):
                found.pop(office, None)
            elif marks.recital and (office in found or recites(marks.recital)):
                found[office] = marks.recital
    return dict(sorted(found.items()))
