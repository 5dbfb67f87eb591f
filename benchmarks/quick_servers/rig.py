"""Starts quick servers and their offices as processes, and measures a stretch of their job."""

import json
import os
import socket
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

import msgspec
import psutil

from benchmarks.quick_servers.offices import Office
from benchmarks.random_models import write_random_model
from splitlap.job import Job, Model, with_settings
from splitlap.lab.network import draw_links, open_network
from splitlap.lab.network.links import HEADER_BYTES, SEGMENT_BYTES
from splitlap.lab.notes import write_case_notes
from splitlap.learning.model_files import fingerprint
from splitlap.operator.cluster import init_cluster
from splitlap.server.allocator import allocator_environment
from splitlap.storage.commit import read_job
from splitlap.storage.events import read_events
from splitlap.storage.registry import RegistrySettings

TOKENS, TRIP_TOKENS = 10**9, 512
MOST_OFFICE_PROCESSES = 8
LONGEST_START_SECONDS = 300


@dataclass(frozen=True)
class Plan:
    settings: Sequence[str]  # with `local.` keys for the servers, the offices and their links
    arithmetic: str  # see server.py
    computing_seconds: float  # of an office, for a trip
    warm_seconds: float
    seconds: float  # at most, since the job may end
    sent_share: float = 1  # of the billion tokens
    step_seconds: float = 0  # that a paced step sleeps


@dataclass(frozen=True)
class Figures:
    trips_a_second: float
    largest_trips_a_second: float
    largest_share: float  # of the text
    uplink_busy: float  # the largest office's
    loop_ms: float  # of processor time, for a trip
    process_ms: float  # likewise, with the lanes and all other threads
    pass_sizes: dict[str, float]
    lanes_busy: float
    peak_held_share: float  # of the budget
    rss_mib: float
    mishaps: dict[str, int]
    job: Job  # as it was derived
    stages: dict[str, list[list[float]]]  # of each office's trips, see stages.py
    ends: dict[str, float]  # seconds until each office's last trip
    waits: dict[str, float]  # shares of the lanes' time

    @property
    def hours(self) -> float:
        """For a billion tokens, by the largest office or by all, whichever is behind."""
        pace = min(self.trips_a_second, self.largest_trips_a_second / self.largest_share)
        return TOKENS / TRIP_TOKENS / max(pace, 1e-9) / 3600


def write_models(folder: Path, shape: str = "random-short") -> None:
    """Writes what runs can share."""
    if not (folder / "model").exists():
        write_case_notes(folder / "text", 1, 100, seed=1)
        write_random_model("random-hollow", folder / "text", folder / "hollow")
        write_random_model(shape, folder / "text", folder / "model")


def measure(shared: Path, name: str, plan: Plan) -> Figures:
    with ExitStack() as cleanup:
        rig = _Rig(cleanup, shared, shared / name, plan)
        rig.wait_for_trips()
        time.sleep(plan.warm_seconds)
        return rig.measure(plan.seconds)


