"""`splitlap run`: a whole job on this machine."""

import argparse
import os
import sys
from pathlib import Path
from typing import TextIO

from splitlap.cli.common import add_job_arguments, clean_up_on_sigterm
from splitlap.job import load_job
from splitlap.lab.faults.plan import load_fault_plan
from splitlap.lab.run import run_job


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_arguments(parser)
    parser.add_argument(
        "--out", type=Path, metavar="DIR", required=True, help="a new folder, or one to resume"
    )
    parser.add_argument("--mode", choices=["async", "sync"], help="replaces train.mode")
    parser.add_argument("--faults", type=Path, metavar="PLAN", help="a file of faults to inject")


def run(arguments: argparse.Namespace) -> int:
    mode = [f"train.mode={arguments.mode}"] if arguments.mode else []
    job = load_job(arguments.job, [*arguments.set, *mode])
    faults = load_fault_plan(arguments.faults) if arguments.faults else None
    clean_up_on_sigterm()
    summary = run_job(job, arguments.out, faults=faults)
    _tell(summary.describe(), sys.stdout if summary.succeeded else sys.stderr)
    if (arguments.out / "model").exists():
        _tell(f"The model is in {arguments.out / 'model'}.", sys.stdout)
    if summary.ending == "stopped":
        _tell("The same command resumes it.", sys.stdout)
    _tell("", sys.stderr, end="")  # progress may be left in its buffer
    return 0 if summary.succeeded else 1


def _tell(text: str, stream: TextIO, end: str = "\n") -> None:
    """The exit code is the job's, even if the terminal or the pipe has gone."""
    try:
        print(text, file=stream, end=end, flush=True)
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
