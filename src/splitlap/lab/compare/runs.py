"""The runs in a comparison's folder. One that has ended is kept, and one that has not goes on."""

import shutil
from pathlib import Path

from splitlap.errors import UserError
from splitlap.job import SEQUENCE_LENGTH, Job, filled, keeping_budget, keeping_replay
from splitlap.job.choices import Choices
from splitlap.lab.deal import changes
from splitlap.lab.outputs import RECORD
from splitlap.lab.run import run_job
from splitlap.lab.run_folder import Record, RunFolder
from splitlap.lab.signals import StopRequest
from splitlap.lab.summary import Summary
from splitlap.learning.model_files import has_digest
from splitlap.operator.checkpoints import last_commit, load_checkpoint
from splitlap.operator.status import read_status
from splitlap.records.dataset import Snapshot


def starts(run: Path) -> list[float]:
    record = _record(run)
    return record.starts if record else []


def chosen(run: Path) -> Choices:
    """Empty until the run has begun to train."""
    record = _record(run)
    return record.chosen if record else {}


def offices(run: Path) -> list[str]:
    status = read_status(run)
    return sorted(office.name for office in status.clients) if status else []


def require_same_job(job: Job, run: Path, shared: Choices) -> None:
    """A run may resume with new settings, but its curve would then mix two jobs."""
    record = _record(run)
    if record and not _is_same(filled(record.job, shared), filled(job, shared)):
        raise UserError(
            f"{run} holds a run with other settings. Remove it to run that mode again, "
            "or give --out a new folder."
        )


def require_unchanged_text(job: Job, kept: Path, new: Path) -> None:
    """Before `new` reads the files, which would take it as long as a run to find out."""
    if _record(kept) and not _record(new):
        for folder, how in changes(job, kept).items():
            raise UserError(
                f"{folder} has changed since {kept} read it: {how}. Both modes must have the same "
                "text. Remove that run too, or give --out a new folder."
            )


def require_same_model(job: Job, base: Path, run: Path) -> None:
    """A run's checkpoints are scored on the folders as they are now."""
    commit = last_commit(run)
    digests = {base: commit.model}
    if job.model.start_from and commit.checkpoints:
        digests[Path(job.model.start_from)] = load_checkpoint(run).job.model.start_digest or ""
    for folder, digest in digests.items():
        if digest and not has_digest(digest, folder):
            raise UserError(
                f"{folder} has changed since {run} trained on it. Both modes must have the same "
                "model. Remove that run too, or give --out a new folder."
            )


def require_equal_snapshots(one: Path, other: Path) -> None:
    texts = [
        {name: Snapshot.load(run / "nodes" / name).digest for name in offices(run)}
        for run in (one, other)
    ]
    for name, _ in sorted(texts[0].items() ^ texts[1].items()):
        raise UserError(
            f"{one} and {other} read different text for {name}, so they cannot be compared. "
            "Remove the older of the two, or give --out a new folder."
        )


def finish(job: Job, run: Path, *, progress: bool) -> Summary:
    summary = run_job(job, run, progress=progress, stop=(stop := StopRequest()))
    if summary.ending in ("stopped", "failed"):
        reason = summary.describe().splitlines()[0]
        raise UserError(f"{run} ended early. {reason} The same command resumes the comparison.")
    if stop.received:
        raise UserError(f"stopped as {run} ended. The same command resumes the comparison.")
    return summary


def clear_unless_same_job(job: Job, run: Path) -> None:
    if (record := _record(run)) and not _is_same(record.job, job):
        shutil.rmtree(run)


def _is_same(recorded: Job, job: Job) -> bool:
    """Compares two jobs. Release 0.2.0 recorded its defaults for keys that are now left unset."""
    job = keeping_budget(recorded, keeping_replay(recorded, job))
    return recorded in (job, filled(job, {"train.sequence_length": SEQUENCE_LENGTH}))


def _record(run: Path) -> Record | None:
    return RunFolder(run).record if (run / RECORD).exists() else None
