"""The runs in a comparison's folder. One that has ended is kept, and one that has not goes on."""

import shutil
from pathlib import Path

from splitlap.choices import Choices
from splitlap.errors import UserError
from splitlap.job import Job, filled
from splitlap.lab.run import run_job
from splitlap.lab.run_folder import RECORD, Record, RunFolder
from splitlap.lab.summary import Summary
from splitlap.operator.control import read_status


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
    if (record := _record(run)) and filled(record.job, shared) != filled(job, shared):
        raise UserError(
            f"{run} holds a run with other settings. Remove it to run that mode again, "
            "or give --out a new folder."
        )


def finish(job: Job, run: Path, *, progress: bool) -> Summary:
    summary = run_job(job, run, progress=progress)
    if summary.ending in ("stopped", "failed"):
        reason = summary.describe().splitlines()[0]
        raise UserError(f"{run} ended early. {reason} The same command resumes the comparison.")
    return summary


def clear_unless_same_job(job: Job, run: Path) -> None:
    if (record := _record(run)) and record.job != job:
        shutil.rmtree(run)


def _record(run: Path) -> Record | None:
    return RunFolder(run).record if (run / RECORD).exists() else None
