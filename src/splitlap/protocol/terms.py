"""What a job asks of an office, and the grounds on which an office declines it."""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from splitlap.job import Job

# One word of a fixed few is all that the servers learn of an office's policy.
Objection = Literal["cover", "model", "epochs", "consent"]
OBJECTIONS: dict[Objection, str] = {
    "cover": "the job's adapter or optimizer may show its words to other offices",
    "model": "its policy does not list the job's base model",
    "epochs": "the job has more epochs than its policy allows",
    "consent": "it has not given its consent to the job as it now is",
}
# Under these, only LoRA's B is merged, from enough text and with its rows evened (docs/privacy.md).
# An unset optimizer is derived as one of them, and the office checks again once it is.
COVERING = {("lora", optimizer) for optimizer in (None, "soap", "adam", "muon")}


def has_cover(job: Job) -> bool:
    """Tells whether the job's merges are known to hide an office's words from the others."""
    return (job.model.adapter, job.train.optimizer) in COVERING


class Terms(Struct, frozen=True):
    model: str  # its fingerprint
    epochs: int
    has_cover: bool
    # For release 0.5.0: a consent's rounds, or the passes that an office had spent in them.
    rounds: int = 0
    passes: int = 0  # over one chat, in all. These bound no job: an office only teaches no more

    @property
    def most_passes(self) -> int:
        """The page of release 0.5.0 worded each round of a consent as one pass."""
        return self.passes or self.epochs + self.rounds

    def include(self, asked: "Terms") -> bool:
        """Tells whether an office that agreed to these has agreed to `asked`."""
        is_as_safe = asked.has_cover or not self.has_cover
        return asked.model == self.model and asked.epochs <= self.epochs and is_as_safe


class Decline(Struct, frozen=True):
    """The servers' record of an office's objection."""

    objection: Objection
    epochs: int  # the job's, at the time

    def applies_to(self, job: Job) -> bool:
        """Tells whether the job still has what was objected to. If not, the office is awaited."""
        if self.objection == "epochs":
            return job.train.most_passes >= self.epochs
        return not (self.objection == "cover" and has_cover(job))


def undecided(declines: Mapping[str, Objection]) -> set[str]:
    """Names the offices that have yet to consent. They are awaited, like any that is late."""
    return {office for office, objection in declines.items() if objection == "consent"}


def awaits_consents(ready: int, undecided: int) -> bool:
    """Tells whether the offices that are ready are too few to size a job for the undecided too.

    Boxes come within moments of each other, but people consent over days.
    """
    return undecided > ready
