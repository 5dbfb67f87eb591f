"""Checks a GPU, with no network: the CUDA tests, then a timed and audited job of phi-1_5's shape.

It exits with 0 only if every test passed, the audit found nothing, and the job learnt.
"""

import argparse
import os
import subprocess
import sys
from pathlib import Path

import msgspec

from benchmarks.bench import path_setting
from benchmarks.random_models import write_random_model
from benchmarks.runs import events, train
from splitlap.errors import RunError, UserError
from splitlap.job import Job, Model, with_settings
from splitlap.lab.cores import usable_cores
from splitlap.lab.notes import write_case_notes

ROOT = Path(__file__).parents[1]
TESTS = (
    "learning/test_blocks.py::test_split_gives_the_unsplit_loss_and_gradients",
    "learning/test_worker.py::test_passes_give_autograds_gradient_at_the_current_weights",
    "learning/test_packed_neighbours.py"
    "::test_a_refreshed_trip_teaches_each_chat_as_if_it_were_alone",
    "learning/test_gpu_head.py",
    "system/test_system_cuda.py",
    "system/test_system_mathematics.py",
    "system/test_system_own_cuts.py",
    "system/test_system_rogues.py",
    "system/test_system_turns.py",
    "system/test_system_verdicts.py::test_the_reported_loss_is_the_exports_in_stock_transformers",
)
OFFICES, NOTES = 6, 120
SETTINGS = (
    "train.sequence_length=512",
    "train.held_out_batches=2",
    "model.client_layers=1",
    "local.servers=1",
    "local.shaper=none",
    "local.pseudonymise=false",
)


def run_tests(device: str, out: Path) -> list[str]:
    """Returns what went wrong."""
    workers = max(1, len(usable_cores()) // 2)
    options = [f"--device={device}", f"--numprocesses={workers}", f"--basetemp={out / 'tests'}"]
    tests = [f"tests/{each}" for each in TESTS]
    command = [sys.executable, "-m", "pytest", "-q", "--dist=worksteal", *options, *tests]
    return ["tests failed"] if subprocess.run(command, cwd=ROOT).returncode else []


def run_timed_job(device: str, out: Path, small: bool, settings: list[str]) -> list[str]:
    """Prints the job's figures, writes them all to job.json, and returns what went wrong."""
    data, model, folder = out / "offices", out / "model", out / "run"
    write_case_notes(data, OFFICES, NOTES, seed=1)
    write_random_model("random-small" if small else "random", data, model)
    own = [path_setting("local.data", data), f"local.device={device}", "train.max_seconds=60"]
    job = with_settings(Job(model=Model(name=str(model))), [*SETTINGS, *own, *settings])
    figures = train(job, folder)
    (out / "job.json").write_bytes(msgspec.json.format(msgspec.json.encode(figures)))
    for key in "saved", "tokens_per_second", "loss_before", "loss_after", "violations":
        print(f"{key}: {figures[key]}")
    wrong, before, after = figures["notes"], figures["loss_before"], figures["loss_after"]
    if before is None or after is None or not after < before:
        wrong.append("the held-out loss did not fall")
    if any(event["event"] in ("decline", "expel") for event in events(folder, "server-*")):
        wrong.append("a server declined an honest office's work")
    return wrong


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.gpu", description=__doc__)
    add = parser.add_argument
    add("--out", type=Path, required=True, metavar="DIR", help="a new folder, with room for 5 GB")
    add("--device", choices=["cpu", "cuda"], default="cuda", help="default: cuda")
    add("--small", action="store_true", help="a model of 3 narrow layers, to try the command")
    add("--only", choices=["tests", "job"])
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="change a key of the job")
    given = parser.parse_args()
    out, wrong = given.out.resolve(), []
    os.environ["HF_HUB_OFFLINE"] = "1"
    try:
        if out.exists():
            raise UserError(f"{out} exists, and a resumed job cannot be timed. Name a new folder.")
        if given.device == "cuda":  # or its tests would be skipped
            from splitlap.server.gpu import require_gpu  # seconds of imports

            require_gpu()
        out.mkdir(parents=True)
        if given.only != "job":
            wrong += run_tests(given.device, out)
        if given.only != "tests":
            wrong += run_timed_job(given.device, out, given.small, given.set)
    except (UserError, RunError) as error:
        print(f"benchmarks.gpu: {error}", file=sys.stderr)
        return 2 if isinstance(error, UserError) else 1
    print(f"Failed: {'; '.join(wrong)}." if wrong else f"Passed on {given.device}.")
    return int(bool(wrong))


if __name__ == "__main__":
    sys.exit(main())
