"""A scenario's arms at one seed: their jobs, which of them to run, and their kept results."""

import fcntl
import math
import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job, load_job, with_settings
from splitlap.lab.cores import usable_cores
from splitlap.storage.files import write_file

JOBS = Path(__file__).parent / "jobs"

LOCKSTEP = ("train.mode=sync", "train.window=1")
# Lockstep's best where links are the limit: a refresh then cancels the error of a coarse tensor 2.
DRAFTS = "wire.bits=[4,2,4,2]"
TEXTBOOK = (*LOCKSTEP, "wire.codec=bf16")
PIPELINED = ("train.mode=sync", "train.window=6")


class Figures(dict[str, Any]):
    """What an arm measured. A missing figure is NaN, and so is all that is computed from it."""

    def __missing__(self, key: str) -> float:
        return math.nan


class Kept(msgspec.Struct):
    job: Any
    inputs: Any
    commit: str
    cores: list[int]
    load_before: float  # the machine's load average: above 0, the arm had company
    figures: dict[str, Any]


@dataclass(frozen=True)
class Request:
    scenario: str
    corpus: Path
    out: Path
    settings: list[str]
    only: list[str]
    again: bool
    seconds: float | None = None  # of a slice, after which separate machines stop the job


class Bench:
    def __init__(self, request: Request, seed: int) -> None:
        self.request, self.seed = request, seed
        self.folder = request.out / f"seed-{seed}"
        self.folder.mkdir(parents=True, exist_ok=True)
        self.arms: dict[str, Kept | None] = {}
        self.job = load_job(
            JOBS / f"{request.scenario}.toml",
            [f"seed={seed}", path_setting("local.data", request.corpus), *self.settings_for(None)],
        )

    def use(self, *settings: str) -> None:
        """Changes the job of every arm, unless the command line has set the same key."""
        self.job = with_settings(self.job, [*settings, *self.settings_for(None)])

    def settings_for(self, arm: str | None) -> list[str]:
        """The command line's settings that name this arm, or that name none."""
        chosen = []
        for setting in self.request.settings:
            key, _, value = setting.partition("=")
            pattern, _, key = key.rpartition(":")
            if fnmatchcase(arm, pattern) if arm else not pattern:
                chosen.append(f"{key}={value}")
        return chosen

    def job_for(self, arm: str, *settings: str) -> Job:
        return with_settings(self.job, [*settings, *self.settings_for(arm)])

    def arm(
        self,
        name: str,
        work: Callable[..., dict[str, Any]],
        *settings: str,
        optional: bool = False,
        **inputs: Any,
    ) -> Figures:
        """The figures of `work(job, folder, **inputs)`. An optional arm runs only if named."""
        job, file = self.job_for(name, *settings), self.folder / f"{name}.json"
        only = self.request.only
        wanted = any(fnmatchcase(name, each) for each in only) if only else not optional
        if wanted:
            with file.with_suffix(".lock").open("w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)  # another command may be running this arm
                if self.request.again or not _read(file, job, inputs):
                    self._run(name, work, job, inputs)
        kept = self.arms[name] = _read(file, job, inputs)
        figures = kept.figures if kept else {}
        return Figures({key: value for key, value in figures.items() if value is not None})

    def _run(
        self, name: str, work: Callable[..., dict[str, Any]], job: Job, inputs: dict[str, Any]
    ) -> None:
        file, folder = self.folder / f"{name}.json", self.folder / name
        if file.exists() and folder.exists() and not self.request.again:
            raise UserError(f"{folder} was run with other settings. Replace it with --again.")
        file.unlink(missing_ok=True)
        shutil.rmtree(folder, ignore_errors=True)  # the timing of a resumed run is of no use
        print(f"{self.request.scenario}, seed {self.seed}: {name}", file=sys.stderr, flush=True)
        conditions = _commit(), usable_cores(), os.getloadavg()[0]
        kept = Kept(job, inputs, *conditions, work(job, folder, **inputs))
        write_file(file, msgspec.json.format(msgspec.json.encode(kept)))


def path_setting(key: str, path: Path) -> str:
    return f"{key}={msgspec.json.encode(str(path)).decode()}"


def trip_length(job: Job) -> int:
    """Returns `job.train.length`, in a way that also works under release 0.2."""
    return int(getattr(job.train, "length", job.train.sequence_length))


def _read(file: Path, job: Job, inputs: dict[str, Any]) -> Kept | None:
    if not file.exists():
        return None
    kept = msgspec.json.decode(file.read_bytes(), type=Kept)
    same_inputs = kept.inputs == msgspec.json.decode(msgspec.json.encode(inputs))
    return kept if same_inputs and msgspec.convert(kept.job, Job) == job else None


def _commit() -> str:
    if not shutil.which("git"):
        return ""
    command = ["git", "describe", "--always", "--dirty"]
    return subprocess.run(command, cwd=JOBS, capture_output=True, text=True).stdout.strip()
