"""What the operator's commands read in a run's folder."""

import fcntl
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job, StartText
from splitlap.job.choices import Choices, choices, with_choices

FAULTS = "faults.jsonl"
LOCK = "run.lock"
RECORD = "run.json"


class Record(msgspec.Struct):
    """Written before the text is prepared, so that a run which is stopped keeps that work."""

    job: Job
    nodes: list[str]
    starts: list[float]
    revision: str | None = None  # the commit that `job.model.revision` meant at the first start
    chosen: Choices = {}  # for the keys that `job` leaves unset, once that is known
    start_text: StartText | msgspec.UnsetType = msgspec.UNSET  # as it was at the first start

    @property
    def resolved(self) -> Job:
        return with_choices(self.job, self.chosen)

    def is_for(self, job: Job) -> bool:
        """A derived key that `job` leaves out keeps its value, and so is no change."""
        return with_choices(job, choices(self.resolved)) == self.resolved


def read_run(path: Path) -> Record | None:
    """Reads a run's record, if its job has begun."""
    if not (file := path / RECORD).exists():
        return None
    try:
        return msgspec.json.decode(file.read_bytes(), type=Record)
    except msgspec.DecodeError as error:
        raise UserError(f"{file} is damaged ({error}). Restore it, or use a new folder.") from error


def is_in_use(path: Path) -> bool:
    if (path / LOCK).exists():
        with (path / LOCK).open() as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
    return False