class _Rig:
    def __init__(self, cleanup: ExitStack, shared: Path, home: Path, plan: Plan) -> None:
        self._cleanup, self._home = cleanup, home
        home.mkdir()
        for name in "text", "hollow", "model":
            (home / name).symlink_to(shared / name)
        model = (home / "model").resolve()
        job = with_settings(Job(model=Model(name=str(model))), plan.settings)
        local, cores = job.local, sorted(os.sched_getaffinity(0))
        own = local.server_cores or 4
        is_roomy = len(cores) > local.servers * own
        others = cores[local.servers * own :] if is_roomy else cores
        self._names = [f"server-{number}" for number in range(local.servers)]
        links = draw_links(job, [f"office-{number:03}" for number in range(local.clients or 1)])
        network = cleanup.enter_context(open_network(job, self._names, links, cores=others))
        registry = RegistrySettings(path=str(home / "cluster" / "registry.sqlite"))
        cluster = self._cluster = init_cluster(home / "cluster", job, registry, fingerprint(model))
        for name in self._names:
            with socket.create_server((network.host(name), 0)) as probe:
                address = "{}:{}".format(*probe.getsockname())
            cluster.invite_server(name, address, home / "invites" / name)
        cluster.invite_clients({name: home / "invites" / name for name in links})

        self._servers = []
        for at, name in enumerate(self._names):
            options = f"--dir={home / name}", f"--model={model}", f"--device={local.device}"
            words = plan.arithmetic, plan.step_seconds, "server", home / "invites" / name, *options
            on = cores[at * own : (at + 1) * own] if is_roomy else cores
            self._servers.append(self._start(name, "server", on, *words))
        shares = [(1 + at) ** -local.skew for at in range(len(links))]
        self._largest_share = shares[0] / sum(shares)
        self._offices = [
            Office(
                name,
                round(TOKENS / TRIP_TOKENS * share / sum(shares)),
                round(TOKENS / TRIP_TOKENS * share / sum(shares) * plan.sent_share),
                link.mbps,
                link.rtt_ms / 1000,
                plan.computing_seconds,
                network.proxy(name),
            )
            for (name, link), share in zip(links.items(), shares, strict=True)
        ]
        count = min(MOST_OFFICE_PROCESSES, max(2, len(others) // 2))
        parts = [self._offices[:1], *(self._offices[1 + at :: count] for at in range(count))]
        self._feeders = []
        for at, part in enumerate(filter(None, parts)):
            (home / f"offices-{at}.json").write_bytes(msgspec.json.encode(part))
            self._feeders.append(self._start(f"offices-{at}", "offices", others, f"offices-{at}"))

    def _start(self, name: str, module: str, cores: list[int], *words: object) -> psutil.Popen:
        log = self._cleanup.enter_context((self._home / f"{name}.log").open("a"))
        command = [sys.executable, "-m", f"benchmarks.quick_servers.{module}", self._home, *words]
        environment = {**os.environ, **allocator_environment()}
        environment["OMP_NUM_THREADS"] = "1"
        if module == "offices":
            environment["CUDA_VISIBLE_DEVICES"] = ""
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
        process = psutil.Popen(pinned, stdout=log, stderr=log, env=environment)
        self._cleanup.callback(_end, process)
        return process

    def _passes(self) -> list[list[str]]:
        path = self._home / "passes.txt"
        return [x.split() for x in path.read_text().split("\n")[:-1]] if path.exists() else []

    def _trips(self) -> list[str]:
        return (self._home / "trips.txt").read_text().split("\n")[:-1]

    def _require_running(self) -> None:
        if any(each.poll() is not None for each in self._servers + self._feeders):
            raise RuntimeError(f"a process has ended. See the logs in {self._home}")

    def wait_for_trips(self) -> None:
        """Waits for the first, and for all the offices."""
        until = time.monotonic() + LONGEST_START_SECONDS
        while not self._passes() or len([*self._home.glob("*.came")]) < len(self._feeders):
            self._require_running()
            if time.monotonic() > until:
                raise RuntimeError(f"training did not begin. See the logs in {self._home}")
            time.sleep(0.5)

    def _used(self) -> tuple[float, float]:
        """Returns the processor's seconds so far, of the event loops and of the whole servers."""
        loops = (x for each in self._servers for x in each.threads() if x.id == each.pid)
        whole = (x for each in self._servers for x in (each, *each.children()))
        return sum(x[1] + x[2] for x in loops), sum(sum(x.cpu_times()[:2]) for x in whole)

    def measure(self, seconds: float) -> Figures:
        began, before = time.time(), self._used()
        trips_in_all = sum(each.sent_trips for each in self._offices)
        while time.time() < began + seconds and len(self._trips()) < trips_in_all:
            self._require_running()
            time.sleep(0.5)
        loop, process = (now - then for now, then in zip(self._used(), before, strict=True))
        seconds = time.time() - began
        memory = [sum(x.memory_info().rss for x in (s, *s.children())) for s in self._servers]
        time.sleep(1)  # for the logs
        logged = [x for name in self._names for x in read_events(self._home / name)]
        timed = [x for x in logged if began <= x["time"] < began + seconds]
        trips = Counter(x["client"] for x in timed if x["event"] == "apply")
        passes = [x for x in self._passes() if began <= float(x[0]) < began + seconds]
        sizes = {kind: [int(x[2]) for x in passes if x[1] == kind] for _, kind, *_ in passes}
        held = max((x["peak_held_bytes"] for x in logged if x["event"] == "load"), default=0)
        budget = min(x["budget_bytes"] for x in logged if x["event"] == "resume")
        stages, ends = defaultdict(list), {}
        for at, office, own in map(json.loads, self._trips()):
            if began <= at < began + seconds:
                stages[office].append(own)
                ends[office] = at - began
        loads = [x for x in timed if x["event"] == "load"]
        bad = "drop", "expel", "decline", "reject", "resume"
        return Figures(
            trips.total() / seconds,
            trips[self._offices[0].name] / seconds,
            self._largest_share,
            self._uplink_busy(began, began + seconds),
            1000 * loop / max(1, trips.total()),
            1000 * process / max(1, trips.total()),
            {kind: round(sum(each) / len(each), 1) for kind, each in sorted(sizes.items())},
            sum(float(x[3]) for x in passes) / seconds / len(self._servers),
            held / budget,
            max(memory) / 2**20,
            dict(Counter(x["event"] for x in timed if x["event"] in bad)),
            read_job(self._cluster.registry),
            stages,
            ends,
            _means(loads, "waits_"),
        )

    def _uplink_busy(self, began: float, ended: float) -> float:
        largest = self._offices[0]
        lines = (self._home / f"{largest.name}.sent").read_text().split("\n")[:-1]
        samples = [tuple(map(float, line.split())) for line in lines]
        (then, before), *_, (now, after) = (x for x in samples if began <= x[0] <= ended)
        bits = 8 * (after - before) * (1 + HEADER_BYTES / SEGMENT_BYTES)
        return bits / (now - then) / (largest.mbps * 1e6)


def _means(events: list[dict], prefix: str) -> dict[str, float]:
    keys = sorted({key for each in events for key in each if key.startswith(prefix)})
    return {x.removeprefix(prefix): round(fmean(e.get(x, 0) for e in events), 2) for x in keys}


def _end(process: psutil.Popen) -> None:
    if process.poll() is None:
        for each in process, *process.children():
            each.kill()
        process.wait()
