"""Ends the programs that run from the given folder, so that it can be replaced or removed.

An office may be killed at any moment, and carries on from what was saved.
"""

import os
import sys
from contextlib import suppress
from pathlib import Path

import psutil

ATTEMPTS = 10  # a program may start another as it is ended


def running_from(folder: Path) -> list[psutil.Process]:
    others = (each for each in psutil.process_iter(["exe"]) if each.pid != os.getpid())
    return [each for each in others if folder in Path(each.info["exe"] or "").parents]


for _ in range(ATTEMPTS):
    if not (processes := running_from(Path(sys.argv[1]).resolve())):
        sys.exit(0)
    for process in processes:
        with suppress(psutil.Error):
            process.kill()
    psutil.wait_procs(processes, timeout=3)
sys.exit(1)
