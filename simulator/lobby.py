"""Where a server keeps its offices' connections between two generations."""

from collections.abc import Callable

from simulator.connection import Connection
from simulator.member import Member
from simulator.referee import require
from splitlap.lab.plan.clock import Process
from splitlap.protocol import messages as m
from splitlap.protocol import regrouping
from splitlap.protocol.failover_messages import View

POLL_SECONDS = 0.5


class Lobby:
    def __init__(self, process: Process, view: Callable[[], View]) -> None:
        self.process, self._view = process, view
        self._member: Member | None = None
        self._hellos: dict[Connection, m.Hello | None] = {}
        self._unanswered: set[Connection] = set()
        self.invited_to = 0
        self._began = self._hoped_at = 0.0
        process.after(POLL_SECONDS, self._poll)

    def keep(self, member: Member) -> None:
        """Takes the connections of a generation that is over."""
        self._member = None
        self._began = self._hoped_at = self.process.clock.now
        for connection in member.links:
            connection.up.receiver, self._hellos[connection] = self, None
            self._unanswered.add(connection)
            connection.send(connection.down, m.Regroup())

    def hand_to(self, member: Member) -> None:
        self._member = member
        for connection, hello in list(self._hellos.items()):
            if hello:
                self.receive(connection, hello)

    def receive(self, connection: Connection, message: m.Message) -> None:
        if isinstance(message, m.Regroup):
            self._unanswered.discard(connection)
        elif connection in self._unanswered:
            pass
        elif not isinstance(message, m.Hello):
            require(False, "once", "{} outlived its session", message)
        elif member := self._member:
            self.closed(connection)
            connection.up.receiver = member
            member.accept(connection)
            member.receive(connection, message)
        else:
            self._hellos[connection] = message

    def closed(self, connection: Connection) -> None:
        del self._hellos[connection]
        self._unanswered.discard(connection)

    def close(self) -> None:
        for connection in list(self._hellos):
            self._hang_up(connection)

    def kill(self) -> None:
        for connection in self._hellos:
            connection.sever()

    def _hang_up(self, connection: Connection) -> None:
        connection.hang_up(connection.down, flush=False)
        self.closed(connection)

    def _poll(self) -> None:
        now, view = self.process.clock.now, self._view()
        if view.generation <= self.invited_to and not view.ended:
            self._hoped_at = now
        waited, is_in_touch = now - self._began, now - view.seen_at < regrouping.CUT_OFF_SECONDS
        waits = regrouping.may_wait(waited, True, is_in_touch, now - self._hoped_at)
        for connection in list(self._hellos):
            if not waits or (connection in self._unanswered and waited > regrouping.ANSWER_SECONDS):
                self._hang_up(connection)
        self.process.after(POLL_SECONDS, self._poll)
