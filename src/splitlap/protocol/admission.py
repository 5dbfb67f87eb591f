"""The byte budget, and who gets credit from it."""

from collections.abc import Iterable
from dataclasses import dataclass

from splitlap.protocol.session import Session


@dataclass(frozen=True)
class Costs:
    """Sizes that follow from the model and the codec."""

    trip_bytes: int
    evaluation_bytes: int
    gradient_bytes: int
    contribution_bytes: int
    pass_size: int  # micro-batches in the largest pass
    prepared_bytes: int = 0  # of m(ĥ) for one micro-batch; 0 where nothing is refreshed
    lanes: int = 1  # passes that can run at once


class Budget:
    def __init__(self, total: int) -> None:
        self.total = total
        self.held = self.peak = 0

    def reserve(self, size: int) -> bool:
        """Enforces *accepted*: a trip's bytes are reserved before its first one may be sent."""
        if self.held + size > self.total:
            return False
        self.held += size
        self.peak = max(self.peak, self.held)
        return True

    def release(self, size: int) -> None:
        self.held -= size


def rooms(sessions: Iterable[Session], left: float, now: float) -> tuple[dict[Session, int], int]:
    """How much credit each client could use now, and how many clients the plan holds back."""
    room, held_back = {}, 0
    for session in sessions:
        if session.wanted <= session.granted or session.moving_to is not None:
            continue
        free = session.window - session.open_trips
        if free <= 0 or session.unflushed > session.window or now < session.resting_until:
            continue
        allowed = min(free, session.allowed_by_plan(left))
        if allowed > 0:
            room[session] = allowed
        else:
            held_back += 1
    return room, held_back


def in_turn(room: dict[Session, int]) -> Iterable[Session]:
    """One credit at a time: to the client with least in flight, then the one furthest behind."""
    turns = [
        (session.open_trips + turn, -session.left, session.link, session)
        for session, count in room.items()
        for turn in range(count)
    ]
    return [session for *_, session in sorted(turns, key=lambda turn: turn[:3])]
