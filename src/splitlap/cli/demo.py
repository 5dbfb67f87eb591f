"""`splitlap demo`: compare both modes on a built-in model and generated notes."""

import argparse
import itertools
from pathlib import Path

from splitlap.cli.compare import compare_and_show
from splitlap.errors import UserError
from splitlap.job import load_job
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model

OFFICES = 4
NOTES = 200
HELD_OUT_TOKENS = 4096

JOB = """\
# The demo's job. Try a change with: splitlap compare job.toml --out NEW_FOLDER
[model]
name = "base-model"

[train]
sequence_length = 64
max_tokens = 28_000
learning_rate = 2e-3

[checkpoint]
every_versions = 10

[local]
data = "offices"
pseudonymise = false  # these notes name nobody
servers = 2
mbps = [20, 50]
rtt_ms = [80, 300]
loss_percent = [0, 1]
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--out", metavar="DIR", type=Path, help="a new folder (default: the next free runs/demo-N)"
    )


def run(arguments: argparse.Namespace) -> int:
    folders = (Path("runs", f"demo-{number}") for number in itertools.count(1))
    out = arguments.out or next(folder for folder in folders if not folder.exists())
    print(
        f"Training a small transformer on generated case notes: {OFFICES} offices, two servers, "
        f"slow links.\nFirst in lockstep, then overlapped. About two minutes, in {out}.",
        flush=True,
    )
    return compare_and_show(load_job(write_demo(out)), out, HELD_OUT_TOKENS)


def write_demo(out: Path) -> Path:
    """Writes the model, the notes and the job file, and returns the last."""
    try:
        out.mkdir(parents=True, exist_ok=True)
        if any(out.iterdir()):
            raise UserError(f"{out} is not empty. Name a new folder with --out.")
        write_builtin_model(out / "base-model", layers=3, width=64)
        write_case_notes(out / "offices", OFFICES, NOTES, seed=1)
        (out / "job.toml").write_text(JOB)
    except OSError as error:
        raise UserError(f"cannot write to {out}: {error.strerror}. Name another --out.") from error
    return out / "job.toml"
