"""A run's folder: its lock, and the record that tells a new job from one to resume."""

import fcntl
import logging
import os
import shutil
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import mkdtemp

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job, StartText, require_resumable
from splitlap.job.choices import Choices, choices
from splitlap.lab.outputs import LOCK, MADE_BEFORE_NODES, MADE_BY_A_RUN, RECORD, SUMMARY
from splitlap.lab.summary import Summary
from splitlap.learning.model_files import relocated
from splitlap.operator.cluster import writing
from splitlap.operator.runs import Record as Record
from splitlap.operator.runs import read_run
from splitlap.operator.status import still_ends_so
from splitlap.storage.files import make_folder, write_file

UNBEGUN = ".run-has-not-begun"
REMOVED_IF_UNBEGUN = (*MADE_BEFORE_NODES, "nodes")

log = logging.getLogger(__name__)


class RunFolder:
    def __init__(self, path: Path) -> None:
        self.path, self.record = path, read_run(path)

    def make(self, name: str) -> None:
        """One of `MADE_BEFORE_NODES`. Until the job begins, a mark in it says whose it is."""
        if not (self.record or (self.path / name / UNBEGUN).exists()):
            with writing(self.path / name):
                (self.path / name).mkdir(mode=0o700)
                write_file(self.path / name / UNBEGUN, b"")

    def finished(self, job: Job, offices: Collection[str] = ()) -> Summary | None:
        """The summary, if this very job has nothing left to do."""
        if not (self.record and self.record.is_for(job) and (self.path / "model").exists()):
            return None
        if not {*offices} <= {*self.record.nodes}:
            return None
        try:
            summary = msgspec.json.decode((self.path / SUMMARY).read_bytes(), type=Summary)
        except (FileNotFoundError, msgspec.DecodeError):
            return None
        is_over = summary.ending in ("complete", "limit")
        return (
            summary
            if is_over and still_ends_so(self.path, summary.ending, summary.checkpoint)
            else None
        )

    def require_same_job(self, job: Job) -> None:
        if self.record is None:
            return
        require_resumable(relocated(self.record.resolved, job), job)
        if (registry := self.record.job.local.registry) != job.local.registry:
            raise UserError(
                f"the job in {self.path} is recorded in {registry}, so local.registry cannot "
                "change. Change it back, or use a new folder."
            )

    def require_same_nodes(self, names: Collection[str]) -> None:
        """A node may be added. One that is left out may hold the only copy of something."""
        for name in self.record.nodes if self.record else []:
            if name not in names:
                raise UserError(
                    f"the job in {self.path} has {name}, which local.servers or local.data now "
                    "leaves out. Put it back, or use a new folder."
                )

    def revision(self, job: Job) -> str | None:
        """A job that has begun keeps its commit, unless its file now names another."""
        if self.record and job.model.revision in (None, self.record.job.model.revision):
            return self.record.revision
        return job.model.revision

    def begin(
        self,
        job: Job,
        names: Collection[str],
        started: float,
        revision: str | None = None,
        start_text: StartText | msgspec.UnsetType = msgspec.UNSET,
    ) -> Record:
        earlier = self.record.starts if self.record else []
        chosen = choices(self.record.resolved) if self.record else {}
        text = self.record.start_text if self.record else start_text
        self.record = Record(job, list(names), [*earlier, started], revision, chosen, text)
        (self.path / SUMMARY).unlink(missing_ok=True)
        self._write(RECORD, self.record)
        make_folder(self.path / "nodes")
        for folder in _unbegun(self.path):
            (folder / UNBEGUN).unlink()
        return self.record

    def unbegin(self) -> None:
        """For a new job whose text has failed its check, before any node has started."""
        for name in REMOVED_IF_UNBEGUN:
            if (self.path / name).is_dir():
                write_file(self.path / name / UNBEGUN, b"")
        (self.path / RECORD).unlink()
        self.record = None

    def note_chosen(self, chosen: Choices) -> None:
        if self.record and chosen and chosen != self.record.chosen:
            self.record.chosen = chosen
            self._write(RECORD, self.record)

    def end(self, summary: Summary) -> None:
        self._write(SUMMARY, summary)

    def _write(self, name: str, value: msgspec.Struct) -> None:
        write_file(self.path / name, msgspec.json.format(msgspec.json.encode(value)) + b"\n")


@contextmanager
def claim_folder(path: Path) -> Iterator[RunFolder]:
    """Locks the folder. Refuses one in which a run would overwrite what it did not make."""
    try:
        _require_free(path)
        make_folder(path)
        lock = (path / LOCK).open("a")
    except OSError as error:
        raise UserError(f"cannot write to {path}: {error.strerror}. Give another --out.") from error
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise UserError(
                f"another run is using {path}. Wait for it, end it with `splitlap stop`, "
                "or give another --out."
            ) from error
        folder = RunFolder(path)
        if not folder.record and (left := _unbegun(path)):
            # Anyone may have put files there since, so nothing is removed.
            aside = Path(mkdtemp(prefix=".killed-start-", dir=path))
            for each in left:
                each.rename(aside / each.name)
            log.warning("An earlier start was killed. What it left is in %s, and can go.", aside)
        try:
            yield folder
        finally:
            if not (path / RECORD).exists():  # a check has failed
                for each in _unbegun(path):
                    shutil.rmtree(each)


def _unbegun(path: Path) -> list[Path]:
    return [path / name for name in REMOVED_IF_UNBEGUN if (path / name / UNBEGUN).exists()]


def _require_free(path: Path) -> None:
    """The lock proves nothing: a run that fails leaves it, and the folder may be used for more."""
    taken = [path / name for name in MADE_BY_A_RUN if os.path.lexists(path / name)]
    unmarked = [each for each in taken if each not in _unbegun(path)]
    if unmarked and not (path / RECORD).exists():
        if (path / LOCK).exists() and path / "nodes" in taken:
            raise UserError(f"{path} has nodes but no {RECORD}. Restore it, or use a new folder.")
        raise UserError(
            f"{unmarked[0]} is not from a run that began, and a run would overwrite it. "
            "Move it away, or give --out a new folder."
        )
