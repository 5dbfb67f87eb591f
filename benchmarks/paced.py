"""Starts a run's nodes by another entry point, which may swap their passes for timed sleeps."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

from splitlap.lab import run
from splitlap.lab.forkserver import Launch
from splitlap.lab.local_cluster import LocalCluster


@contextmanager
def started_by(entry: str) -> Iterator[None]:
    """Gives this entry point to the nodes of runs that start within it."""

    class _PacedCluster(LocalCluster):
        def _launch(self, *arguments: Any) -> Launch:
            launch = super()._launch(*arguments)
            launch.entry = entry
            return launch

    paths = [str(Path(__file__).parents[1]), *filter(None, [os.environ.get("PYTHONPATH")])]
    with (
        patch.object(run, "LocalCluster", _PacedCluster),
        patch.dict(os.environ, PYTHONPATH=os.pathsep.join(paths)),
    ):
        yield
