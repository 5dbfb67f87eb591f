"""Runs other servers' passes on this server's lanes. borrowing.py has the other side.

1. A loan's tensors and its gradient are reserved in the budget, out of what this server's own
   offices could never use. With no room it is refused at once.
2. It runs on the weights that it names, before this server's own passes, since the job's end waits
   for an office that has to borrow.
3. Its graph or its gradient is kept until a settlement ends the loan.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any

from splitlap.protocol.effects import Core, Effect
from splitlap.protocol.loans import Answer, Loan, Settlement
from splitlap.protocol.shard.admission import Budget
from splitlap.protocol.shard.effects import Accumulate
from splitlap.protocol.shard.pipeline import Outcome, Pipeline


@dataclass(slots=True)
class GuestPass(Effect):
    """Run another server's pass on a lane, and answer with `guest_finished`."""

    home: str
    loan: Loan
    held_bytes: int = 0
    graph: Any = None
    spare_bytes: int = 0
    gradient: Any = None  # once it has finished


@dataclass(slots=True)
class ToHome(Effect):
    home: str
    answer: Answer


class Lending:
    def __init__(self, core: Core, pipeline: Pipeline, budget: Budget, spare: Callable[[], int]):
        """Lends only the bytes that `spare` gives, which this server's own offices do not need."""
        self.core, self.pipeline, self.budget, self._spare = core, pipeline, budget, spare
        self.held_bytes = 0
        costs = pipeline.costs  # an office that comes later must be able to close a version
        tensors = costs.most_scale * (costs.trip_bytes + costs.evaluation_bytes)
        self._kept_free = tensors + costs.contribution_bytes
        self._waiting: list[GuestPass] = []
        self._running: list[GuestPass] = []
        self._finished: dict[tuple[str, int], GuestPass] = {}
        self._settlements: dict[str, Settlement] = {}  # each home's last

    @property
    def versions(self) -> set[int]:
        """The versions whose weights must be kept for loans."""
        with_graphs = [each for each in self._finished.values() if each.graph is not None]
        return {each.loan.version for each in self._waiting + self._running + with_graphs}

    def take(self, home: str, loan: Loan) -> None:
        guest, pipeline = GuestPass(home, loan), self.pipeline
        if loan.graph is None:
            is_old = loan.version < pipeline.weights_version
            can_run = not is_old or loan.version in pipeline.old_weights()
        elif can_run := (home, loan.graph) in self._finished:
            forward = self._finished.pop((home, loan.graph))
            guest.graph, guest.held_bytes = forward.graph, forward.held_bytes
        size = loan.size + (pipeline.costs.sum_bytes if loan.kind == "backward" else 0)
        if can_run and not self._is_ended(guest) and self._reserve(guest, size):
            self._waiting.append(guest)
        else:
            self._release(guest)
            self.core.emit(ToHome(home, Answer(loan.number)))

    def next_pass(self) -> GuestPass | None:
        able = [x for x in self._waiting if x.loan.version <= self.pipeline.weights_version]
        guest = min(able, key=lambda each: each.loan.kind == "forward", default=None)
        if guest:
            self._waiting.remove(guest)
            self._running.append(guest)
            guest.spare_bytes = max(0, self._room()) if guest.loan.keeps_graph else 0
        return guest

    def finish(
        self, guest: GuestPass, outcomes: list[Outcome], gradient: Any, receipt: bytes
    ) -> None:
        self._release(guest)
        self._running.remove(guest)
        if self._is_ended(guest):
            return
        if not outcomes:  # it could not be run here after all
            self.core.emit(ToHome(guest.home, Answer(guest.loan.number)))
            return
        first, *others = outcomes
        if gradient is not None:
            guest.gradient = gradient
            self._hold(guest, self.pipeline.costs.sum_bytes)
        elif first.graph is not None and self._reserve(guest, first.graph_bytes):
            guest.graph = first.graph
        if gradient is not None or guest.graph is not None:
            self._finished[guest.home, guest.loan.number] = guest
        sent = replace(first, graph=None, graph_bytes=0), *others
        answer = Answer(guest.loan.number, sent, guest.graph is not None, receipt)
        self.core.emit(ToHome(guest.home, answer))

    def gradients(self, settlements: dict[str, Settlement]) -> Iterator[tuple[Any, Accumulate]]:
        """Yields those that join the closed version. It changes nothing, so any thread may ask."""
        for home, settlement in settlements.items():
            for number, joined in settlement.taken.items():
                yield self._finished[home, number].gradient, joined

    def settled(self, settlements: dict[str, Settlement]) -> None:
        """Frees all that belongs to the loans which these end."""
        self._settlements |= settlements
        for guest in filter(self._is_ended, [*self._waiting, *self._finished.values()]):
            self._release(guest)
            if not self._finished.pop((guest.home, guest.loan.number), None):
                self._waiting.remove(guest)

    def _is_ended(self, guest: GuestPass) -> bool:
        last = self._settlements.get(guest.home)
        return last is not None and last.ends(guest.loan.number)

    def _room(self) -> int:
        return self._spare() - self._kept_free

    def _reserve(self, guest: GuestPass, size: int) -> bool:
        if has_room := size <= self._room():
            self._hold(guest, size)
        return has_room

    def _hold(self, guest: GuestPass, size: int) -> None:
        self.budget.reserve(size)
        self.held_bytes += size
        guest.held_bytes += size

    def _release(self, guest: GuestPass) -> None:
        self.budget.release(guest.held_bytes)
        self.held_bytes -= guest.held_bytes
        guest.held_bytes, guest.graph, guest.gradient = 0, None, None
