"""Runs a server whose passes take a stated time, so that one machine can hold dozens of them.

python -m benchmarks.paced_server FILE server INVITE ...

FILE holds the seconds of a pass over one micro-batch, and is read again for each pass.
"""

import sys
import time
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace
from torch import Tensor

from splitlap.cli.main import main
from splitlap.server import worker


def serve(pace: Path, words: list[str]) -> int:
    run = worker.Worker.run

    def paced_run(self: worker.Worker, task: worker.Task, weights: Tensor) -> worker.Done:
        began, done = time.monotonic(), run(self, task, weights)
        time.sleep(max(0, began + float(pace.read_text()) * len(task.items) - time.monotonic()))
        return replace(done, seconds=time.monotonic() - began)

    with patch.object(worker.Worker, "run", paced_run):
        return main(words)


if __name__ == "__main__":
    sys.exit(serve(Path(sys.argv[1]), sys.argv[2:]))
