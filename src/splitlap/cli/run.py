"""`splitlap run`: a whole job on this machine."""

import argparse
import sys
from pathlib import Path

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
    print(summary.describe(), file=sys.stdout if summary.succeeded else sys.stderr)
    if (arguments.out / "model").exists():
        print(f"The model is in {arguments.out / 'model'}.")
    if summary.ending == "stopped":
        print("The same command resumes it.")
    return 0 if summary.succeeded else 1
