"""Has offices send their anchors again when the servers have lost them.

Only a server's memory may hold anchors. Until an absent shift's are back, `Attendance` keeps the
other from training: a restart then costs a turn, and never what that shift has taught.
"""

from collections.abc import Sequence

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.leader.measures import Measures

# A first turn keeps the end of its hours for the recall.
CLOSING_SHARE, LONGEST_CLOSING_SECONDS = 1 / 3, 1200


class Anchoring:
    def __init__(
        self, core: Core, servers: Sequence[str], directory: Directory, measures: Measures
    ) -> None:
        self.core, self.servers, self.directory, self.measures = core, servers, directory, measures
        self.is_used = measures.job.train.server_learning_rate != 0  # they act on the server block
        self._held: dict[str, frozenset[str]] = {}  # by server
        self.asked: set[str] = set()
        self._renewed: set[str] = set()
        measures.attendance.is_closing = self._is_closing
        measures.attendance.has_anchors = self.is_used

    def _is_closing(self, office: str) -> bool:
        came_at, seconds = self.directory.stays.get(office, (0, None))
        if seconds is None:
            return False
        left = came_at + seconds - self.measures.now
        return left <= min(CLOSING_SHARE * seconds, LONGEST_CLOSING_SECONDS)

    def take(self, server: str, report: t.Anchored) -> bool:
        """Returns whether this completes the generation's first reports."""
        is_last = server not in self._held and len(self._held) == len(self.servers) - 1
        self._held[server] = report.offices
        self.asked.discard(report.recalled)
        self._renewed.add(report.recalled)
        self.measures.attendance.outdated_anchors.discard(report.recalled)
        return is_last

    def note_release(self, office: str) -> None:
        self.asked.discard(office)

    def lacking(self) -> set[str]:
        """Returns the shifts' offices for which no server's anchors stand."""
        shifts = self.measures.attendance.shifts
        if shifts.at_work is None or len(self._held) < len(self.servers) or not self.is_used:
            return set()
        return (shifts.of.keys() & self.measures.roster).difference(*self._held.values())

    def renew(self) -> None:
        """Recalls the offices of a first turn when it first can go no further, and as it closes.

        The shared block has learnt all through that turn, so few of its trips would still serve.
        """
        attendance = self.measures.attendance
        if (
            self.is_used
            and attendance.keep
            and not (attendance.anchored or attendance.shifts.are_two)
        ):
            closing = set(filter(self._is_closing, self.directory.owners))
            renewed = self._renewed - (closing & attendance.outdated_anchors)
            self._ask(attendance.shifts.of.keys() - renewed)

    def recall(self) -> None:
        attendance = self.measures.attendance
        outdated = attendance.outdated_anchors if attendance.anchored else set()
        self._ask(self.lacking() | (outdated & attendance.shifts.of.keys()))

    def _ask(self, offices: set[str]) -> None:
        """Asks those of them that are here, each for its share of its shift's anchors."""
        shifts, directory = self.measures.attendance.shifts, self.directory
        for office in sorted(offices & directory.owners.keys() - self.asked):
            shift, accounts = shifts.of[office], directory.accounts
            text = sum(accounts[each].size(1) for each in shifts.members(shift) & accounts.keys())
            order = t.Recall(office, shift, min(1, max(0, accounts[office].size(1)) / max(1, text)))
            self.asked.add(office)
            self.core.emit(ToShard(directory.owners[office], order))
