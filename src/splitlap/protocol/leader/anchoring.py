"""Knows which server has each office's anchors, and shares their passes out among the servers.

Only a server's memory may hold anchors, so a restart loses them. An idle office of which no server
has any is *recalled*: it sends them again. Training goes on meanwhile.

A version's passes are drawn over the whole tier, so a server may have none. Most go to the servers
whose offices the model has drifted from, and the rest *look* at every office in turn.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from math import ceil
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.drawing import spread
from splitlap.protocol.effects import Core
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.leader.measures import Measures

ANCHORS_A_TRIP = 1 / 6  # that the idle would have sent. Each pass costs a little more than a trip
FEWEST = 3  # passes in a version, unless they weigh less than a trip
LOOKING = 1 / 3  # of the passes, which have `t.EXPLORING` of the weight


class Part(NamedTuple):
    """One server's part of a version's anchors."""

    passes: int
    weight: float  # together, in trips


def passes_a_version(pull: float, batch: int, servers: int) -> float:
    """Returns the tier's budget for anchors that weigh `pull` trips together.

    Servers that have no trip in the version can run one at no cost.
    """
    fewest = min(max(FEWEST, servers - batch), ceil(FEWEST * pull))
    return max(fewest, ANCHORS_A_TRIP * min(pull, batch))


def _without(servers: Collection[str], odds: dict[str, float]) -> dict[str, float]:
    """Leaves those out, unless they are all that there is."""
    return {server: own for server, own in odds.items() if server not in servers} or odds


class Anchoring:
    def __init__(
        self, core: Core, servers: Sequence[str], directory: Directory, measures: Measures
    ) -> None:
        self.core, self.servers, self.directory, self.measures = core, servers, directory, measures
        self.holders: dict[str, str] = {}  # by office
        self.asked: set[str] = set()
        self.recalled: set[str] = set()  # and there was no room, so another would be in vain
        self._held: dict[str, frozenset[str]] = {}  # by server
        self._spares: dict[str, frozenset[str]] = {}  # likewise
        self._withdrawn: dict[str, set[str]] = {server: set() for server in servers}
        self.dealt = Counter[str]()  # the open version's passes
        self._random = Random(measures.record.version)

    def take(self, server: str, report: t.Anchored) -> None:
        """An office's newest anchors stand for it, and those at any other server go."""
        is_last_to_report = self._held.keys() ^ self.servers == {server}
        before, self._held[server] = self._held.get(server, frozenset()), report.offices
        for office in before - report.offices:
            if self.holders.get(office) == server:
                del self.holders[office]
                if others := [x for x, held in self._held.items() if office in held]:
                    self.holders[office] = others[0]
        for office in report.offices - before | report.offices & {report.recalled}:
            has_holder = office in self._held.get(self.holders.get(office, ""), ())
            if not (office in report.inherited and has_holder):
                self.holders[office] = server
        self._take_spares(server, report)
        if is_last_to_report:
            self._call_up_spares()
        self.recalled |= self.asked & {report.recalled} - report.offices
        self.asked.discard(report.recalled)
        self.measures.crew.outdate()

    def _take_spares(self, server: str, report: t.Anchored) -> None:
        before, self._spares[server] = self._spares.get(server, frozenset()), report.spares
        for office in before - report.spares - report.offices:
            if self.holders.get(office) == server:
                del self.holders[office]
        for office in report.spares - before:
            self.holders.setdefault(office, server)

    def _call_up_spares(self) -> None:
        """Makes an original of each whose own is gone, so that it gets a spare in its turn."""
        for office, server in sorted(self.holders.items()):
            if office not in self._held[server]:
                self.core.emit(ToShard(server, t.Recall(office)))

    def note_release(self, office: str) -> None:
        self.asked.discard(office)
        self.measures.crew.outdate()

    def note_step(self) -> None:
        self.recalled.difference_update(self.measures.crew.note_step())

    def withdraw(self, office: str) -> None:
        """Has every server drop the anchors of an office that took text back, or left."""
        self.recalled.discard(office)
        for offices in self._withdrawn.values():
            offices.add(office)

    def orders(
        self, close: t.Close, batch: int, tallies: Mapping[str, t.Tally]
    ) -> Iterator[tuple[str, t.Close]]:
        """Yields each server's Close, with its anchors for a next version of `batch` trips.

        An office that no server has anchors of is named to all, so that any can later give them
        their targets.
        """
        anchored = self.measures.crew.anchored
        homeless = dict.fromkeys(sorted(anchored.keys() - self.holders.keys()), 0.0)
        held: dict[str, dict[str, float]] = {server: {} for server in self.servers}
        for office in sorted(anchored.keys() - homeless.keys()):
            held[self.holders[office]][office] = anchored[office]
        stakes = {server: sum(own.values()) for server, own in held.items() if close.trips}
        stakes = {server: stake for server, stake in stakes.items() if stake}
        pull = batch * sum(stakes.values())
        budget = passes_a_version(pull, batch, len(self.servers))
        if close.pupils and anchored.keys() - close.pupils:  # like answers can go in a few steps
            budget = max(budget, 2 * FEWEST, len(self.servers) - batch)
        # A round's step lasts one pass, unless some server has two.
        has_one_each = bool(close.pupils) and budget <= len(self.servers)
        kept_out = {x for x in self.dealt if tallies[x].slots_wanted and not tallies[x].done}
        offices = _without(kept_out if has_one_each else (), {x: len(held[x]) for x in stakes})
        looks = self._deal(offices, LOOKING, budget, t.EXPLORING * pull, batch)
        odds = {x: stakes[x] * (tallies[x].drift + t.LEAST_DRIFT) for x in offices}
        odds = _without([x for x in odds if has_one_each and looks[x].passes], odds)
        draws = self._deal(odds, 1 - LOOKING, budget, (1 - t.EXPLORING) * pull, batch)
        self.dealt = +Counter({x: looks[x].passes + draws[x].passes for x in offices})
        bounded = (x for x, offer in self.measures.rounds.offers.items() if offer.is_bounded)
        learnt = self.measures.crew.learnt.difference(bounded)
        for server, own in held.items():
            look, draw = looks[server], draws[server]
            order = replace(close, held=own | homeless, withdrawn=self._to_drop(server))
            order = replace(order, learnt=learnt.intersection(own))
            count, weight = look.passes + draw.passes, look.weight + draw.weight
            yield server, replace(order, anchors=count, looks=look.passes, pull=weight)

    def _deal(
        self, odds: Mapping[str, float], share: float, budget: float, pull: float, batch: int
    ) -> dict[str, Part]:
        """Deals that share of the budget, so that each server's mean weight follows its odds.

        A version waits for the server with most. So one with high odds gets heavier passes, once it
        has its even part of the budget, or of half the batch.
        """
        most, total = ceil(share * max(budget, batch / 2) / len(self.servers)), sum(odds.values())
        rates = {server: min(most, share * budget * own / total) for server, own in odds.items()}
        dealt = dict.fromkeys(self.servers, Part(0, 0))
        for server, count in Counter(spread(rates, self._random.random())).items():
            dealt[server] = Part(count, pull * odds[server] / total * count / rates[server])
        return dealt

    def _to_drop(self, server: str) -> tuple[str, ...]:
        held = self._held.get(server, frozenset())
        withdrawn, self._withdrawn[server] = self._withdrawn[server], set()
        older = {x for x in held - self.asked if self.holders.get(x) != server}
        return tuple(sorted(withdrawn | older | held - self.measures.roster))

    def recall(self) -> None:
        crew, owners = self.measures.crew, self.directory.owners
        if not crew.has_anchors:
            return
        lost = crew.resting - self.holders.keys() - self.recalled - self.asked
        for office in sorted(lost & owners.keys()):
            self.asked.add(office)
            self.core.emit(ToShard(owners[office], t.Recall(office)))
