"""Chooses the families that are held out to measure the loss: those with the lowest lots that fit.

Holding out takes no fact from training: a short answer is held out only while as many chats teach
it, with each word of its question if that is short. A long answer to a short question is held out
only if such are many and most of the text, since nothing else could then show overfitting.
Nor is a chat held out on which the office insists (`vouching.py`), or a cell of a table
(`grids.py`). Release 0.5.0 drew without that rule, and earlier ones without any. So a digest has a
mark for each that changes its draw.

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

from splitlap.job import Job
from splitlap.records import packing
from splitlap.records.earlier_jobs import History
from splitlap.records.families import Families, Family
from splitlap.records.packing import Indices
from splitlap.records.report import Report, some
from splitlap.records.segment import BYTES_A_TOKEN, Entry
from splitlap.text import counted

HASH_CHARACTERS, CHOICE_CHARACTERS = 32, 92  # a digest has 128 at most
KEEPS_FACTS = "+"  # begins a choice, once or twice; the rest is URL-safe base 64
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
        insisted: Collection[bytes] = (),
    ) -> None:
        """Text that is added to `earlier` tokens gives only its share, so a few notes give none."""
        sizes = {x.digest: x.size // BYTES_A_TOKEN for x in entries}
        draws = (  # by their marks
            _Draw(families, sizes, earlier),
            _FactKeepingDraw(families, sizes, earlier, ()),
            _FactKeepingDraw(families, sizes, earlier, {*insisted, *families.cells}),
        )
        self._families, self._held = families, set[Family]()
        if families.main or history.is_blind:
            choice = choice or ""
        elif choice is None:
            bits, self._held = _choice_after(draws[-1], history)
            marks = next(at for at, draw in enumerate(draws) if draw.repeat(bits) == self._held)
            choice = marks * KEEPS_FACTS + bits
        else:
            self._held = draws[_marks_in(choice)].repeat(bits_in(choice))
        self.choice, self.lacks_history = choice, history.is_lacking  # any that history made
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


def with_choice(digest: str, choice: str) -> str:
    return f"{digest[:HASH_CHARACTERS]}:{choice}" if choice else digest


def choice_in(digest: str) -> str:
    """Empty if the text alone gives that split, under any release."""
    return digest.partition(":")[2]


def older_choices(digest: str) -> list[str]:
    """Lists those by which earlier releases may have split the same text otherwise."""
    return [marks * KEEPS_FACTS for marks in reversed(range(_marks_in(choice_in(digest))))]


def _marks_in(choice: str) -> int:
    return choice[:2].count(KEEPS_FACTS)


def may_split_otherwise(job: Job, digest: str) -> bool:
    """Tells whether the same files may have given that job a snapshot with another choice."""
    return bool(job.model.start_digest or older_choices(digest))


def bits_in(choice: str) -> str:
    return choice.lstrip(KEEPS_FACTS)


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
        total = sum(self.sizes[each] for each in among)
        held = self._fill(among, total, self._quotas(among), allows)
        return held or (self._shortest(among, total, allows) if needs_one else set())

    def repeat(self, choice: str) -> set[Family]:
        if not choice:
            return self.pick(self.sizes)
        bits = _decoded(choice)
        return self.pick(self.sizes, lambda _: next(bits, False))

    def _quotas(self, among: Collection[Family]) -> Counter[bytes]:
        """Of the chats with one task or one label, at least half are learnt."""
        counts = Counter(topic for each in among for topic in self._topics[each])
        return Counter({topic: max(1, count // 2) for topic, count in counts.items()})

    def _costs(self, family: Family) -> dict[bytes, int]:
        return dict.fromkeys(self._topics[family], 1)

    def _fill(
        self,
        among: Collection[Family],
        total: int,
        spare: Counter[bytes],
        allows: Callable[[Family], bool],
    ) -> set[Family]:
        room, held = packing.held_out_room(total, self._earlier), set[Family]()
        for each in among:
            costs = self._costs(each)
            fits = self.sizes[each] <= room and all(spare[x] >= n for x, n in costs.items())
            if fits and allows(each):
                held.add(each)
                spare.subtract(costs)
                room -= self.sizes[each]
        return held

    def _shortest(
        self, among: Collection[Family], total: int, allows: Callable[[Family], bool]
    ) -> set[Family]:
        if self._earlier or len(among) < 2:
            return set()
        sizes, most = self.sizes, max(packing.HELD_OUT_SHARE * total, packing.HELD_OUT_CAP)
        spared = (x for x in among if len(x.documents) <= 2 or sizes[x] <= LARGEST_FAMILY * total)
        shortest = (x for x in sorted(spared, key=sizes.__getitem__) if sizes[x] <= most)
        return {one} if (one := next(filter(allows, shortest), None)) else set()


class _FactKeepingDraw(_Draw):
    """Passes over each chat with a fact of its own, and takes only their share of the others."""

    CHATS = b"chats"  # the quota of their tokens

    def __init__(
        self, families: Families, sizes: dict[bytes, int], earlier: int, insisted: Collection[bytes]
    ) -> None:
        super().__init__(families, sizes, earlier)
        self._facts: dict[Family, set[bytes]] = defaultdict(set)
        for name in sizes:
            self._facts[families.of[name]].update(families.facts.get(name, ()))
            if name in insisted:  # it is a fact that no other teaches
                self._facts[families.of[name]].add(name)

    def pick(
        self,
        among: Collection[Family],
        allows: Callable[[Family], bool] = lambda _: True,
        needs_one: bool = True,
    ) -> set[Family]:
        teachers = Counter(fact for each in among for fact in self._facts[each])
        among = [each for each in among if all(teachers[x] > 1 for x in self._facts[each])]
        essays = {x for x in among if not self.families.essays.isdisjoint(x.documents)}
        if 2 * sum(self.sizes[x] for x in essays) <= sum(self.sizes[x] for x in among):
            among = [each for each in among if each not in essays]
        chats = [each for each in among if self._topics[each]]
        total, in_chats = (sum(self.sizes[x] for x in each) for each in (among, chats))
        spare = self._quotas(among)
        spare.update({b"fact" + fact: count // 2 for fact, count in teachers.items()})
        spare[self.CHATS] = int(
            packing.held_out_room(total, self._earlier) * in_chats / (total or 1)
        )
        held = self._fill(among, total, spare, allows)
        # A few chats cannot speak for long notes.
        most = chats if 2 * in_chats > total else [x for x in among if not self._topics[x]]
        if needs_one and held.isdisjoint(most):
            held |= self._shortest([x for x in most if x not in essays], total, allows)
        return held

    def _costs(self, family: Family) -> dict[bytes, int]:
        if not self._topics[family]:
            return {}
        facts = {b"fact" + fact: 1 for fact in self._facts[family]}
        return super()._costs(family) | facts | {self.CHATS: self.sizes[family]}


def _choice_after(draw: _Draw, history: History) -> tuple[str, set[Family]]:
    """Returns what is held out, after the bits that repeat it if the text alone does not."""
    plain = draw.repeat("")
    if not (history.taught and plain):
        return "", plain
    choice = _choose(draw, history)
    if history.doubtful and not draw.repeat(choice):
        history.fall_back_on_doubtful()
        choice = _choose(draw, history)
    held = draw.repeat(choice)
    return "" if held == plain else choice, held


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
