"""Tokenises the offices' text and enrols them while a run waits seconds for torch to import.

It is cut short when the nodes start. Each office then does what is left of its own, and reports
whatever is wrong.
"""

import os
from contextlib import ExitStack
from pathlib import Path

import msgspec

from splitlap.job import Job
from splitlap.lab.early_enrolment import Enrolment, enrol_offices
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher

MODULES = ["splitlap.client.snapshot", "splitlap.learning.model_files"]
MOST_PROCESSES = 8


class HeadStart:
    """Ending `cleanup` ends the work."""

    def __init__(self, cleanup: ExitStack) -> None:
        self._cleanup = cleanup
        self._launcher = cleanup.enter_context(Launcher())
        self._launcher.preload([__name__, *MODULES])

    def tokenise(self, job: Job, offices: dict[str, Path], nodes: Path, cores: int) -> None:
        processes = min(max(1, cores // 2), MOST_PROCESSES, len(offices))
        pairs = [(str(data), str(nodes / name)) for name, data in offices.items()]
        for first in range(processes):
            words = [msgspec.json.encode(job).decode()]
            words += [path for pair in pairs[first::processes] for path in pair]
            self._launcher.start(Launch(f"{__name__}:{_tokenise.__name__}", words, os.devnull))

    def enrol(self, enrolment: Enrolment) -> None:
        entry = f"{enrol_offices.__module__}:{enrol_offices.__name__}"
        words = [msgspec.json.encode(enrolment).decode()]
        process = self._launcher.start(Launch(entry, words, os.devnull))
        self._cleanup.callback(process.kill)  # which waits, so that the servers' ports are free


def _tokenise(words: list[str]) -> int:
    from splitlap.client.snapshot import open_snapshot
    from splitlap.client.tokenising import Tokeniser
    from splitlap.learning.model_files import resolve_model

    job, paths = msgspec.json.decode(words[0], type=Job), list(map(Path, words[1:]))
    model = resolve_model(job.model.name, download=False)  # the check does that
    tokeniser = Tokeniser(model)  # one for all, since it remembers words
    for data, node in zip(paths[::2], paths[1::2], strict=True):
        open_snapshot(data, node, model, job, 1, tokeniser)
    return 0
