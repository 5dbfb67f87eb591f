"""Which offices are away, and how the others train meanwhile so that nobody takes over the model.

A model forgets whatever it has not seen lately. So the text of an office that comes late must be
mixed with the others', and nothing else repairs the harm in both directions.

1. An office is awaited while it has work left, until it has been away for its grace since it last
   saved anything, the operator dismisses it, or it stays paused as faulty.
2. Every office keeps back half as much of its work as an awaited office has left. That falls
   quickly with the text of those that are as far behind: some small office is always away, cannot
   take over at its share of the rate, and must not keep the model from its last, gentlest steps.
3. The rate is cut to the share of the text that is being trained on.

Offices that are never there together cannot be mixed: see `protocol/shifts.py`.
"""

from collections.abc import Callable, Collection, Mapping
from functools import partial

from msgspec.structs import replace

from splitlap.protocol.ledger import Record
from splitlap.protocol.shifts import MIXED

FULL_RESERVE_FROM = 1 / 16  # of the text; a hundredth of it then holds back 1.3%
NEARLY_DONE = 0.2  # of an office's work: so little cannot take over, and is not worth a wait
BRIEF_ABSENCE_SECONDS = 10  # a move or a regrouping
LEAST_UNSAVED_SECONDS = 30
SAVES_A_GRACE = 10
FIRST_NOTE_SECONDS = 3


