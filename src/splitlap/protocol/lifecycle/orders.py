"""What the operator has ordered for one job.

Each command has a serial number, above that of every command before it, and nothing else raises
one. Two copies merge by taking the later order of each kind. So a recovery needs no clock, and a
command that was given to an outdated registry undoes only what it contradicts.
"""

from collections.abc import Iterable

from msgspec import Struct


class Orders(Struct, frozen=True, omit_defaults=True):
    """The serial number of the last order of each kind, or 0."""

    stop: int = 0
    resume: int = 0  # or the job's `submit`
    settings: int = 0  # a change to them
    hold: int = 0  # of the model, for approval
    lift: int = 0  # of that hold
    approval: tuple[int, str] = (0, "")  # with the checkpoint's digest
    dismissals: dict[str, int] = {}  # by office
    recall: int = 0  # of all that were dismissed
    base_offices: tuple[str, ...] = ()  # who taught the base model, if the job does not say so
    base_recited: int = 0  # likewise, the offices whose text its base or start was found to recite

    @property
    def serial(self) -> int:
        """The newest serial number. Every kind that is left out here comes with a `resume`."""
        return max(self.stop, self.resume, self.approval[0], *self.dismissals.values())

    @property
    def is_stopping(self) -> bool:
        """Whether the last order is a stop. That wins a tie, when neither knew of the other."""
        return self.stop >= max(self.resume, 1)

    @property
    def is_holding(self) -> bool:
        return self.hold >= max(self.lift, 1)

    @property
    def dismissed(self) -> frozenset[str]:
        """The offices that the job does not wait for."""
        return frozenset(self.dismissals)

    def approves(self, digest: str) -> bool:
        return digest == self.approval[1]

    def lacks(self, other: "Orders") -> bool:
        return self != other and merged([self, other]) != self


def serial_after(known: int, now: float) -> int:
    """Numbers a command, above all that are `known` and no lower than the Unix time.

    Only a clock can order it after one that another folder gave, and the registry has lost.
    So `now` is by the registry's, since two folders' machines may disagree.
    """
    return max(known + 1, int(now))


def merged(copies: Iterable[Orders]) -> Orders:
    """Takes the latest order of each kind."""
    every = [Orders(), *copies]
    recall = max(each.recall for each in every)
    dismissals = sorted(item for each in every for item in each.dismissals.items())
    return Orders(
        stop=max(each.stop for each in every),
        resume=max(each.resume for each in every),
        settings=max(each.settings for each in every),
        hold=max(each.hold for each in every),
        lift=max(each.lift for each in every),
        approval=max(each.approval for each in every),
        dismissals={office: serial for office, serial in dismissals if serial > recall},
        recall=recall,
        base_offices=tuple(sorted({name for each in every for name in each.base_offices})),
        base_recited=max(each.base_recited for each in every),
    )
