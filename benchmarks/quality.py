"""Times a job from the start command to its export, and scores that with stock transformers.

Every arm is scored on the same documents, which are taken out of the corpus beforehand. Each is a
whole command with its own defaults, so that an earlier release can be one of them.
"""

import math
import os
import subprocess
import sys
import time
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.bench import Bench, Figures, path_setting, trip_length
from benchmarks.corpora import made, texts, write_texts
from benchmarks.footprint import watch_footprint
from benchmarks.random_models import SHAPES
from benchmarks.runs import from_logs
from splitlap.errors import RunError, UserError
from splitlap.job import Job

RELEASE = "RELEASE_PYTHON"  # an environment in which the release is installed
HELD_OUT_EVERY = 20
HELD_OUT_FILE = "held-out.jsonl"
SCORED_TOKENS = 24_576


def hold_out(bench: Bench) -> str:
    """The setting for the corpus without its held-out documents, which are written beside it."""

    def write(draft: Path) -> None:
        documents = list(texts(bench.request.corpus))
        write_texts(draft.with_name(HELD_OUT_FILE), islice(documents, 0, None, HELD_OUT_EVERY))
        write_texts(draft, (text for n, text in enumerate(documents) if n % HELD_OUT_EVERY))

    return path_setting("local.data", made(bench.request.out / "training.jsonl", write))


def scored_run(job: Job, folder: Path, release: bool = False) -> dict[str, Any]:
    return timed_run(job, folder, release) | {"gain": gain(job, folder / "model")}


def timed_run(job: Job, folder: Path, release: bool = False) -> dict[str, Any]:
    if release and RELEASE not in os.environ:
        raise UserError(f"set {RELEASE} to the python of an environment that has the release.")
    python = os.environ[RELEASE] if release else sys.executable
    chosen = _changes(msgspec.to_builtins(job), msgspec.to_builtins(_defaults(job)))
    chosen["model"]["name"] = job.model.name
    chosen["train"]["sequence_length"] = trip_length(job)
    started = time.monotonic()
    command = [python, "-P", Path(__file__).with_name("run_job.py"), folder]
    with watch_footprint(folder) as footprint:
        run = subprocess.run(command, input=msgspec.json.encode(chosen))
        seconds = time.monotonic() - started
    offices = (series for node, series in footprint.memory.items() if node.startswith("client"))
    if run.returncode:
        raise RunError(f"the run in {folder} failed.")
    audit = subprocess.run([python, "-P", "-m", "splitlap", "audit", folder], capture_output=True)
    return {
        **msgspec.json.decode((folder / "summary.json").read_bytes()),
        **from_logs(folder),
        "seconds": seconds,
        "peak_office_mib": max((mib for series in offices for _, mib in series), default=None),
        "violations": int(audit.returncode != 0),  # at the least
        "notes": [f"the audit found: {audit.stdout.decode()}"] if audit.returncode else [],
    }


def gain(job: Job, adapter: Path) -> float:
    assert job.local.data
    if Path(job.model.name).name in SHAPES:
        return math.nan
    held_out, length = Path(job.local.data).with_name(HELD_OUT_FILE), trip_length(job)
    loss = partial(_loss, job.model.name, held_out, length)
    kept = held_out.with_name(f"base-loss-{Path(job.model.name).name}-{length}")
    base = made(kept, lambda draft: draft.write_text(str(loss(None))))
    return float(base.read_text()) - loss(adapter)


def release_run(bench: Bench, name: str, work: Any, *settings: str, **inputs: Any) -> Figures:
    absent = RELEASE not in os.environ
    return bench.arm(name, work, *settings, optional=absent, release=True, **inputs)


def _defaults(job: Job) -> Job:
    return msgspec.convert({"model": {"name": job.model.name}}, Job)


def _changes(table: dict[str, Any], defaults: dict[str, Any]) -> dict[str, Any]:
    return {
        key: _changes(value, defaults[key]) if isinstance(value, dict) else value
        for key, value in table.items()
        if isinstance(value, dict) or value != defaults[key]
    }


def _held_out_rows(name: str, held_out: Path, length: int) -> Any:
    """Sequences drawn evenly from all the documents, each within one of them."""
    import torch  # seconds of imports
    from transformers import AutoTokenizer

    documents = AutoTokenizer.from_pretrained(name)(list(texts(held_out)), verbose=False).input_ids
    rows = [ids[end - length : end] for ids in documents for end in range(length, len(ids), length)]
    wanted = min(len(rows), SCORED_TOKENS // length)
    return torch.tensor([rows[n * len(rows) // wanted] for n in range(wanted)])


def _loss(name: str, held_out: Path, length: int, adapter: Path | None) -> float:
    import torch  # seconds of imports
    from peft import PeftModel
    from transformers import AutoModelForCausalLM

    sample = _held_out_rows(name, held_out, length)
    model: Any = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    if adapter:
        model = PeftModel.from_pretrained(model, adapter)
    with torch.inference_mode():
        parts = sample.split(max(1, 2048 // length))
        return float(sum(len(ids) * model(ids, labels=ids).loss for ids in parts) / len(sample))
