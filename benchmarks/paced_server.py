"""Runs a server whose passes and steps take stated times, so that one machine can hold dozens.

python -m benchmarks.paced_server FILE server INVITE ...

FILE holds the seconds of a pass over one micro-batch, and of a step. It is read again for each.
"""

import sys
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace
from torch import Tensor

from splitlap.cli.main import main
from splitlap.protocol.leader import crew
from splitlap.server import tier, worker
from splitlap.server.member import Member

PASSES = {"anchor": 2.6, "target": 0.7}  # as in `paced_tier.py`, where a trip is two


def serve(paces: Path, words: list[str]) -> int:
    run, step = worker.Worker.run, Member._step_server

    def paced_run(self: worker.Worker, task: worker.Task, weights: Tensor) -> worker.Done:
        began, done = time.monotonic(), run(self, task, weights)
        seconds = float(paces.read_text().split()[0]) * len(task.items)
        seconds *= PASSES.get(task.kind, 1)
        time.sleep(max(0, began + seconds - time.monotonic()))
        return replace(done, seconds=time.monotonic() - began)

    def paced_step(*given: Any) -> Tensor:
        time.sleep(float(paces.read_text().split()[1]))
        return step(*given)

    largest = 1 if float(paces.read_text().split()[0]) else worker.LARGEST_PASS["cpu"]
    with (
        patch.dict(worker.LARGEST_PASS, cpu=largest),  # as with a large model
        patch.object(tier, "SLOWEST_STEP_BYTES_A_SECOND", 500),  # a tiny model's steps sleep
        patch.object(crew, "_stake", lambda size, *_: size),  # as in the middle of a long job
        patch.object(worker.Worker, "run", paced_run),
        patch.object(Member, "_step_server", paced_step),
    ):
        return main(words)


if __name__ == "__main__":
    sys.exit(serve(Path(sys.argv[1]), sys.argv[2:]))
