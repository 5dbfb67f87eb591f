"""What a machine's cores, link and disks have done, read from /proc once a second."""

import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import psutil

SAMPLE_SECONDS = 1.0
LOOP, BRIEF = "loop", "brief"  # a node's first thread, and those that no sample has seen


class Sample(msgspec.Struct):
    """All but the last are totals since the machine or the nodes started."""

    time: float
    cpu: dict[str, float]  # the cores' seconds, by `psutil.cpu_times`' names
    threads: dict[str, float]  # the nodes' seconds on a core, by the name of the thread
    sent_bytes: int
    received_bytes: int
    disk_seconds: float  # for which the busiest disk was at work
    rss_bytes: int  # of the largest node


class Sampler:
    """`pids` gives the nodes that run now. `address` picks the link."""

    def __init__(self, pids: Callable[[], list[int]], address: str) -> None:
        self._pids, self.samples = pids, list[Sample]()
        links = psutil.net_if_addrs().items()
        self._link = next((name for name, x in links if address in (y.address for y in x)), "lo")
        self._seen: dict[Path, float] = {}
        self._threads: Counter[str] = Counter()

    @contextmanager
    def running(self) -> Iterator[None]:
        is_over = threading.Event()

        def keep_sampling() -> None:
            self._sample()
            while not is_over.wait(SAMPLE_SECONDS):
                self._sample()

        thread = threading.Thread(target=keep_sampling)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()

    def _sample(self) -> None:
        rss = 0
        for pid in self._pids():
            with suppress(OSError, psutil.Error):
                self._count_threads(pid)
                rss = max(rss, psutil.Process(pid).memory_info().rss)
        link = psutil.net_io_counters(pernic=True)[self._link]
        disks = psutil.disk_io_counters(perdisk=True).values()
        disk_seconds = max((getattr(x, "busy_time", 0) for x in disks), default=0) / 1000
        threads = {name: round(seconds, 2) for name, seconds in self._threads.items()}
        sizes = link.bytes_sent, link.bytes_recv, disk_seconds, rss
        self.samples.append(Sample(time.time(), psutil.cpu_times()._asdict(), threads, *sizes))

    def _count_threads(self, pid: int) -> None:
        self._threads[BRIEF] += self._news(Path(f"/proc/{pid}/stat"))[1]
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                name, seconds = self._news(task / "stat")
                self._threads[LOOP if task.name == str(pid) else name] += seconds
                self._threads[BRIEF] -= seconds

    def _news(self, stat: Path) -> tuple[str, float]:
        """Returns a thread's or a process's name, and its seconds since the last look."""
        start, _, rest = stat.read_text().rpartition(")")
        user, system = rest.split()[11:13]
        total = (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")
        before, self._seen[stat] = self._seen.get(stat, 0), total
        return start.partition("(")[2], max(0, total - before)
