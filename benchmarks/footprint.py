"""Samples the memory and disk of a run's nodes from outside, while it runs."""

import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import psutil

SAMPLE_SECONDS = 5
MIB = 2**20

Series = list[tuple[float, float]]  # seconds since the run's start, and MiB


@dataclass
class Footprint:
    # By "NODE PID", since a restart would hide growth.
    memory: dict[str, Series] = field(default_factory=lambda: defaultdict(list))
    logs: dict[str, Series] = field(default_factory=lambda: defaultdict(list))
    other_files: dict[str, Series] = field(default_factory=lambda: defaultdict(list))

    def sample(self, run: Path, at: float) -> None:
        for node in [*run.glob("nodes/*"), run / "cluster"]:
            with suppress(OSError, ValueError, psutil.Error):  # a node or a file has just gone
                sizes = {file: file.stat().st_size / MIB for file in node.rglob("*")}
                logs = sum(size for file, size in sizes.items() if file.name.startswith("events"))
                self.logs[node.name].append((at, logs))
                self.other_files[node.name].append((at, sum(sizes.values()) - logs))
                process = psutil.Process(int((node / "pid").read_text()))
                family = [process, *process.children(recursive=True)]
                resident = sum(each.memory_info().rss for each in family)
                self.memory[f"{node.name} {process.pid}"].append((at, resident / MIB))


@contextmanager
def watch_footprint(run: Path) -> Iterator[Footprint]:
    footprint, done, began = Footprint(), threading.Event(), time.monotonic()

    def watch() -> None:
        while not done.wait(SAMPLE_SECONDS):
            footprint.sample(run, time.monotonic() - began)

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield footprint
    finally:
        done.set()
        thread.join()
