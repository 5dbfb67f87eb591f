"""Calls `splitlap` as a user does, and measures its time and memory from outside."""

import sys
import tempfile
import time
from typing import Any

import psutil

from benchmarks.footprint import MIB
from splitlap.errors import RunError

SAMPLE_SECONDS = 0.02
SPLITLAP = (sys.executable, "-m", "splitlap")


def splitlap(*words: object) -> dict[str, Any]:
    """`peak_mib` is its resident memory or, if more, the fall in the machine's available memory.

    Adding up hundreds of processes that share their pages takes too long to catch a peak.
    """
    command = [*SPLITLAP, *map(str, words)]
    before, peak = psutil.virtual_memory().available, 0
    with tempfile.TemporaryFile("w+") as output:
        started = time.time()
        with psutil.Popen(command, stdout=output, stderr=output) as process:
            while process.poll() is None:
                fall = before - psutil.virtual_memory().available
                peak = max(peak, fall, process.memory_info().rss)
                time.sleep(SAMPLE_SECONDS)
        seconds = time.time() - started
        if process.returncode:
            output.seek(0)
            raise RunError(f"splitlap {words[0]} failed:\n{output.read()}")
    return {"started": started, "seconds": seconds, "peak_mib": peak / MIB}
