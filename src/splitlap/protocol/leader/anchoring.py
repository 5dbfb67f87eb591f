"""Knows which server has each office's anchors, and has the office send new ones when it must.

Only a server's memory may hold anchors, so a restart loses them. They are outputs of the offices'
layers, so they also go out of date while those learn. Either way the office is *recalled* once it
is idle: it sends tensor 1 of some learnt passages again. If it has too little left to teach again,
it sends the same ones after each sixteenth of the job. Those keep their targets, so the server
block makes up for what the offices' layers have changed.
"""

from collections.abc import Sequence

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.turns import LITTLE

# An office keeps the end of its hours for the recall.
CLOSING_SHARE, LONGEST_CLOSING_SECONDS = 1 / 3, 60


class Anchoring:
    def __init__(
        self, core: Core, servers: Sequence[str], directory: Directory, measures: Measures
    ) -> None:
        self.core, self.servers, self.directory, self.measures = core, servers, directory, measures
        self.holders: dict[str, str] = {}  # by office
        self.outdated = set(measures.record.accounts)
        self.asked: set[str] = set()
        self.recalled: set[str] = set()  # since they last trained, so another would be in vain
        self._held: dict[str, frozenset[str]] = {}  # by server
        self._spares: dict[str, frozenset[str]] = {}  # likewise
        self._withdrawn: dict[str, set[str]] = {server: set() for server in servers}
        self._dropping: dict[str, set[str]] = {server: set() for server in servers}  # as told
        self._closing: set[str] = set()
        self._recalled_at: dict[str, float] = {}  # the job's progress, which a newcomer sets back

    def closing(self) -> set[str]:
        """Names the offices that have stopped work for a recall, as their hours are nearly over."""
        self._closing.update(filter(self._is_closing, self.outdated & self.directory.owners.keys()))
        return self._closing

    def _is_closing(self, office: str) -> bool:
        came_at, seconds = self.directory.stays.get(office, (0, None))
        if seconds is None:
            return False
        left = came_at + seconds - self.measures.now
        return 0 <= left <= min(CLOSING_SHARE * seconds, LONGEST_CLOSING_SECONDS)

    def take(self, server: str, report: t.Anchored) -> None:
        """An office's newest anchors stand for it, and those at any other server go."""
        before, self._held[server] = self._held.get(server, frozenset()), report.offices
        dropped = self._dropping[server] - report.offices
        self._dropping[server] -= dropped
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
        self.recalled |= self.asked & {report.recalled}
        self.recalled -= dropped  # by order, and not for lack of room
        self.asked.discard(report.recalled)
        self.outdated.discard(report.recalled)
        self.measures.crew.is_outdated = True

    def _take_spares(self, server: str, report: t.Anchored) -> None:
        before, self._spares[server] = self._spares.get(server, frozenset()), report.spares
        for office in before - report.spares - report.offices:
            if self.holders.get(office) == server:
                del self.holders[office]
        for office in report.spares - before:
            self.holders.setdefault(office, server)

    def note_release(self, office: str) -> None:
        self.asked.discard(office)
        self._closing.discard(office)

    def note_step(self) -> None:
        members = self.measures.crew.note_step()
        self.recalled.difference_update(members)
        self.outdated.update(members)

    def withdraw(self, office: str) -> None:
        """Has every server drop the anchors of an office that took text back, or left."""
        self.recalled.discard(office)
        for offices in self._withdrawn.values():
            offices.add(office)

    def orders_for(self, server: str) -> tuple[dict[str, float], tuple[str, ...]]:
        """Returns that server's `Close.anchored` and `Close.withdrawn`."""
        anchored, held = self.measures.crew.anchored, self._held.get(server, frozenset())
        withdrawn, self._withdrawn[server] = self._withdrawn[server], set()
        own = {x: weight for x, weight in anchored.items() if self.holders.get(x) == server}
        older = {x for x in held - self.asked if self.holders.get(x) != server}
        self._dropping[server] |= withdrawn | older
        return own, tuple(sorted(withdrawn | older | held - self.measures.roster))

    def recall(self) -> None:
        crew, owners, progress = self.measures.crew, self.directory.owners, self.measures.progress
        self._closing = set(filter(self._is_closing, self._closing))  # its clock may be wrong
        for office in sorted(crew.resting & owners.keys() - self.asked) if crew.has_anchors else ():
            is_old = abs(progress - self._recalled_at.get(office, progress)) > LITTLE
            is_lost = office not in self.holders and office not in self.recalled
            if is_lost or office in self.outdated or (is_old and office in crew.renewing):
                self.asked.add(office)
                self._recalled_at[office] = progress
                self.core.emit(ToShard(owners[office], t.Recall(office)))
