"""Whether a model recites an office's prose, by that office's counts.

They are of passages and names that only one of its documents has, so a sound model gives one only
by chance. More of them never clear a model. See journal/recital.md.
"""

from splitlap.protocol.intervals import wilson
from splitlap.protocol.marks import Completions, MarkBook, Recital

RECITED_BATCHES = 8  # the most micro-batches of a sample. Each may go through the base model too
PASSAGES_BY_CHANCE, NAMES_BY_CHANCE = 0.02, 0.1  # the shares that a sound model may give
FEWEST = 3  # or among hundreds of offices, one with a single note would be unlucky in most jobs

Findings = dict[int, dict[str, Recital]]  # by checkpoint and office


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


def counts_in(book: MarkBook) -> Findings:
    return {n: {x: own.recital for x, own in row.items() if own.recital} for n, row in book.items()}


def joined(*books: Findings) -> Findings:
    """Of two counts of one checkpoint by one office, the later book's stands."""
    every: Findings = {}
    for number, row in (item for book in books for item in book.items()):
        every[number] = every.get(number, {}) | row
    return every


def lasting(counts: Findings) -> Findings:
    """Keeps the counts that find recital or lift a finding, and the last clean one before each.

    They outlive their checkpoints.
    """
    kept: Findings = {}
    found, previous = set[str](), dict[str, int]()
    for number in sorted(counts):
        for office, own in sorted(counts[number].items()):
            if _stands(own, office in found) != (office in found):
                found ^= {office}
                kept.setdefault(number, {})[office] = own
                if office in found and office in previous:
                    kept.setdefault(previous[office], {})[office] = counts[previous[office]][office]
            previous[office] = number
    return kept


def gone_back(counts: Findings, checkpoint: int) -> Findings:
    """A later checkpoint's clean count says nothing of this one. Its finding may hold here too."""
    later = (item for n in sorted(counts) if n > checkpoint for item in counts[n].items())
    earlier = {n: row for n, row in counts.items() if n <= checkpoint}
    return lasting(joined(earlier, {checkpoint: {x: own for x, own in later if recites(own)}}))


def of_earlier_text(counts: Findings, office: str) -> Findings:
    """Sets an office's findings beyond its next counts, which will be of other text.

    No office's name has a slash.
    """
    own = lasting({n: {office: row[office]} for n, row in counts.items() if office in row})
    name = f"{office}/its earlier text"
    if not recited(own, last := max(own, default=0)):
        return {}
    return {last: {name: own[last][office]}}


def recited(counts: Findings, checkpoint: int) -> dict[str, Recital]:
    """Finds the offices that have shown recital up to that checkpoint, with their last counts.

    Where an office did not count that one, its next count stands for it too.
    """
    found = dict[str, Recital]()
    for number in sorted(each for each in counts if each <= checkpoint):
        for office, own in counts[number].items():
            if _stands(own, found.pop(office, None) is not None):
                found[office] = own
    following = dict[str, Recital]()
    for number in sorted((each for each in counts if each >= checkpoint), reverse=True):
        following |= counts[number]
    found = {office: own for office, own in following.items() if recites(own)} | found
    return dict(sorted(found.items()))


def offices_recited(counts: Findings, checkpoint: int) -> int:
    return len({name.partition("/")[0] for name in recited(counts, checkpoint)})


def _stands(own: Recital, was_found: bool) -> bool:
    """Counts that are only no longer clear lift nothing: they must be back at what chance gives."""
    return not _is_as_by_chance(own) and (was_found or recites(own))
