"""What a client is doing or waiting for, in its own words. That dies with its process."""

from typing import Literal

from msgspec import Struct

Kind = Literal[
    "connecting", "unreachable", "left out", "consent", "declined", "resting", "preparing",
    "waiting", "teaching", "taught", "set aside", "cannot",
    "ended", "stopped", "diverged", "failed",
]  # fmt: skip
# In any other state it has no work, through no fault of its release.
ON_TRIAL: tuple[Kind, ...] = ("connecting", "teaching", "set aside", "cannot")
ON_THE_WAY: tuple[Kind, ...] = ("resting", "preparing", "waiting")  # these mend no failure


class State(Struct, frozen=True, tag=True):
    kind: Kind
    reason: str = ""

    def then(self, new: "State") -> "State":
        """A failure stands while the client tries again, until that has worked."""
        return self if self.kind == "cannot" and new.kind in ON_THE_WAY else new
