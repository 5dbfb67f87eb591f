"""Calls `splitlap` as a user does, and measures its time and memory from outside."""

import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from typing import Any

import psutil

from benchmarks.footprint import MIB
from splitlap.errors import RunError

SAMPLING_SHARE = 0.05  # of one core


def splitlap(*words: object) -> dict[str, Any]:
    """`peak_mib` is for all its processes together, with shared pages counted once."""
    command = [sys.executable, "-m", "splitlap", *map(str, words)]
    with tempfile.TemporaryFile("w+") as output:
        started, peak = time.time(), 0
        with subprocess.Popen(command, stdout=output, stderr=output) as process:
            while process.returncode is None:
                began = time.thread_time()
                peak = max(peak, _memory(process.pid))
                with suppress(subprocess.TimeoutExpired):
                    process.wait((time.thread_time() - began) / SAMPLING_SHARE)
        seconds = time.time() - started
        if process.returncode:
            output.seek(0)
            raise RunError(f"splitlap {words[0]} failed:\n{output.read()}")
    return {"started": started, "seconds": seconds, "peak_mib": peak / MIB}


def _memory(pid: int) -> int:
    total = 0
    with suppress(psutil.NoSuchProcess):
        parent = psutil.Process(pid)
        for process in [parent, *parent.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                total += process.memory_full_info().pss
    return total
