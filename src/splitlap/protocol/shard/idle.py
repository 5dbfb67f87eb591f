"""Sums up the sessions that have nothing under way, so that no poll has to visit them.

With thousands of offices, nearly all only wait for credit. A session is *awake* from `wake` until a
sweep finds that it owes nothing and holds nothing. Whatever changes an idle one must wake it.
"""

from collections.abc import Callable
from operator import attrgetter

from splitlap.protocol.shard.line import Line
from splitlap.protocol.shard.session import Session


class Idle:
    def __init__(self) -> None:
        self.awake: dict[Session, None] = {}
        self._by_work: Line[Session] = Line()  # the idle ones that have work beyond their reserve
        self._by_left: Line[Session] = Line()

    def in_order(self) -> list[Session]:
        """Lists the sessions that are awake, the oldest connection first."""
        return sorted(self.awake, key=attrgetter("link"))

    def wake(self, session: Session) -> None:
        if session.ended:
            self.awake.pop(session, None)
        elif session in self.awake:
            return
        else:
            self.awake[session] = None
        self._by_work.discard(session)
        self._by_left.discard(session)

    def settle(self, now: float, is_awaited: Callable[[Session], bool]) -> None:
        for each in list(self.awake):
            is_busy = each.owes or each.trips or each.bases or each.moving_to
            is_told = each.tallied == (each.remaining + each.deferred, True)
            if is_busy or not is_told or now < each.resting_until or is_awaited(each):
                continue
            del self.awake[each]
            if each.remaining > each.reserve:
                clock, work = each.joined_at, each.joined_with
                remaining = each.remaining + each.deferred
                self._by_work.put(each, remaining, each.link)
                self._by_left.put(each, clock * remaining / work if work else 0, each.link)

    def sums(self) -> tuple[int, int, float | None]:
        """Returns the idle sessions' `active_clients`, `most_work` and `most_left`."""
        if not self._by_work:
            return 0, 0, None
        return len(self._by_work), int(self._by_work.highest()), self._by_left.highest()
