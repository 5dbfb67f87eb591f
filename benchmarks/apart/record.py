"""A gathered run: its nodes' events, its faults, and what its machines did between two moments."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from statistics import median
from typing import Any

import msgspec
import numpy as np

from benchmarks.apart.machine import MACHINES_FILE
from benchmarks.apart.sampler import LOOP, Sample
from benchmarks.runs import fault_events
from splitlap.errors import UserError
from splitlap.storage.events import read_events

Event = dict[str, Any]
AT_WORK = ("user", "nice", "system", "irq", "softirq")
OTHERS = "others"  # the kernel's network, tunnels, shapers and the registry


class Machine(msgspec.Struct, dict=True):
    started: float
    cores: int
    peak: float | None  # multiply-adds a second
    samples: list[Sample]

    def totals(self, begin: float, end: float) -> dict[str, float]:
        """Returns the cores' seconds by thread and by state, and the link's and disk's work."""
        times = [sample.time for sample in self.samples]
        ends = {key: np.interp([begin, end], times, each) for key, each in self._series.items()}
        return {key: float(after - before) for key, (before, after) in ends.items()}

    @cached_property
    def _series(self) -> dict[str, Any]:
        rows = [_flat(sample) for sample in self.samples]
        return {key: np.array([row.get(key, 0) for row in rows]) for key in rows[-1]}


def _flat(sample: Sample) -> dict[str, float]:
    others = sum(sample.cpu[state] for state in AT_WORK) - sum(sample.threads.values())
    return {
        **{f"cores/{name}": seconds for name, seconds in sample.threads.items()},
        **{f"cores/{state}": sample.cpu[state] for state in ("idle", "iowait", "steal")},
        f"cores/{OTHERS}": others,
        "sent": sample.sent_bytes,
        "received": sample.received_bytes,
        "disk": sample.disk_seconds,
    }


class Use:
    """What some machines did in some spans of time."""

    def __init__(self) -> None:
        self._totals: defaultdict[str, float] = defaultdict(float)
        self._seconds = 0.0

    def add(self, machine: Machine, begin: float, end: float) -> None:
        for key, amount in machine.totals(begin, end).items():
            self._totals[key] += amount
        self._seconds += end - begin

    def cores(self) -> Counter[str]:
        """Returns shares of the cores' time, by thread and by state."""
        own = {x.removeprefix("cores/"): n for x, n in self._totals.items() if "/" in x}
        return Counter({name: seconds / (sum(own.values()) or 1) for name, seconds in own.items()})

    def shares(self) -> dict[str, float]:
        cores = self.cores()
        named = {
            "sending": cores[LOOP] + cores[OTHERS],
            "on disk": cores["iowait"],
            "stolen": cores["steal"],
            "waiting": cores["idle"],
        }
        return {"computing": max(0, cores.total() - sum(named.values())), **named}

    def a_second(self, key: str) -> float:
        return self._totals[key] / (self._seconds or 1)


class Record:
    def __init__(self, folder: Path) -> None:
        if not (folder / MACHINES_FILE).exists():
            raise UserError(f"{folder} has no {MACHINES_FILE}. Give an arm that `gather` has made.")
        kept = msgspec.json.decode((folder / MACHINES_FILE).read_bytes())
        self.hosts: dict[str, str] = kept["hosts"]
        self.machines = msgspec.convert(kept["of"], dict[str, Machine])
        self.directed: dict[str, Any] = next(x for x in kept["of"].values() if "ended" in x)
        self.started = min(machine.started for machine in self.machines.values())
        self.servers = [name for name in self.hosts if name.startswith("server")]
        self.offices = [name for name in self.hosts if name not in self.servers]
        self.faults = [x for x in fault_events(folder) if x["event"] in ("begin", "end")]
        self._events: dict[str, list[Event]] = defaultdict(list)
        named = (x | {"node": n} for n in self.hosts for x in read_events(folder / "nodes" / n))
        for event in sorted(named, key=lambda event: event["time"]):
            role = "server" if event["node"] in self.servers else "office"
            self._events[f"{role} {event.get('point', event['event'])}"].append(event)

    def events(self, kind: str, begin: float = 0, end: float = np.inf, **given: Any) -> list[Event]:
        """`kind` is a role and an event, or a point that was reached: "server apply"."""
        timely = (x for x in self._events[kind] if begin <= x["time"] <= end)
        return [x for x in timely if all(x.get(key) == value for key, value in given.items())]

    @cached_property
    def paces(self) -> dict[str, float]:
        """Each server's usual seconds for a trip, by its own clock."""
        told = defaultdict(list)
        for load in self.events("server load"):
            if load["seconds_per_micro_batch"]:
                told[load["node"]].append(load["seconds_per_micro_batch"])
        return {name: median(each) for name, each in told.items()}

    def slowness(self, node: str) -> float:
        return self.paces[node] / median(self.paces.values()) if node in self.paces else 1

    def use(self, nodes: Iterable[str], spans: Iterable[tuple[float, float]]) -> Use:
        use, hosts = Use(), {self.hosts[node] for node in nodes}
        for begin, end in spans:
            for host in hosts:
                use.add(self.machines[host], begin, end)
        return use


def firsts(events: Iterable[Event], key: str = "node") -> dict[str, float]:
    return lasts(reversed(list(events)), key)


def lasts(events: Iterable[Event], key: str = "node") -> dict[str, float]:
    return {event[key]: event["time"] for event in events}
