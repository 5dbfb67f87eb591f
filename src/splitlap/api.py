"""The commands `run`, `compare` and `export`, for Python programs."""

import json
import os
from collections.abc import Mapping
from pathlib import Path

from splitlap.errors import RunError, UserError
from splitlap.job import Job, complete_job, load_job
from splitlap.lab.compare import HELD_OUT_TOKENS, compare_modes
from splitlap.lab.compare_measures import Comparison
from splitlap.lab.control import export_checkpoint
from splitlap.lab.run import run_job
from splitlap.lab.summary import Summary

__all__ = ["Comparison", "Job", "RunError", "Summary", "UserError", "compare", "export", "run"]

PathLike = str | os.PathLike[str]
Settings = Mapping[str, object]


def run(
    job: Job | PathLike, out: PathLike, *, settings: Settings | None = None, progress: bool = False
) -> Summary:
    """Runs or resumes a job on this machine, and exports it to `out`/model.

    `settings` changes keys of the job, as in `{"train.mode": "sync"}`.
    """
    return run_job(_job(job, settings), Path(out), progress=progress)


def compare(
    job: Job | PathLike,
    out: PathLike,
    *,
    settings: Settings | None = None,
    sync_settings: Settings | None = None,
    async_settings: Settings | None = None,
    held_out_tokens: int = HELD_OUT_TOKENS,
    progress: bool = False,
) -> Comparison:
    """Runs a job in both modes, and writes compare.json and report.html to `out`."""
    return compare_modes(
        _job(job, settings),
        Path(out),
        set_sync=_as_options(sync_settings),
        set_async=_as_options(async_settings),
        held_out_tokens=held_out_tokens,
        progress=progress,
    )


def export(
    folder: PathLike,
    out: PathLike,
    *,
    checkpoint: int | None = None,
    merged: bool = False,
    model: PathLike | None = None,
) -> Path:
    """Writes a run's or a cluster's checkpoint as a model. The default is the newest.

    `model` is the base model's folder, if it is not where the job says.
    """
    export_checkpoint(Path(folder), Path(out), checkpoint, merged, Path(model) if model else None)
    return Path(out)


def _job(job: Job | PathLike, settings: Settings | None) -> Job:
    if isinstance(job, Job):
        return complete_job(job, _as_options(settings))
    return load_job(Path(job), _as_options(settings))


def _as_options(settings: Settings | None) -> list[str]:
    # JSON writes numbers, strings and lists as TOML does.
    return [
        f"{key}={json.dumps(value, ensure_ascii=False, default=os.fspath)}"
        for key, value in (settings or {}).items()
    ]
