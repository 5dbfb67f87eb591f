"""Which offices are awaited, and how much of the others' text is kept back for them.

A model forgets whatever it has not seen lately, so much text is best mixed with the others'.

1. An office is awaited while it has work left, until it has been away for its grace since it last
   saved anything, the operator dismisses it, or it stays paused as faulty.
2. Nobody keeps text back while those who are here have most of it: anchors hold them when the rest
   come. Where half of it or more is awaited, the offices work in shifts, and each shift must teach
   again after the other. So each keeps half as much of its work as an awaited office has left.
3. A job whose anchors cannot hold an office that is off keeps text back for all but a little, and
   one without anchors for any office.

`crew.py` says how whoever is here trains meanwhile.
"""

from collections.abc import Collection, Mapping

from splitlap.job import Job
from splitlap.protocol.ledger import Record, count_unsent
from splitlap.protocol.turns import LITTLE

HALF = 0.499  # so that equal shifts are treated alike, however their shares round
NEARLY_DONE = 0.2  # of an office's work: so little cannot take over, and is not worth a wait
BRIEF_ABSENCE_SECONDS = 10  # a move or a regrouping
LEAST_UNSAVED_SECONDS = 30
SAVES_A_GRACE = 10
FIRST_NOTE_SECONDS = 3


class Attendance:
    def __init__(self, job: Job, start: Record, was_over: bool = False) -> None:
        with_anchors = HALF if job.model.frozen_layers else LITTLE
        self._least_share = with_anchors if job.train.has_anchors else 0  # to keep text back for
        self.grace_seconds = job.clients.grace_seconds
        self.away_seconds = dict(start.absent_seconds)
        self.dismissed: Collection[str] = ()
        self.given_up: Collection[str] = ()  # paused as faulty, and not mended in time
        self.absent: set[str] = set()  # and with work left, or anchors to send
        self.keep = 0.0
        # Finished, and told of an earlier ending, so they may have exited.
        self.sent_home = _finished_at_ending(start, job.train.epochs) if was_over else set()
        self.limit_left = 1.0
        self._saved_seconds = self._noted_seconds = self._waited_seconds = 0.0  # in this generation

    def grace_left(self, client: str) -> float:
        if client in self.dismissed or client in self.given_up:
            return 0
        return max(0, self.grace_seconds - self.away_seconds.get(client, 0))

    def dismiss(self, clients: Collection[str]) -> None:
        self.dismissed = clients

    def give_up(self, faulty: Collection[str], without_text: Collection[str]) -> None:
        self.given_up = faulty
        self.away_seconds |= dict.fromkeys(without_text, self.grace_seconds)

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
        for client in (awaited := self.awaited):
            self.away_seconds[client] = self.away_seconds.get(client, 0) + seconds
        self._waited_seconds += seconds if awaited else 0

    def save(self, progressed: Collection[str]) -> dict[str, float]:
        """Returns the absences for a checkpoint, and forgives those of offices that progressed.

        Coming back renews no grace, or an office that never gets anywhere would hold up the job.
        """
        self._saved_seconds = self._waited_seconds
        for client in progressed:
            if client not in self.absent:
                self.away_seconds.pop(client, None)
        return dict(self.away_seconds)

    def weigh(self, work: Mapping[str, tuple[int, int] | None], limit_left: float) -> None:
        """Sets the text to keep back for absent offices.

        `work` has each office's micro-batches, left and in all, or None if it has never come.
        """
        self.limit_left = limit_left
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
            part = min(limit_left, left / size)
            if part >= NEARLY_DONE and share >= self._least_share * part:
                self.keep = max(self.keep, round(part / 2, 3))

    def can_wait_for_idle(self, client: str) -> bool:
        """Scores get half a grace, so that no wait for them leaves a job incomplete."""
        return 2 * self.grace_left(client) > self.grace_seconds

    def is_away(self, client: str) -> bool:
        return client in self.absent and self.away_seconds.get(client, 0) > BRIEF_ABSENCE_SECONDS


def _finished_at_ending(start: Record, epochs: int) -> set[str]:
    steps = start.steps
    then = start.history.ended_at or steps  # release 0.3.0 kept none
    done = (x for x, own in start.accounts.items() if not count_unsent(own, epochs))
    return {office for office in done if then.get(office) == steps[office]}
