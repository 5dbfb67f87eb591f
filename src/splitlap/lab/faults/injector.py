"""Injects a plan's faults into a running job, and records them in faults.jsonl."""

import math
import random
import time
from collections.abc import Iterable, Mapping
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import msgspec

from splitlap.errors import UserError
from splitlap.lab.faults.effects import allow_nonsense, newest_copy, suffer
from splitlap.lab.faults.plan import (
    LOSES_COPIES,
    NONSENSE,
    START_LATE,
    Fault,
    FaultPlan,
    check_faults,
    draw_faults,
    role_of,
)
from splitlap.lab.network import Network
from splitlap.lab.nodes import Node
from splitlap.protocol.status import Status
from splitlap.storage.events import LOG_NAME

COMMITS_TO_RECOVER = 2  # the first may have been under way before the copy was lost


@dataclass(eq=False)
class Planned:
    fault: Fault
    draws: random.Random
    drawn: bool  # so it must not add up with others to more than a job can outlive
    due: float | None = None
    late_nodes: tuple[Node, ...] = ()


@dataclass(eq=False)
class Active:
    fault: Fault
    nodes: list[Node]
    until: float
    undo: ExitStack


class Injector:
    """A fault waits until its node is up and free of other faults."""

    def __init__(
        self, plan: FaultPlan, nodes: Mapping[str, Node], network: Network, record: Path
    ) -> None:
        self._nodes = nodes
        self._network = network
        self._record = record
        self._roles = {name: node.role for name, node in nodes.items()}
        check_faults(plan, self._roles, network.can_save)
        faults = [*plan.fault, *draw_faults(plan, self._roles, network.can_save)]
        self._planned = [
            Planned(fault, random.Random(f"target {plan.seed} {index}"), index >= len(plan.fault))
            for index, fault in enumerate(faults)
        ]
        self._active: list[Active] = []
        self._events = EventCounter(node.folder for node in nodes.values() if node.role == "server")
        self._first_status: Status | None = None
        self._copies_whole_at = 0
        self._hold_late_nodes()
        if any(fault.kind in NONSENSE for fault in faults):
            for node in nodes.values():
                if node.role == "client":
                    allow_nonsense(node)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: Any) -> None:
        for active in self._active:
            active.undo.__exit__(*error)
        for planned in self._planned:
            if not planned.fault.every:
                self._write("missed", planned.fault, [])

    def tick(self, now: float, status: Status | None) -> None:
        if status is None:
            return
        for active in [active for active in self._active if active.until <= now]:
            self._active.remove(active)
            active.undo.close()
            self._write("end", active.fault, active.nodes)
            if active.fault.kind in LOSES_COPIES and active.nodes[0].role == "server":
                self._copies_whole_at = status.checkpoint + COMMITS_TO_RECOVER
        self._first_status = self._first_status or status
        training = status.version > self._first_status.version or status.tokens_per_second > 0
        if any(planned.due is None and planned.fault.on for planned in self._planned):
            self._events.read()
        for planned in list(self._planned):
            fault = planned.fault
            triggered = self._events.count(fault.on) >= fault.nth if fault.on else training
            if planned.due is None and triggered:
                planned.due = now + (fault.at or fault.every or 0)
            if planned.due is not None and planned.due <= now:
                self._try(planned, now, status)

    def _try(self, planned: Planned, now: float, status: Status) -> None:
        fault = planned.fault
        if planned.drawn and not self._is_survivable(fault, status):
            return
        busy = {node for active in self._active for node in active.nodes}
        free = [node for node in self._named(fault, status.leader) if node.running]
        free = [node for node in free if node not in busy]
        if fault.kind == "damage":
            free = list(filter(newest_copy, free))
        nodes = list(planned.late_nodes) or self._choose(planned, free)
        if not nodes:
            return
        undo = ExitStack()
        self._write("begin", fault, nodes)
        for node in nodes:
            undo.enter_context(suffer(node, fault, self._network))
        self._active.append(Active(fault, nodes, now + fault.duration, undo))
        if fault.every:
            planned.due = now + fault.every
        else:
            self._planned.remove(planned)

    def _is_survivable(self, fault: Fault, status: Status) -> bool:
        """One server and one etcd member at a time, and never the last good copy."""
        role = role_of(fault.target, self._roles)
        if role == "client":
            return True
        if any(active.nodes[0].role == role and active.until < math.inf for active in self._active):
            return False
        return fault.kind not in LOSES_COPIES or status.checkpoint >= self._copies_whole_at

    def _named(self, fault: Fault, leader: str) -> list[Node]:
        name = leader if fault.target == "leader" else fault.target
        return [node for node in self._nodes.values() if name in (node.role, node.name)]

    def _choose(self, planned: Planned, free: list[Node]) -> list[Node]:
        fault = planned.fault
        share = fault.share or (1 if fault.kind == "reconnect" else 0)
        count = max(1, round(share * len(self._named(fault, ""))))
        return planned.draws.sample(free, min(count, len(free)))

    def _hold_late_nodes(self) -> None:
        on_time = dict.fromkeys(node for node in self._nodes.values() if not node.held)
        for planned in self._planned:
            if planned.fault.kind in START_LATE:
                free = [node for node in self._named(planned.fault, "") if node in on_time]
                planned.late_nodes = tuple(self._choose(planned, free))
                for node in planned.late_nodes:
                    del on_time[node]
                    # A node that is held is not invited either.
                    node.held, node.start_at = planned.fault.kind == "late", math.inf
        if not {"server", "client"} <= {node.role for node in on_time}:
            raise UserError(
                "the fault plan makes every server or every client late, so the job could not "
                "begin. Let at least one of each start on time."
            )

    def _write(self, event: str, fault: Fault, nodes: list[Node]) -> None:
        line: dict[str, Any] = {"time": time.time(), "event": event, "kind": fault.kind}
        line |= {"target": fault.target, "nodes": [node.name for node in nodes]}
        if fault.kind == "cut":
            line["direction"] = fault.direction
        with self._record.open("ab") as file:
            file.write(msgspec.json.encode(line) + b"\n")


class _Line(msgspec.Struct):
    event: str
    checkpoint: int | None = None


class EventCounter:
    """Counts what servers log from now on. A commit counts once, however many servers log it."""

    def __init__(self, folders: Iterable[Path]) -> None:
        logs = [folder / LOG_NAME for folder in folders]
        self._offsets = {log: log.stat().st_size if log.exists() else 0 for log in logs}
        self._counts: dict[str, int] = {}
        self._commits: set[int | None] = set()

    def count(self, event: str) -> int:
        return len(self._commits) if event == "commit" else self._counts.get(event, 0)

    def read(self) -> None:
        for log, offset in self._offsets.items():
            with suppress(FileNotFoundError), log.open("rb") as file:
                start = file.seek(offset if offset <= log.stat().st_size else 0)  # 0: rotated
                whole, newline, _ = file.read().rpartition(b"\n")
                self._offsets[log] = start + len(whole + newline)
                for text in whole.splitlines():
                    with suppress(msgspec.DecodeError):  # the rest of a line torn by a kill
                        self._add(msgspec.json.decode(text, type=_Line))

    def _add(self, line: _Line) -> None:
        self._counts[line.event] = self._counts.get(line.event, 0) + 1
        if line.event == "commit":
            self._commits.add(line.checkpoint)
