"""The anchors in a server's memory, which outlive a generation.

An office that has finished and gone cannot send its anchors again. So another server keeps a copy
of each idle office's: a *spare*. It stands in once a generation begins without the original,
or once its giver has fallen silent while none runs.
Spares and originals have equal shares of the room, or a full server would keep no spare.
"""

from collections.abc import Collection, Container, Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from splitlap.job import Wire
from splitlap.protocol.ledger import Account
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.effects import Anchor

Stamp = tuple[int, int, bool]
SILENT_LOOKS = 3  # a giver offers at every look


@dataclass
class Sample:
    text: tuple[str, int]
    anchors: list[Anchor] = field(default_factory=list)
    offered: int = 0
    was_used: bool = False  # so some of its anchors have targets
    steps: int = 0  # that the office had made
    version: int = 0  # of the newest weights that gave it targets
    asked: Ranges = field(default_factory=Ranges)  # so that none that gave way is sent again

    def forget_targets(self, only_of_chats: bool = False) -> None:
        """An office that teaches again is next held to what it then leaves."""
        if self.was_used:
            self.anchors = [
                replace(each, target=b"") if each.is_chat or not only_of_chats else each
                for each in self.anchors
            ]
            self.was_used = only_of_chats

    def take_out(self, seq: int) -> Anchor | None:
        at = next((at for at, each in enumerate(self.anchors) if each.seq == seq), None)
        return None if at is None else self.anchors.pop(at)

    def evict(self) -> Anchor:
        """Takes the oldest of the kind that it has most of, and vouched answers last of those."""
        chats = [at for at, each in enumerate(self.anchors) if each.is_chat]
        prose = [at for at, each in enumerate(self.anchors) if not each.is_chat]
        places = max(prose, chats, key=len)
        return self.anchors.pop(min(places, key=lambda at: bool(self.anchors[at].vouched)))

    def step_back(self, version: int) -> bool:
        """Forgets targets from later weights, which may be ruined. Tells whether it had any."""
        if is_later := self.version > version:
            self.anchors = [replace(each, target=b"") for each in self.anchors]
            self.version = version
        return is_later

    @property
    def stamp(self) -> Stamp:
        """Changes when a copy goes out of date."""
        return self.steps, self.offered, all(each.target for each in self.anchors)


class Spare(NamedTuple):
    giver: str  # the process that has the original
    stamp: Stamp  # as it came. It may have lost anchors since, for lack of room
    sample: Sample


def text_of(account: Account) -> tuple[str, int]:
    """Changes whenever the office may have taken text back."""
    rereads = account.rereads
    return account.digest, len(rereads.digests) - rereads.parts.digests + rereads.overflow


def _length(anchor: Anchor) -> int:
    return len(anchor.activation) + len(anchor.mask) + len(anchor.target)


