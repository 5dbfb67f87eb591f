"""Optimizers and corrections by name. Any installed package may add one, through an entry point.

A job only names its parts. So a node runs no code but what its own owner has installed.
"""

from functools import cache
from importlib.metadata import EntryPoint, entry_points
from typing import TYPE_CHECKING, Any, Literal

from splitlap.errors import UserError

if TYPE_CHECKING:
    from torch import Tensor

Kind = Literal["optimizer", "correction"]


class Correction:
    """What servers do about a stale gradient. This one does nothing but obey K."""

    refreshes = False  # whether the backward pass runs on today's weights, with tensor 3 mended
    optimizer: str | None = None  # takes the place of the job's in overlapped mode

    def correct(self, gradient: "Tensor", then: "Tensor", now: "Tensor", age: int) -> "Tensor":
        """`gradient` was computed at the weights `then`, which are `age` versions older than `now`.

        All three are flat, and must be left as they are. It is a sum over a pass's tokens.
        """
        return gradient


class Refresh(Correction):
    refreshes = True


class Precondition(Correction):
    optimizer = "muon"


@cache
def find(kind: Kind, name: str) -> EntryPoint:
    known = entry_points(group=f"splitlap.{kind}s")
    if name not in known.names:
        raise UserError(
            f"train.{kind} is {name!r}, but this machine has only "
            f"{', '.join(sorted(known.names))}. Choose one, or install the package that adds it."
        )
    return known[name]


def load(kind: Kind, name: str) -> Any:
    entry = find(kind, name)
    try:
        return entry.load()
    except Exception as error:  # another package's code can fail in any way
        raise UserError(
            f"cannot load the {kind} {name!r} from {entry.value}: {error!r}. "
            "Mend or reinstall that package."
        ) from error


@cache
def correction(name: str) -> Correction:
    found = load("correction", name)
    if not (isinstance(found, type) and issubclass(found, Correction)):
        raise UserError(f"the correction {name!r} must be a subclass of splitlap.parts.Correction.")
    return found()
