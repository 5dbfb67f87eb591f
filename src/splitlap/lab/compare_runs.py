"""Starts a comparison's runs, and remembers when, so that an interrupted one can go on."""

import shutil
import time
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.fresh import run_fresh
from splitlap.lab.summary import Summary
from splitlap.storage.files import write_file


class Run(msgspec.Struct):
    job: Job
    starts: list[float] = []  # Unix seconds
    summary: Summary | None = None


class Runs:
    """The runs in a comparison's folder, recorded in runs.json. Removing a run forgets it."""

    def __init__(self, out: Path, *, progress: bool) -> None:
        self._out = out
        self._progress = progress
        self._path = out / "runs.json"
        try:
            out.mkdir(parents=True, exist_ok=True)
            text = self._path.read_bytes() if self._path.exists() else b"{}"
            recorded = msgspec.json.decode(text, type=dict[str, Run])
        except (OSError, msgspec.DecodeError) as error:
            raise UserError(f"cannot use {out}: {error}. Name a new folder.") from error
        self._runs = {name: run for name, run in recorded.items() if (out / name).exists()}

    def __getitem__(self, name: str) -> Run:
        return self._runs[name]

    def require_same(self, name: str, job: Job) -> None:
        run = self._runs.get(name)
        if (self._out / name).exists() and (run is None or run.job != job):
            raise UserError(
                f"{self._out / name} holds a run that is not part of this comparison, or has "
                "other settings. Remove it to run that mode again, or name a new --out folder."
            )

    def finish(self, name: str, job: Job) -> Summary:
        """Starts or resumes the run, unless it has ended."""
        self.require_same(name, job)
        run = self._runs.setdefault(name, Run(job))
        if run.summary is None:
            run.starts.append(time.time())
            self._save()
            summary = run_fresh(job, self._out / name, progress=self._progress)
            if summary.ending in ("stopped", "failed"):
                raise UserError(
                    f"the {name} run ended early ({summary.notice or summary.ending}). "
                    "Give the same command again to go on."
                )
            run.summary = summary
            self._save()
        return run.summary

    def branch(self, source: str, name: str, job: Job) -> None:
        """Makes `name` a copy of a finished run, with its clock, to be resumed as `job`."""
        starts = self._runs[source].starts
        run = self._runs.get(name)
        if run and run.job == job and run.starts[: len(starts)] == starts:
            return
        if run is None:
            self.require_same(name, job)
        # With no starts on record, a copy that is interrupted is made again.
        self._runs[name] = Run(job)
        self._save()
        shutil.rmtree(self._out / name, ignore_errors=True)
        shutil.copytree(self._out / source, self._out / name, symlinks=True)
        self._runs[name].starts = list(starts)
        self._save()

    def _save(self) -> None:
        write_file(self._path, msgspec.json.encode(self._runs))
