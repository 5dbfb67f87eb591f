"""Whether a model recites an office's prose, by that office's counts.

Any model gives some stock phrases and well-known names, whether or not it was taught the document.
So it recites if it gives clearly more of the taught text than of text that was held out.
See journal/recital.md.
"""

from splitlap.protocol.intervals import wilson
from splitlap.protocol.marks import Completions, MarkBook, Recital

RECITED_BATCHES = 8  # the most micro-batches of each text. Each may go through the base model too
PASSAGES_BY_CHANCE, NAMES_BY_CHANCE = 0.02, 0.1  # the shares that a sound model may give
FEWEST = 3  # or among hundreds of offices, one with a single note would be unlucky in most jobs


def recites(own: Recital) -> bool:
    in_passages = _exceeds(own.passages, own.unseen_passages, PASSAGES_BY_CHANCE)
    return in_passages or _exceeds(own.names, own.unseen_names, NAMES_BY_CHANCE)


def _exceeds(taught: Completions, unseen: Completions, by_chance: float) -> bool:
    if min(taught.given, taught.tried) < FEWEST:
        return False
    usual = wilson(unseen.share, unseen.tried)[1] if unseen.given and unseen.tried else 0
    return wilson(taught.share, taught.tried)[0] > usual + by_chance


def in_figures(own: Recital) -> str:
    taught, unseen = _figures(own.passages, own.names), (own.unseen_passages, own.unseen_names)
    is_compared = any(each.tried for each in unseen)
    return f"{taught}; in held-out text, {_figures(*unseen)}" if is_compared else taught


def _figures(passages: Completions, names: Completions) -> str:
    kinds = ("passages", passages), ("names", names)
    return ", ".join(f"{each.given:,} of {each.tried:,} {kind}" for kind, each in kinds)


def recited(book: MarkBook, checkpoint: int) -> dict[str, Recital]:
    """Finds the offices whose last count up to that checkpoint shows recital."""
    rows = (book[number] for number in sorted(book) if number <= checkpoint)
    last = {name: each.recital for row in rows for name, each in row.items() if each.recital}
    return {name: last[name] for name in sorted(last) if recites(last[name])}
