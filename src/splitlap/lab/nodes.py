"""Keeps a run's nodes alive, as systemd would on real machines."""

import os
import shutil
import signal
import time
from collections.abc import Callable, Iterable
from concurrent.futures import wait
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from splitlap.errors import RunError, UserError
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher, Process
from splitlap.protocol.leader.directory import LET_GO

Role = Literal["server", "client", "etcd"]

LOG = "output.log"
LOG_BYTES = 1 << 20
LOG_CHECK_SECONDS = 2
FIRST_DELAY_SECONDS = 0.5
LONGEST_DELAY_SECONDS = 8
STEADY_SECONDS = 60  # a node that lived this long is not in a crash loop
MOST_CRASHES = 5
MOST_KILLS = 20  # by hand, to test; or by the kernel, for memory
GRACE_SECONDS = 10
REFUSED = 2


@dataclass(eq=False)
class Node:
    name: str
    role: Role
    folder: Path
    launcher: Launcher
    launch: Launch
    process: Process | None = None
    held: bool = False  # while true, its exit is expected and it is not started
    started_at: float = 0
    start_at: float = 0
    crashes: int = 0
    kills: int = 0
    refused: bool = False  # at its last exit

    @property
    def running(self) -> bool:
        return self.process is not None and self.process.running

    def send(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send(number)

    def hold(self) -> None:
        """Kills the node, and keeps it down until `release`."""
        self.held = True
        if self.process:
            self.process.kill()

    def release(self) -> None:
        self.held = False
        if not self.running:
            self.process, self.start_at = None, 0

    def skew_clock(self, seconds: float) -> None:
        """Restarts the node with its wall clock this far ahead."""
        self.hold()
        self.launch = replace(self.launch, clock_skew=seconds)
        self.release()


class Supervisor:
    """`enrol` invites a node if need be, and says whether it can start now.

    A node that is refused and no longer `invited` or awaited is let go. Any other gets one more
    try, since its disk may only be older than its invite.
    """

    def __init__(self, enrol: Callable[[Node], bool], invited: Callable[[Node], bool]) -> None:
        self.nodes: dict[str, Node] = {}
        self._enrol = enrol
        self._invited = invited
        self._logs_checked_at = time.monotonic()

    def add(self, node: Node) -> None:
        self.nodes[node.name] = node

    def tend(self, now: float, only: Role | None = None) -> None:
        """Starts each node that is due. Raises if one cannot be kept alive."""
        for node in self.nodes.values():
            if node.held or node.running or only not in (None, node.role):
                continue
            if node.process:
                self._plan_restart(node, node.process.exit_code.result(), now)
            elif now >= node.start_at:
                node.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
                if self._enrol(node):
                    node.process, node.started_at = node.launcher.start(node.launch), now
                else:
                    node.start_at = now + LONGEST_DELAY_SECONDS
                    return  # the others would wait for the registry just as long
        if now - self._logs_checked_at >= LOG_CHECK_SECONDS:
            self._logs_checked_at = now
            for node in self.nodes.values():
                trim_log(node.folder / LOG)

    def stop(self, role: Role, patience: float = 0) -> None:
        """Waits `patience` seconds for these nodes to exit, then asks them to, then kills them."""
        nodes = [node for node in self.nodes.values() if node.role == role]
        _wait_for(nodes, patience)
        for node in nodes:
            node.held = True
            node.send(signal.SIGTERM)
            node.send(signal.SIGCONT)
        _wait_for(nodes, GRACE_SECONDS)
        for node in nodes:
            node.hold()

    def _plan_restart(self, node: Node, code: int, now: float) -> None:
        node.process = None
        log = node.folder / LOG
        if now - node.started_at > STEADY_SECONDS:
            node.crashes, node.kills, node.refused = 0, 0, False
        refused_before, node.refused = node.refused, code == REFUSED and node.role != "etcd"
        if node.refused and (LET_GO in last_words(log) or not self._invited(node)):
            node.held = True
            return
        if node.refused and refused_before:
            raise UserError(f"{node.name} cannot run: {last_words(log)}")
        if code in (0, -signal.SIGKILL, -signal.SIGTERM):
            node.kills += 1
        else:
            node.crashes += 1
        if node.crashes >= MOST_CRASHES:
            raise RunError(
                f"{node.name} crashed {node.crashes} times in a row, last with "
                f"{describe_exit(code)}: {last_words(log)} (from {log})"
            )
        if node.kills >= MOST_KILLS:
            raise RunError(
                f"{node.name} was stopped from outside {node.kills} times in a row. "
                "If that was for lack of memory, run fewer nodes or a smaller model."
            )
        # Code 0 most likely means that the job has ended, which the run is about to learn.
        delay = FIRST_DELAY_SECONDS * 2 ** max(0, node.crashes - 1) if code else 4
        node.start_at = now + min(delay, LONGEST_DELAY_SECONDS)


def _wait_for(nodes: Iterable[Node], seconds: float) -> None:
    wait([node.process.exit_code for node in nodes if node.process], seconds)


def describe_exit(code: int) -> str:
    return f"exit code {code}" if code >= 0 else f"signal {-code} ({signal.strsignal(-code)})"


def last_words(log: Path) -> str:
    try:
        lines = log.read_text(errors="replace").strip().splitlines()
    except OSError:
        lines = []
    return lines[-1].removeprefix("splitlap: ") if lines else "it printed nothing"


def trim_log(log: Path) -> None:
    """Moves a long log's end aside. The node appends, so it carries on at the new end."""
    with suppress(OSError):  # a disk may be full or wiped
        if log.stat().st_size > LOG_BYTES:
            with log.open("r+b") as current, Path(f"{log}.1").open("wb") as older:
                current.seek(-LOG_BYTES, os.SEEK_END)
                shutil.copyfileobj(current, older)
                current.truncate(0)
