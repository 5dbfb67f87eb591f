"""Small programs to fork in place of real nodes, and the helpers that their tests share."""

import os
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from splitlap.errors import UserError
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.nodes import LOG, Node, Role


def leave(words: list[str]) -> int:
    print("splitlap: " + words[1], file=sys.stderr)
    return int(words[0])


def fail(words: list[str]) -> int:
    raise ValueError("a bug")


def introduce(words: list[str]) -> int:
    print(sorted(os.sched_getaffinity(0)), os.environ["GIVEN"], words[0] in sys.modules)
    return 0


def tick(words: list[str]) -> int:
    """Appends its clock to DIR/ticks for ever."""
    while True:
        with suppress(OSError), Path(words[0], "ticks").open("a") as file:
            print(time.time(), file=file)
        time.sleep(0.005)


def halve(argument: bytes) -> float:
    if int(argument) < 0:
        raise UserError("too small.")
    return int(argument) / 2


def make_node(
    launcher: Launcher, root: Path, name: str, role: Role, entry: str = "tick", *words: str
) -> Node:
    folder = root / "nodes" / name
    launch = Launch(f"toy_node:{entry}", list(words) or [str(folder)], str(folder / LOG))
    return Node(name, role, folder, launcher, launch)


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)
