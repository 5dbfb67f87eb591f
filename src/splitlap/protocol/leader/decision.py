"""What the leader does next with the open version: one named action for each situation.

1. A version closes when its batch is full.
2. Every `merge_every` versions the close is also a merge. The merge is put off, and never the
   version, while it would make a micro-batch too old. With K = 0 that would be for ever, so there
   the version waits for the contributions. With a lag, it is also put off until the last is over.
3. A checkpoint waits at most 30 s for a poor link, whatever K is. It then makes that trip too old
   only if it has a step to save, so the trip gets through once the others have none.
"""

from dataclasses import dataclass
from enum import Enum, auto

from splitlap.protocol.ledger import oldest_before_merge


class Action(Enum):
    COLLECT = auto()  # a merge is next, and waits for the offices' contributions
    SAVE = auto()  # close the version with a merge, and with a checkpoint's barrier
    MERGE = auto()  # close it with a merge
    STEP = auto()  # close it alone
    WRAP_UP = auto()  # all is saved, so the generation ends once it has its verdict
    GRANT = auto()  # it stays open, and the servers get its free slots
    WAIT = auto()  # with K = 0 a slot admits a trip, and none may begin now


@dataclass(slots=True, kw_only=True)
class Situation:
    bound: int  # K
    is_admitting: bool
    is_ending: bool
    is_asked_to_end: bool  # for a stop or a regrouping
    awaits_scores: bool
    # The open version.
    is_full: bool
    is_idle: bool  # no more work can reach it
    has_gradients: bool
    awaits_link: bool  # closing it would make a trip on a poor link too old
    # The merge.
    is_merge_due: bool
    is_merge_ready: bool  # the version is full, the last is over, and it has enough offices
    has_uncollected: bool
    oldest: int  # the age of the oldest micro-batch that is yet to join one
    # The checkpoint.
    can_save: bool  # none is open
    has_work: bool
    has_absences: bool  # enough time waited for offices to need saving by itself
    is_save_due: bool
    is_overdue: bool  # it has waited too long for the version to fill
    may_close_short: bool  # since it is overdue. A drain would stop all for the slowest server
    is_late: bool  # rule 3's time is up
    has_old_steps: bool  # whole steps have been unsaved for as long

    @property
    def has_unsaved(self) -> bool:
        return self.has_work or (self.has_absences and not self.is_ending)

    @property
    def is_at_rest(self) -> bool:
        """Whether all work is saved, and no more is coming."""
        return self.is_idle and self.can_save and not self.has_work

    @property
    def saves_all(self) -> bool:
        """Whether a checkpoint would have new work, and leave none for the next."""
        return self.is_idle and self.has_work and not self.has_uncollected

    @property
    def wants_merge(self) -> bool:
        return self.is_full and self.is_merge_due

    @property
    def wants_save(self) -> bool:
        if not self.can_save:
            return False
        if self.is_idle and self.has_unsaved:
            return True
        return self.may_close_short or (self.is_full and self.is_save_due)

    @property
    def is_collecting(self) -> bool:
        """Whether every office is to hand in its contribution now."""
        if self.bound:
            return self.is_idle
        return self.is_idle or self.wants_save or self.wants_merge

    @property
    def overrides_links(self) -> bool:
        """Applies rule 3: the checkpoint goes ahead, though it makes a trip too old."""
        return self.wants_save and self.is_late and self.has_old_steps

    @property
    def may_save(self) -> bool:
        """Whether no trip stands in the way of a barrier."""
        if self.overrides_links or (self.is_late and self.is_idle and self.is_asked_to_end):
            return True
        return self.oldest < self.bound and (self.is_late or not self.awaits_link)

    @property
    def may_merge(self) -> bool:
        return self.is_merge_ready and self.oldest < oldest_before_merge(self.bound)


def decide(now: Situation) -> Action:
    if now.is_collecting and now.has_uncollected and not now.overrides_links:
        return Action.COLLECT
    if now.wants_save and now.may_save:
        return Action.SAVE
    may_close = now.is_full or (now.is_idle and now.has_gradients)
    if may_close and not now.awaits_link:
        return Action.MERGE if now.wants_merge and now.may_merge else Action.STEP
    if now.is_ending and now.is_at_rest and not now.awaits_scores:
        return Action.WRAP_UP
    if now.bound or (now.is_admitting and not now.is_overdue):
        return Action.GRANT
    return Action.WAIT
