"""Which checkpoint a user means. A model that is in doubt is never picked by default."""

from collections.abc import Iterable
from numbers import Integral
from typing import Literal

from splitlap.errors import UserError
from splitlap.protocol.lifecycle.state import Commit, Kept, Reference, listed

Choice = int | Literal["best", "last"] | None  # of a checkpoint; None: the job's model


def pick(commit: Commit, choice: Choice, where: str) -> Reference:
    """Finds that checkpoint of the job in the folder `where`, or raises `UserError`."""
    number = int(choice) if isinstance(choice, Integral) else None
    if number is None and choice not in (None, "best", "last"):
        raise UserError(f'{choice!r} names no checkpoint. Give an integer, "best" or "last".')
    if choice is None:
        number = commit.preferred.number if commit.preferred else 0
    elif choice == "best":
        number = commit.best
        if commit.checkpoints and number is None:
            kept = listed(each.reference.number for each in commit.checkpoints)
            raise UserError(
                f"the job in {where} has not recorded its best checkpoint since an upgrade or a "
                f"recovery. Choose one by the losses in `status --json`. Kept: {kept}."
            )
    if commit.checkpoints and choice in (None, "best") and not number:
        raise UserError(
            f"no checkpoint of the job in {where} is known to score better than the base model. "
            "`--checkpoint last` gives the newest all the same."
        )
    if choice in (None, "best") and commit.is_doubted:
        raise UserError(
            f"the model of the job in {where} is in doubt, as `status` explains. "
            f"Export it with --checkpoint {number}, `evaluate` it, and `approve` it if it is good."
        )
    lost = {each.number: each for each in commit.lost}  # a backup may have a good copy
    if number and number in lost.keys() - {each.reference.number for each in commit.checkpoints}:
        return lost[number]
    return choose(commit.checkpoints, number, where).reference


def choose(kept: Iterable[Kept], number: int | None, where: str) -> Kept:
    """Finds the one with that number, or for None the newest."""
    by_number = {each.reference.number: each for each in kept}
    if not by_number:
        raise UserError(f"the job in {where} has saved nothing yet. Wait for its first checkpoint.")
    number = max(by_number) if number is None else number
    if number not in by_number:
        raise UserError(f"checkpoint {number} is not kept. Kept: {listed(by_number)}.")
    return by_number[number]