class Attendance:
    def __init__(self, grace_seconds: float, start: Record) -> None:
        self.grace_seconds = grace_seconds
        self.away_seconds = dict(start.absent_seconds)
        self.dismissed: Collection[str] = ()
        self.given_up: Collection[str] = ()  # paused as faulty, and not mended in time
        self.absent: set[str] = set()  # and with work left, or scores to give
        self.present: set[str] = set()
        self.keep, self.share = 0.0, 1.0
        self.shifts = start.shifts
        self.seen = start.shifts  # with a change of turn that may yet prove to be a restart
        self._visit_seconds: dict[str, float] = {}  # which a brief absence does not end
        # A turn's first checkpoint does not yet have the shift of those who made it.
        is_new_turn = not start.shifts.members(start.shifts.current)
        self._regulars = set(start.merged if is_new_turn else ())
        self.anchored: float | None = None  # see `Close.absent`
        self.has_anchors = True
        self.is_closing: Callable[[str], bool] = lambda _: False  # its hours are nearly over
        self.lacking_anchors: set[str] = set()
        # Their anchors are older than the shared block, which learns all through a first turn.
        self.outdated_anchors = set(() if start.shifts.are_two else start.accounts)
        self.owing_anchors: set[str] = set()  # those of them for which training waits
        self._gone_seconds = {x: start.absent_seconds.get(x, 0) for x in start.accounts}
        self._saved_seconds = self._noted_seconds = self._waited_seconds = 0.0  # in this generation

    def grace_left(self, client: str) -> float:
        if client in self.dismissed or client in self.given_up:
            return 0
        return max(0, self.grace_seconds - self.away_seconds.get(client, 0))

    def end_grace(self, clients: Collection[str]) -> None:
        self.away_seconds |= dict.fromkeys(clients, self.grace_seconds)

    def has_departed(self, client: str) -> bool:
        return client in self.absent and not self.grace_left(client)

    @property
    def awaited(self) -> list[str]:
        return sorted(client for client in self.absent if self.grace_left(client))

    @property
    def needs_saving(self) -> bool:
        """Whether the time waited needs a checkpoint, even with no work to save.

        Otherwise each restart of a server would renew the offices' grace.
        """
        most = min(self.grace_seconds / SAVES_A_GRACE, self._saved_seconds)
        return self._waited_seconds - self._saved_seconds > max(LEAST_UNSAVED_SECONDS, most)

    def take_note(self) -> bool:
        """Tells whether to commit the time waited, before a generation's first save.

        It is due whenever it has doubled, so that even a short generation keeps half of it.
        """
        due = max(FIRST_NOTE_SECONDS, 2 * self._noted_seconds)
        if self._saved_seconds or self._waited_seconds < due:
            return False
        self._noted_seconds = self._waited_seconds
        return True

    def count(self, absent: set[str], seconds: float) -> None:
        self.absent = absent
        gone = {client: before + seconds for client, before in self._gone_seconds.items()}
        self._gone_seconds = gone | dict.fromkeys(self.present, 0)
        for client in (awaited := self.awaited):
            self.away_seconds[client] = self.away_seconds.get(client, 0) + seconds
        self._waited_seconds += seconds if awaited else 0

    def count_stays(self, seconds: float) -> None:
        visits = {client: self._visit_seconds.get(client, 0) for client in self._just_gone()}
        self._visit_seconds = visits | {client: visits[client] + seconds for client in self.present}

    def _note_regulars(self) -> None:
        """Adds those of this turn, which may cover far less than a tenth of their text."""
        stayed = {client: self._visit_seconds.get(client, 0) for client in self.present}
        # A box that is switched off seems to stay a moment longer.
        longest, moment = max(stayed.values(), default=0), BRIEF_ABSENCE_SECONDS
        least = min(longest - moment, max(MIXED * longest, 1.5 * moment))
        self._regulars.update(client for client in stayed if stayed[client] >= least)

    def save(self, progressed: Collection[str]) -> dict[str, float]:
        """Returns the absences for a checkpoint, and forgives those of offices that progressed.

        Coming back renews no grace, or an office that never gets anywhere would hold up the job.
        """
        self._saved_seconds = self._waited_seconds
        if progressed and not (self.anchored or self.shifts.are_two):
            self.outdated_anchors = {*progressed, *self.shifts.of}
        for client in progressed:
            if client not in self.absent:
                self.away_seconds.pop(client, None)
        return dict(self.away_seconds)

    def weigh(self, work: Mapping[str, tuple[int, int] | None], limit_left: float) -> None:
        """Sets the text to keep back for absent offices, and the share of the rate.

        `work` has each office's micro-batches, left and in all, or None if it has never come.
        """
        known = {c: each for c, each in work.items() if each and not self.has_departed(c)}
        total = sum(size for _, size in known.values())
        if not total:
            return
        awaited = [work.get(client) or (total / len(known),) * 2 for client in self.awaited]
        # Not from `awaited`, which is empty until a generation has first counted who is away.
        to_come = [client for client, each in work.items() if not each and self.grace_left(client)]
        unknown = len(to_come) * total / len(known)
        self.keep = share = 0.0
        for left, size in sorted(awaited, key=lambda each: -each[0] / each[1]):
            share += left / (total + unknown)  # at those with this much left, or more
            if (part := min(limit_left, left / size)) >= NEARLY_DONE:
                cap = (share / FULL_RESERVE_FROM) ** 2 / 2
                self.keep = max(self.keep, round(min(part / 2, cap), 3))

        here = {c: each for c, each in known.items() if not self.is_away(c)}
        if any(left / size >= NEARLY_DONE for left, size in here.values()):
            # Otherwise all are ending together, and it is chance who is first.
            here = {client: (left, size) for client, (left, size) in here.items() if left}
        share = sum(size for _, size in here.values()) / total
        near = self.present if self.shifts.are_two else self.present | self._just_gone()
        # One that comes only to score takes no turn.
        is_unclear = limit_left and not self._follow_turn(known, near, unknown)
        # With nobody here, what is still to be applied is from those who were.
        self.share = self.shifts.share_of_rate(share, known, self.present) or self.share
        # Until those who were awaited have joined, the others may be just leaving.
        may_hand_over = self.anchored is not None and not self.present <= self.shifts.of.keys()
        may_take_turns = self.keep or may_hand_over or self.shifts.at_work is not None
        self.anchored = self.shifts.absent_text(known, near) if may_take_turns else None
        lacking = set(filter(self._can_wait, self.lacking_anchors))
        is_due = self.anchored and limit_left and all(map(self._can_wait, self.present))
        self.owing_anchors = self.shifts.unanchored(known, lacking) if is_due else set()
        # Until it is clear whose turn it is, steps would be taken for the last one's, unanchored.
        if self.owing_anchors or is_unclear or self._ends_first_turn(known):
            self.keep = 1
        elif limit_left and any(known[client][0] for client in known.keys() & self.present):
            self._note_exposure({client: each for client, each in work.items() if each})

    def _follow_turn(
        self, work: Mapping[str, tuple[int, int]], near: set[str], unknown: float
    ) -> bool:
        """Updates the shifts, and returns whether it is clear whose turn it is."""
        if self.shifts.are_two and self.present and self.present.isdisjoint(self.shifts.of):
            if not self._just_gone().isdisjoint(self.shifts.of):
                return False
            self.shifts = replace(self.shifts, has_third=True)
        observe = partial(self.shifts.observe, work, unknown=unknown, regulars=self._regulars)
        seen = self.seen = observe(self.present)
        if seen.current != self.shifts.current and seen.current != observe(near).current:
            return False
        self.shifts = seen
        self._note_regulars()
        if seen.at_work is None and self.absent and not self.present.isdisjoint(seen.of):
            self._part_from_unseen(work)
        return True

    def _part_from_unseen(self, work: Mapping[str, tuple[int, int]]) -> None:
        """Parts the offices that are here from those that they no longer meet.

        Offices that began together may since have been given hours that never overlap.
        """
        visit = max(self._visit_seconds.get(client, 0) for client in self.present)
        longest = max(BRIEF_ABSENCE_SECONDS, (1 - MIXED) * visit)
        away = self.absent & self.shifts.of.keys() & work.keys()
        if unseen := {x for x in away if min(visit, self._gone_seconds.get(x, 0)) > longest}:
            self.shifts = self.seen = self.shifts.without(unseen, work)
            self._regulars -= unseen

    def _ends_first_turn(self, work: Mapping[str, tuple[int, int]]) -> bool:
        """Tells whether most are about to leave, so that offices new to them may take over."""
        if self.anchored != 0 or self.shifts.are_two:
            return False
        members = self.shifts.of.keys()
        sizes = {client: work[client][1] for client in work.keys() & self.present & members}
        closing = sum(sizes[client] for client in filter(self.is_closing, sizes))
        return 2 * closing > sum(sizes.values()) and not {*self.awaited, *self.present} <= members

    def _note_exposure(self, work: Mapping[str, tuple[int, int]]) -> None:
        unheld = self.shifts.members(1 - self.shifts.current) - self.present
        is_first_change = not self.shifts.mended_at  # even fresh anchors do not always hold then
        if self.anchored and self.has_anchors and not is_first_change:
            unheld &= self.lacking_anchors | self.outdated_anchors
        if self.shifts.unanchored(work, unheld):
            self.shifts = self.seen = self.shifts.exposing(work)

    def _can_wait(self, client: str) -> bool:
        """Anchors get half of a grace, or nightly restarts would end the job as incomplete."""
        return 2 * self.grace_left(client) > self.grace_seconds

    def _just_gone(self) -> set[str]:
        """Returns the offices that have been gone too briefly to show that their turn is over."""
        gone = self._gone_seconds
        return {client for client, seconds in gone.items() if seconds < BRIEF_ABSENCE_SECONDS}

    def is_away(self, client: str) -> bool:
        return client in self.absent and self.away_seconds.get(client, 0) > BRIEF_ABSENCE_SECONDS
