"""How often does a paused node block another's write? Three ways to run the same SQL.

python benchmarks/registry_pause.py
"""

import multiprocessing
import os
import random
import signal
import sqlite3
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial

from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.sqlite import ENTRIES, SqliteRegistry

PAUSES = 200


def in_the_node(synchronous: str, path: str) -> Callable[[], object]:
    database = sqlite3.connect(path, isolation_level=None)
    database.executescript(ENTRIES.replace("FULL", synchronous) + "PRAGMA busy_timeout = 200;")
    return partial(database.execute, "REPLACE INTO entries (key, base64) VALUES ('key', '')")


def in_a_keeper(path: str) -> Callable[[], object]:
    return partial(SqliteRegistry(path).put, "key", b"")


def write_without_rest(connect: Callable[[str], Callable[[], object]], path: str) -> None:
    write = connect(path)
    while True:
        write()


def measure(connect: Callable[[str], Callable[[], object]], path: str) -> str:
    node = multiprocessing.get_context("spawn").Process(
        target=write_without_rest, args=[connect, path]
    )
    write = connect(path)
    write()
    node.start()
    assert node.pid
    time.sleep(1)
    chance, seconds = random.Random(1), []
    try:
        for _ in range(PAUSES):
            time.sleep(chance.uniform(0.001, 0.01))
            os.kill(node.pid, signal.SIGSTOP)
            os.waitpid(node.pid, os.WUNTRACED)
            start = time.perf_counter()
            try:
                write()
                seconds.append(time.perf_counter() - start)
            except (sqlite3.OperationalError, RegistryUnavailable):
                pass
            os.kill(node.pid, signal.SIGCONT)
    finally:
        node.kill()
        node.join()
    median = f"{statistics.median(seconds) * 1e3:.2f} ms" if seconds else "-"
    return f"{PAUSES - len(seconds)} of {PAUSES} pauses blocked; other writes took {median}"


if __name__ == "__main__":
    for name, way in {
        "in the node, fsync inside the lock": partial(in_the_node, "FULL"),
        "in the node, no fsync": partial(in_the_node, "NORMAL"),
        "in a keeper, fsync inside the lock": in_a_keeper,
    }.items():
        with tempfile.TemporaryDirectory() as folder:
            print(f"{name}: {measure(way, f'{folder}/registry.sqlite')}", flush=True)
