"""Chooses the families that are held out to measure the loss: those with the lowest lots that fit.

After earlier jobs, it takes only what they held out, and a share of what is new. That choice does
not follow from the folder. So it is written into the snapshot's digest, which the servers keep, and
from which an office that has lost its disk makes it again. It has a bit for each family that was
considered, and says nothing of their text.
"""

import zlib
from base64 import urlsafe_b64decode, urlsafe_b64encode
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence

import numpy as np

from splitlap.records import packing
from splitlap.records.earlier_jobs import History
from splitlap.records.families import Families, Family
from splitlap.records.packing import Indices
from splitlap.records.report import Report, some
from splitlap.records.segment import BYTES_A_TOKEN, Entry
from splitlap.text import counted

HASH_CHARACTERS, CHOICE_CHARACTERS = 32, 92  # a digest has 128 at most
LARGEST_FAMILY = 0.25  # of the text; more, in over two documents, may be a whole kind of them


class Split:
    def __init__(
        self,
        families: Families,
        earlier: int,
        history: History,
        choice: str | None,
        report: Report,
        entries: Sequence[Entry],
    ) -> None:
        """Text that is added to `earlier` tokens gives only its share, so a few notes give none."""
        draw = _Draw(families, {x.digest: x.size // BYTES_A_TOKEN for x in entries}, earlier)
        held = set() if families.main or history.is_blind else draw.pick(draw.sizes)
        if choice is None and history.taught and held:
            choice = _choose(draw, history)
            if history.doubtful and not draw.repeat(choice):
                history.fall_back_on_doubtful()
                choice = _choose(draw, history)
            choice = None if draw.repeat(choice) == held else choice
        self.choice, self.lacks_history = choice, history.is_lacking  # any that history made
        self._families, self._held = families, held if choice is None else draw.repeat(choice)
        self._report_on(entries, report)

    def holds_out(self, entry: Entry) -> bool:
        return self._families.of[entry.digest] in self._held

    def hold_out(self, entries: Iterable[Entry]) -> None:
        self._held.update(self._families.of[entry.digest] for entry in entries)

    def sides(self, entries: Sequence[Entry]) -> tuple[Indices, Indices]:
        """Returns the places of those to train on and of those to hold out, by their lots."""
        lots = [self._families.of[each.digest].lot for each in entries]
        order = np.array(sorted(range(len(lots)), key=lots.__getitem__), int)
        is_held = np.array([self.holds_out(entries[at]) for at in order], bool)
        return order[~is_held], order[is_held]

    def _report_on(self, entries: Sequence[Entry], report: Report) -> None:
        """Names the families that cost text or a vote: they may be letters from a template."""
        places = defaultdict(list)
        for each in entries:
            places[self._families.of[each.digest]].append(each.named)

        def named(family: Family) -> str:
            return f"{counted(len(places[family]), 'document')} ({some(places[family])})"

        report.held_families = sorted(named(each) for each in self._held if len(places[each]) > 1)
        report.main_family = [named(each) for each in places if each is self._families.main]


def with_choice(digest: str, choice: str | None) -> str:
    return digest if choice is None else f"{digest[:HASH_CHARACTERS]}:{choice}"


def choice_in(digest: str) -> str | None:
    return digest.partition(":")[2] or None


class _Draw:
    def __init__(self, families: Families, sizes: dict[bytes, int], earlier: int) -> None:
        self.families, self._earlier = families, earlier
        self.sizes = Counter[Family]()  # in the order of their lots
        self._topics: dict[Family, set[bytes]] = defaultdict(set)
        for name in sorted(sizes, key=families.rank):
            self.sizes[families.of[name]] += sizes[name]
            self._topics[families.of[name]].update(families.topics.get(name, ()))

    def pick(
        self,
        among: Collection[Family],
        allows: Callable[[Family], bool] = lambda _: True,
        needs_one: bool = True,
    ) -> set[Family]:
        """Fills their share. Of the chats with one task or one label, at least half are learnt."""
        sizes, held = self.sizes, set[Family]()
        total = sum(sizes[each] for each in among)
        room = packing.held_out_room(total, self._earlier)
        counts = Counter(topic for each in among for topic in self._topics[each])
        spare = Counter({topic: max(1, count // 2) for topic, count in counts.items()})
        for each in among:
            if sizes[each] <= room and all(spare[x] for x in self._topics[each]) and allows(each):
                held.add(each)
                spare.subtract(self._topics[each])
                room -= sizes[each]
        if held or self._earlier or len(among) < 2 or not needs_one:
            return held
        most = max(packing.HELD_OUT_SHARE * total, packing.HELD_OUT_CAP)
        spared = (x for x in among if len(x.documents) <= 2 or sizes[x] <= LARGEST_FAMILY * total)
        shortest = (x for x in sorted(spared, key=sizes.__getitem__) if sizes[x] <= most)
        return {one} if (one := next(filter(allows, shortest), None)) else set()

    def repeat(self, choice: str) -> set[Family]:
        bits = _decoded(choice)
        return self.pick(self.sizes, lambda _: next(bits, False))


def _choose(draw: _Draw, history: History) -> str:
    untaught, was_held = history.sort_out(draw.families, draw.sizes)
    # Of what is new, most must be learnt, however little else is left to hold out.
    new = [each for each in untaught if each not in was_held]
    allowed, bits = was_held | draw.pick(new, needs_one=not was_held), []

    def allows(family: Family) -> bool:
        bits.append(family in allowed)
        return bits[-1]

    draw.pick(draw.sizes, allows)
    ends = [0, *(np.flatnonzero(bits) + 1)]
    fitting = bisect_right(ends, CHOICE_CHARACTERS, key=lambda end: len(_encoded(bits[:end])))
    return _encoded(bits[: ends[fitting - 1]])


def _encoded(bits: list[bool]) -> str:
    packed = np.packbits(np.array(bits, bool)).tobytes()
    return urlsafe_b64encode(zlib.compress(packed, 9, -zlib.MAX_WBITS)).decode()


def _decoded(choice: str) -> Iterator[bool]:
    try:
        packed = zlib.decompress(urlsafe_b64decode(choice), -zlib.MAX_WBITS)
    except (ValueError, zlib.error):  # a stranger trained under this name, and the servers say so
        packed = b""
    return map(bool, np.unpackbits(np.frombuffer(packed, np.uint8)))
