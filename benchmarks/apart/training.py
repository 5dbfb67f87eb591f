"""One machine's nodes during a run, and its share of the faults."""

import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil
from msgspec.structs import replace

from benchmarks.apart.prepare import Order, role
from splitlap.job import Job
from splitlap.lab.chores import check_model, start_chore
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import prepare_offices
from splitlap.lab.fault_plan import FaultPlan
from splitlap.lab.faults import Injector
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.network import draw_links
from splitlap.lab.network.stream import StreamNetwork
from splitlap.lab.nodes import LOG, Node, Supervisor
from splitlap.lab.run import CLIENT_EXIT_SECONDS, HEAVY_MODULES, NODE_MODULES
from splitlap.lab.run_folder import FAULTS
from splitlap.protocol.status import Status
from splitlap.storage.head import STATUS_FILE
from splitlap.storage.registry import Registry, RegistryUnavailable

STATUS_KEY = "bench/status"
TICK_SECONDS = 0.25


class Elsewhere(Node):
    """Another machine's node. Every machine draws each fault from all nodes, with the same seed."""

    @property
    def running(self) -> bool:
        return True


class OwnLinks(StreamNetwork):
    """The links of this machine's offices, to servers at their real addresses."""

    def __init__(self, cleanup: ExitStack, job: Job, hosts: dict[str, str], address: str) -> None:
        self._machines = hosts
        links = draw_links(job, [name for name in hosts if role(name) == "client"])
        own = {name: link for name, link in links.items() if hosts[name] == address}
        super().__init__(cleanup, [*hosts.keys() - links], (), own, job.seed, None)

    def host(self, name: str) -> str:
        return self._machines[name]

    def can_cut(self, name: str) -> bool:
        return role(name) == "client"

    def _fault(self, name: str, action: str) -> None:
        if name in self._places:
            super()._fault(name, action)


class Training:
    def __init__(
        self, cleanup: ExitStack, order: Order, job: Job, address: str, cluster: Path, run: Path
    ) -> None:
        """Does all that takes long, so that the machines can start their nodes together."""
        self._run, self._passed_on = run, b""
        hosts = order.hosts(job)
        launcher = cleanup.enter_context(Launcher())
        launcher.preload([*HEAVY_MODULES, *NODE_MODULES])
        model = start_chore(cleanup, launcher, check_model, job)()
        launcher.preload(model.modules)
        data = prepare_offices(job, run) if address in order.offices else {}
        self._network = OwnLinks(cleanup, job, hosts, address)
        self._supervisor = Supervisor(enrol=lambda _: True, invited=lambda _: True)
        self._nodes: dict[str, Node] = {}
        server_cores = plan_cores(replace(job.local, servers=1), usable_cores()).servers[0]
        for name, host in hosts.items():
            folder = run / "nodes" / name
            if host != address:
                self._nodes[name] = Elsewhere(
                    name, role(name), folder, launcher, Launch("", [], "")
                )
                continue
            words = [role(name), str(cluster / "invites" / name), "--dir", str(folder)]
            if role(name) == "server":
                cores = server_cores
                words += ["--listen", order.address(name), "--device", job.local.device]
            else:
                cores = []
                words += ["--data", str(data[name]), "--proxy", self._network.proxy(name)]
            threads = str(len(cores) or 1)
            words += ["--cores", threads, "--model", model.folder]
            environment = {"RAYON_NUM_THREADS": threads}
            launch = Launch(
                "splitlap.cli.main:main", words, str(folder / LOG), cores, None, environment
            )
            self._nodes[name] = Node(name, role(name), folder, launcher, launch)
            self._supervisor.add(self._nodes[name])

    def run(self, registry: Registry, faults: FaultPlan) -> dict[str, Any]:
        started, status, busy = time.time(), None, []
        with Injector(faults, self._nodes, self._network, self._run / FAULTS) as injector:
            while not (status and status.ending):
                time.sleep(TICK_SECONDS)
                with suppress(RegistryUnavailable):
                    status = self._share_status(registry)
                injector.tick(time.monotonic(), status)
                self._supervisor.tend(time.monotonic())
                percent = psutil.cpu_percent()
                if status and 0 < status.progress < 1:
                    busy.append(percent / 100)
            ended = time.time()
            self._supervisor.stop("client", CLIENT_EXIT_SECONDS)
            self._supervisor.stop("server")
        return {"started": started, "ended": ended, "busy_share": sum(busy) / max(1, len(busy))}

    def _share_status(self, registry: Registry) -> Status | None:
        """The leader's machine passes it on. Asking the leader would cost it a handshake each."""
        for file in self._run.glob(f"nodes/server-*/{STATUS_FILE}"):
            if (text := file.read_bytes()) != self._passed_on:
                brief = replace(msgspec.json.decode(text, type=Status), clients=[], servers=[])
                registry.put(STATUS_KEY, msgspec.json.encode(brief))
                self._passed_on = text
        entry = registry.get(STATUS_KEY)
        return msgspec.json.decode(entry.value, type=Status) if entry else None
