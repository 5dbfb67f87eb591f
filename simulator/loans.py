"""One server's part in lent passes, with symbols for tensors and a link that may fail."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from random import Random
from typing import Any, Protocol

from simulator.links import Network
from simulator.referee import Referee, Term, read, require
from simulator.scenario import Scenario
from splitlap.lab.plan.clock import Clock, Poller, Process
from splitlap.protocol.loans import Answer, Loan, Settlement
from splitlap.protocol.shard.borrowing import ToLender
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.lending import GuestPass, ToHome
from splitlap.protocol.shard.pipeline import Outcome

DELAYS = (0.5, 3, 30, 1e9)  # seconds, of a message that goes astray


class Parties(Protocol):
    """What loans need of a generation's replicas."""

    network: Network

    @property
    def members(self) -> Mapping[str, "Party"]: ...

    def accumulate(self, gradient: list[Term], version: int) -> None: ...


class Party(Protocol):
    """What loans need of a member."""

    name: str
    shard: Shard
    referee: Referee
    scenario: Scenario
    rng: Random
    clock: Clock
    process: Process
    poller: Poller
    loans: "Loans"
    last_pass: tuple[list[Term], int]

    @property
    def replicas(self) -> Parties: ...

    def graph_bytes(self, spare: int) -> int: ...

    def occupy(self, trips: int, then: Callable[..., None], *arguments: Any) -> None: ...

    def note_pace(self) -> None: ...


class Loans:
    def __init__(self, member: Party) -> None:
        self.member, self.shard, self.others = member, member.shard, member.replicas.members
        self._sent: dict[int, tuple[int, list[Outcome], list[Term]]] = {}  # with each one's version
        self._weights = {self.shard.pipeline.version}  # those that a real server would hold

    def send(self, sent: ToLender, outcomes: list[Outcome], gradient: list[Term]) -> None:
        self._sent[sent.loan.number] = sent.work.version, outcomes, gradient
        self.member.referee.counts["loan"] += 1
        lender = self.others.get(sent.lender)
        if lender:
            lender.process.after(self._delay(), lender.loans._take, self.member.name, sent.loan)

    def answer(self, sent: ToHome) -> None:
        home = self.others[sent.home]
        home.process.after(self._delay(), home.loans._answered, sent.answer)

    def run(self, guest: GuestPass) -> None:
        version, outcomes, gradient = self.others[guest.home].loans._sent[guest.loan.number]
        require(version in self._weights, "fresh", "a lender lacks the weights {}", version)
        graph = "graph", version, read(outcomes[0].payload).terms[0].key
        require(guest.graph in (None, graph), "fresh", "{} was taken for {}", guest.graph, graph)
        if size := self.member.graph_bytes(guest.spare_bytes):
            outcomes = [replace(outcomes[0], graph=graph, graph_bytes=size, draft=False)]
        self.member.occupy(len(outcomes), self._finished, guest, outcomes, gradient)

    def settle(self, settlements: dict[str, Settlement], version: int) -> None:
        for gradient, joined in self.shard.lending.gradients(settlements):
            require(joined.count == len(gradient), "once", "part of a lent sum was taken")
            self.member.replicas.accumulate(gradient, version)
        self.shard.lending.settled(settlements)

    def stepped(self) -> None:
        self._weights.add(self.shard.pipeline.weights_version)

    def forget_weights(self) -> None:
        self._weights &= self.shard.versions_in_use()

    def _take(self, home: str, loan: Loan) -> None:
        self.shard.lending.take(home, loan)
        self.member.poller.soon()

    def _finished(self, guest: GuestPass, outcomes: list[Outcome], gradient: list[Term]) -> None:
        self.member.note_pace()
        self.shard.guest_finished(guest, outcomes, gradient or None)
        self.member.poller.now()

    def _answered(self, answer: Answer) -> None:
        version, _, gradient = self._sent.pop(answer.number)
        self.member.last_pass = gradient, version
        self.shard.answered(answer, self.member.clock.now)
        self.member.poller.now()

    def _delay(self) -> float:
        rng, astray = self.member.rng, self.member.scenario.loans_astray
        return rng.choice(DELAYS) if rng.random() < astray else self.member.replicas.network.delay()
