"""Prepares a run's offices in a few processes, before they start.

Each would otherwise load its own tokenizer, which takes longer than a small office's text, and its
own detector of names, of which hundreds would not fit in memory.
"""

import dataclasses
import logging
from contextlib import ExitStack
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.cores import usable_cores
from splitlap.lab.forked_steps import start_step
from splitlap.lab.launcher import Launcher
from splitlap.records.documents import NO_NEW_TEXT, local_privacy

OFFICES_A_PROCESS = 8  # at least
MOST_NAMES = 10

log = logging.getLogger(__name__)


class Request(msgspec.Struct):
    job: Job
    model: str
    cores: int
    offices: list[tuple[str, str, str]]  # each one's own folder, its data, and any test folder


def prepare_texts(
    launcher: Launcher,
    job: Job,
    model: str,
    offices: dict[str, Path],
    nodes: Path,
    tests: dict[str, Path],
) -> None:
    folders = [
        (str(nodes / name), str(data), str(tests.get(name, ""))) for name, data in offices.items()
    ]
    cores = len(usable_cores())
    count = 1 if job.local.pseudonymise else max(1, min(cores, len(folders) // OFFICES_A_PROCESS))
    requests = [Request(job, model, cores, folders[first::count]) for first in range(count)]
    with ExitStack() as cleanup:
        if job.model.start_from:
            start_step(cleanup, launcher, _inherit, (job, str(nodes)))()
        steps = [start_step(cleanup, launcher, _prepare, x, quiet=False) for x in requests]
        if not sum(done() for done in steps):
            raise UserError(NO_NEW_TEXT)


def _inherit(request_json: bytes) -> None:
    from splitlap.records.dataset import inherit_all

    job, nodes = msgspec.json.decode(request_json, type=tuple[Job, str])
    inherit_all(job, Path(nodes))


def _prepare(request_json: bytes) -> int:
    """Returns the steps an epoch of those that have new text."""
    from splitlap.learning.start import with_start  # `run` never imports torch
    from splitlap.records.dataset import (
        SNAPSHOT,
        Options,
        Tokeniser,
        open_fixed_text,
        open_snapshot,
    )

    request = msgspec.json.decode(request_json, type=Request)
    whole, model, tokeniser, steps = request.job, Path(request.model), None, 0
    if not (whole.model.start_digest or all((x[0] / SNAPSHOT).exists() for x in request.offices)):
        whole = with_start(whole)
    for node, data, test in request.offices:
        name = Path(node).name
        job = whole.for_client(name) if whole.model.start_taught else whole
        if tokeniser is None and not (node / SNAPSHOT).exists():
            tokeniser = Tokeniser(model)
        privacy = dataclasses.replace(local_privacy(job), test_data=Path(test) if test else None)
        fixed = open_fixed_text(Path(node), Path(node), model, job, request.cores, privacy)
        made = open_snapshot(
            Path(data), Path(node), model, job, Options(request.cores, tokeniser, privacy)
        )
        steps += made.per_epoch if made.report.has_new_text else 0
        for whose, each in (name, made), (f"{name}'s test folder", fixed.snapshot):
            if each and each.report.needs_a_look:
                log.warning("%s: %s", whose, "\n".join(each.report.lines(MOST_NAMES)))
    return steps
