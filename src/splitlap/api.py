"""The commands `run`, `compare` and `export`, for Python programs."""

import json
import os
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from msgspec.structs import asdict

from splitlap.errors import RunError, UserError
from splitlap.job import Job, Link, Model, load_job, with_settings
from splitlap.lab.compare.comparison import HELD_OUT_TOKENS, compare_modes
from splitlap.lab.compare.measures import Comparison
from splitlap.lab.compare.study import study_modes
from splitlap.lab.compare.study_figures import Study
from splitlap.lab.given import Data, write_data, write_model
from splitlap.lab.run import run_job
from splitlap.lab.summary import Summary
from splitlap.learning.contention import watch_default_threads
from splitlap.operator.checkpoints import export_checkpoint
from splitlap.protocol.lifecycle.choice import Choice

__all__ = [
    "Comparison",
    "Job",
    "RunError",
    "Study",
    "Summary",
    "UserError",
    "compare",
    "export",
    "run",
    "study",
]

PathLike = str | os.PathLike[str]
Settings = Mapping[str, object]


def run(
    job: Job | PathLike | None,
    out: PathLike,
    *,
    settings: Settings | None = None,
    data: Data | None = None,
    model: Any = None,
    tokenizer: Any = None,
    progress: bool = False,
) -> Summary:
    """Runs or resumes a job on this machine, and exports it to `out`/model.

    `settings` changes keys of the job, as in `{"train.mode": "sync"}`. `data` takes the place of
    `local.data`, and `model` with `tokenizer` that of `model.name`.
    """
    return run_job(_job(job, out, settings, data, model, tokenizer), Path(out), progress=progress)


def compare(
    job: Job | PathLike | None,
    out: PathLike,
    *,
    settings: Settings | None = None,
    sync_settings: Settings | None = None,
    async_settings: Settings | None = None,
    data: Data | None = None,
    model: Any = None,
    tokenizer: Any = None,
    held_out_tokens: int = HELD_OUT_TOKENS,
    progress: bool = False,
) -> Comparison:
    """Runs a job in both modes, and writes compare.json and report.html to `out`."""
    return compare_modes(
        _job(job, out, settings, data, model, tokenizer),
        Path(out),
        set_sync=_as_options(sync_settings),
        set_async=_as_options(async_settings),
        held_out_tokens=held_out_tokens,
        progress=progress,
    )


def study(
    job: Job | PathLike | None,
    out: PathLike,
    *,
    seeds: int = 1,
    sweep: tuple[str, Iterable[object]] = ("", ()),
    settings: Settings | None = None,
    sync_settings: Settings | None = None,
    async_settings: Settings | None = None,
    data: Data | None = None,
    model: Any = None,
    tokenizer: Any = None,
    held_out_tokens: int = HELD_OUT_TOKENS,
    progress: bool = False,
) -> Study:
    """Compares for each seed and each value of one key, as in `sweep=("train.window", [2, 8])`."""
    key, values = sweep
    return study_modes(
        _job(job, out, settings, data, model, tokenizer),
        Path(out),
        seeds=seeds,
        key=key,
        values=[each if isinstance(each, str) else _as_toml(key, each) for each in values],
        set_sync=_as_options(sync_settings),
        set_async=_as_options(async_settings),
        held_out_tokens=held_out_tokens,
        progress=progress,
    )


def export(
    folder: PathLike,
    out: PathLike,
    *,
    checkpoint: Choice = None,
    merged: bool = False,
    model: PathLike | None = None,
) -> Path:
    """Writes a run's or a cluster's checkpoint as a model.

    `checkpoint` is a number, "best" or "last". The default is the last, unless a scored one is
    clearly better. `model` is the base model's folder, if it is not where the job says.
    """
    watch_default_threads()
    base = Path(model) if model else None
    with ThreadPoolExecutor(1) as thread:  # the caller's may be running an event loop
        thread.submit(export_checkpoint, Path(folder), Path(out), checkpoint, merged, base).result()
    return Path(out)


def _job(
    source: Job | PathLike | None,
    out: PathLike,
    settings: Settings | None,
    data: Data | None,
    model: Any,
    tokenizer: Any,
) -> Job:
    watch_default_threads()
    options, given = _as_options(settings), {}
    if data is not None:
        given["local.data"] = write_data(data, Path(out))
    if model is not None or tokenizer is not None:
        given["model.name"] = write_model(model, tokenizer, Path(out))
    options += _as_options(given)
    if isinstance(source, str | os.PathLike):
        return load_job(Path(source), options)
    if not isinstance(source, Job | None):
        raise UserError("job must be a job file's path, a Job or None. Give keys as settings.")
    job = with_settings(source or Job(model=Model(name="")), options)
    if not job.model.name:
        raise UserError("the job names no model. Set model.name, or give model and tokenizer.")
    return job


def _as_options(settings: Settings | None) -> list[str]:
    return [f"{key}={_as_toml(key, value)}" for key, value in (settings or {}).items()]


def _as_toml(key: str, value: object) -> str:
    if isinstance(value, Link):
        value = {name: each for name, each in asdict(value).items() if each is not None}
    if isinstance(value, Mapping):
        pairs = (f"{_as_toml(key, name)} = {_as_toml(key, each)}" for name, each in value.items())
        return f"{{{', '.join(pairs)}}}"
    if isinstance(value, list | tuple):
        return f"[{', '.join(_as_toml(key, each) for each in value)}]"
    try:  # JSON writes numbers and strings as TOML does
        return json.dumps(value, ensure_ascii=False, default=os.fspath)
    except TypeError as error:
        raise UserError(
            f"{key} cannot be a {type(value).__name__}: a setting is a number, text, list or dict. "
            "Give objects as data=, model= and tokenizer=, and an optimizer or a correction by "
            "the name of its entry point (docs/extending.md)."
        ) from error