@dataclass
class Kept:
    """A server's anchors, which outlive a generation."""

    samples: dict[str, Sample] = field(default_factory=dict)
    offices: frozenset[str] = frozenset()  # that have sent enough to be stood for
    inherited: frozenset[str] = frozenset()  # whose anchors another server may have newer
    wire: Wire | None = None  # by which they are coded
    generation: int = 0  # the last that this server took part in
    version: int = 0  # at which that began
    # At its last generation's start, of the offices that have taken nothing back since.
    texts: dict[str, tuple[str, int]] = field(default_factory=dict)
    spares: dict[str, Spare] = field(default_factory=dict)
    standing_by: frozenset[str] = frozenset()  # spares that were current as the generation began
    silences: dict[str, int] = field(default_factory=dict)  # by giver: looks since its last offer

    def __len__(self) -> int:
        return sum(len(each.anchors) for each in self.samples.values())

    def drop(self, offices: Collection[str]) -> None:
        self._drop_spares(offices)
        if gone := self.samples.keys() & offices:
            self.samples = {x: sample for x, sample in self.samples.items() if x not in gone}
            self.offices -= gone
            self.inherited -= gone

    def withdraw(self, offices: Collection[str]) -> None:
        self.drop(offices)
        for office in offices:
            self.texts.pop(office, None)

    def code_by(self, wire: Wire) -> None:
        if wire != self.wire:
            self.keep_only(())
        self.wire = wire

    def evict(self) -> Anchor:
        """Takes one of this server's own anchors, of the office that has most."""
        samples = self.samples
        fullest = max(samples, key=lambda x: (len(samples[x].anchors), not samples[x].was_used))
        if len(samples[fullest].anchors) == 1:
            self.offices -= {fullest}
        return samples[fullest].evict()

    def inherit(self, office: str, sample: Sample, most_bytes: int) -> None:
        if office not in self.offices:
            self.adopt(office, sample)
            self._fit(most_bytes)

    def offer(self, at_work: Container[str]) -> dict[str, Stamp]:
        """Lists the anchors of which another server should have a spare."""
        return {x: self.samples[x].stamp for x in sorted(self.offices) if x not in at_work}

    def answer(self, giver: str, offer: Mapping[str, Stamp]) -> list[str]:
        """Names the spares that are lacking, and drops that giver's which are out of date."""
        self.silences.pop(giver, None)
        own = {x: each.stamp for x, each in self.spares.items() if each.giver == giver}
        self._drop_spares([x for x, stamp in own.items() if stamp[:1] != offer.get(x, ())[:1]])
        return [office for office, stamp in offer.items() if own.get(office) != stamp]

    def release(self, elsewhere: Mapping[str, Stamp]) -> None:
        """Drops third copies, whoever gave them, once two other servers have some as new."""
        spares = ((x, each.stamp) for x, each in self.spares.items() if x in elsewhere)
        self._drop_spares([x for x, stamp in spares if stamp[0] <= elsewhere[x][0]])

    def take_spare(self, giver: str, office: str, sample: Sample, most_bytes: int) -> None:
        if office not in self.spares or self.spares[office].sample.steps <= sample.steps:
            self.spares = self.spares | {office: Spare(giver, sample.stamp, sample)}
            self._fit(most_bytes)

    def call_up(self, offices: Collection[str]) -> None:
        """Makes these offices' spares this server's own anchors, if it has none of theirs."""
        for office in self.standing_by.intersection(offices) - self.offices:
            self.adopt(office, self.spares[office].sample)
            self._drop_spares([office])

    def look_for_orphans(self, is_stopped: bool) -> None:
        """A stopped job has no leader to call spares up, and a second death would lose them."""
        givers = {each.giver for each in self.spares.values() if is_stopped}
        self.silences = {giver: self.silences.get(giver, 0) + 1 for giver in givers}
        for office, spare in self.spares.items():
            is_orphan = self.silences.get(spare.giver, 0) > SILENT_LOOKS
            if is_orphan and spare.sample.anchors and office not in self.offices:
                self.adopt(office, spare.sample)
                self._drop_spares([office])

    def evict_spare(self) -> Anchor | None:
        """Takes an anchor of the spare that has most, unless an original has more."""
        counts = {office: len(each.sample.anchors) for office, each in self.spares.items()}
        most = max(counts.values(), default=0)
        if not most or any(len(each.anchors) > most for each in self.samples.values()):
            return None
        fullest = max(counts, key=counts.__getitem__)
        if most == 1:
            self.standing_by -= {fullest}
        return self.spares[fullest].sample.evict()

    def copies(self) -> list[Sample]:
        """Lists the originals and the spares."""
        return [*self.samples.values(), *(each.sample for each in self.spares.values())]

    def adopt(self, office: str, sample: Sample) -> None:
        """Lets these stand for the office, unless another server has any of its own."""
        self.samples = self.samples | {office: sample}
        self.offices |= {office}
        self.inherited |= {office}

    def _fit(self, most_bytes: int) -> None:
        size = sum(_length(x) for each in self.copies() for x in each.anchors)
        while size > most_bytes:
            size -= _length(self.evict_spare() or self.evict())

    def _drop_spares(self, offices: Collection[str]) -> None:
        if gone := self.spares.keys() & offices:
            self.spares = {x: spare for x, spare in self.spares.items() if x not in gone}
            self.standing_by -= gone

    def keep_only(self, offices: Collection[str]) -> None:
        self.drop([x for x in (*self.samples, *self.spares) if x not in offices])

    def begin_at(self, version: int) -> None:
        """Has targets made again if their weights were given up, as after a divergence."""
        self.version = version
        for sample in self.samples.values():
            sample.step_back(version)
        for office, spare in self.spares.items():
            if spare.sample.step_back(version):  # so that the new ones are copied
                self.spares[office] = spare._replace(stamp=spare.sample.stamp)

    def follow(self, accounts: Mapping[str, Account]) -> None:
        """Drops those of text that has changed, as it may have while this server sat out."""
        self.texts = {office: text_of(account) for office, account in accounts.items()}
        current = {
            office: spare
            for office, spare in self.spares.items()
            if spare.sample.anchors and spare.sample.text == self.texts.get(office)
            if spare.sample.steps >= len(accounts[office].server_set)
        }
        self.keep_only({x for x, each in self.samples.items() if each.text == self.texts.get(x)})
        self.spares, self.standing_by = current, frozenset(current)
