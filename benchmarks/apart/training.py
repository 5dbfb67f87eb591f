"""One machine's nodes during a run, and its share of the faults."""

import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil
from msgspec.structs import replace

from benchmarks.apart.links import own_links
from benchmarks.apart.prepare import Order, role
from splitlap.job import Job
from splitlap.lab import local_cluster
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import prepare_offices
from splitlap.lab.faults.injector import Injector
from splitlap.lab.faults.plan import FaultPlan
from splitlap.lab.forked_steps import check_model, start_step
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.nodes import LOG, Node, Supervisor
from splitlap.lab.outputs import FAULTS
from splitlap.lab.run import CLIENT_EXIT_SECONDS, HEAVY_MODULES, NODE_MODULES
from splitlap.operator.control import request_stop
from splitlap.protocol.status import Status
from splitlap.storage.commit import STATUS_FILE
from splitlap.storage.registry import Registry, RegistryUnavailable

STATUS_KEY = "bench/status"
TICK_SECONDS = 0.25
OFFICE_CORES = 4  # at most
# The offices of release 0.2 take no policy.
POLICY = ["--policy", str(local_cluster.ANY_JOB)] if hasattr(local_cluster, "ANY_JOB") else []


class Elsewhere(Node):
    """Another machine's node. Every machine draws each fault from all nodes, with the same seed."""

    @property
    def running(self) -> bool:
        return True


class Training:
    def __init__(
        self, cleanup: ExitStack, order: Order, job: Job, address: str, cluster: Path, run: Path
    ) -> None:
        """Does all that takes long, so that the machines can start their nodes together."""
        self._run, self._passed_on = run, dict[Path, bytes]()
        self._seconds, self._stops = order.seconds, address == order.offices[0]
        hosts = order.hosts(job)
        launcher = cleanup.enter_context(Launcher())
        launcher.preload([*HEAVY_MODULES, *NODE_MODULES])
        model = start_step(cleanup, launcher, check_model, job)()
        launcher.preload(model.modules)
        data = prepare_offices(job, run) if address in order.offices else {}
        self._network = own_links(cleanup, job, hosts, address)
        self._supervisor = Supervisor(enrol=lambda _: True, invited=lambda _: True)
        self._nodes: dict[str, Node] = {}
        neighbours = max(1, list(hosts.values()).count(address))
        server_cores = []
        if address in order.servers:  # an office's machine may have fewer cores than a server needs
            here = replace(job.local, servers=neighbours)
            server_cores = plan_cores(here, usable_cores()).servers
        own, shared = usable_cores()[-OFFICE_CORES:], usable_cores()
        if address in order.offices[: order.alone]:
            shared = shared[:-OFFICE_CORES] or shared
        for name, host in hosts.items():
            folder = run / "nodes" / name
            if host != address:
                self._nodes[name] = Elsewhere(
                    name, role(name), folder, launcher, Launch("", [], "")
                )
                continue
            is_alone = role(name) == "server" or int(name.partition("-")[2]) < order.alone
            words = [role(name), str(cluster / "invites" / name), "--dir", str(folder)]
            if role(name) == "server":
                cores = server_cores.pop()
                words += ["--listen", order.address(name), "--device", job.local.device]
            else:
                cores = own if is_alone else shared
                words += ["--data", str(data[name]), "--proxy", self._network.proxy(name) or "none"]
                words += POLICY
                words += [] if job.local.pseudonymise else ["--keep-names"]
            share = min(OFFICE_CORES, max(1, len(cores) // neighbours))
            threads = str(len(cores) if is_alone else share)
            words += ["--cores", threads, "--model", model.folder]
            environment = {"RAYON_NUM_THREADS": threads}
            launch = Launch(
                "splitlap.cli.main:main",
                words,
                str(folder / LOG),
                cores,
                self._network.namespace(name),
                environment,
            )
            self._nodes[name] = Node(name, role(name), folder, launcher, launch)
            self._supervisor.add(self._nodes[name])

    def run(self, registry: Registry, faults: FaultPlan, operator: Path) -> dict[str, Any]:
        """Runs until the job ends. A slice, and the times of its faults, begin after a scoring."""
        started, status, busy, peak = time.time(), None, [], 0.0
        began = stopped = None
        with Injector(faults, self._nodes, self._network, self._run / FAULTS) as injector:
            while not (status and status.ending):
                time.sleep(TICK_SECONDS)
                with suppress(RegistryUnavailable):
                    status = self._share_status(registry)
                if began or not self._seconds or (status and status.losses and status.version):
                    began = began or time.time()
                    injector.tick(time.monotonic(), status)
                    is_over = self._seconds and time.time() > began + self._seconds
                    if is_over and self._stops and not stopped:
                        stopped = time.time()
                        request_stop(operator)
                self._supervisor.tend(time.monotonic())
                peak = max(peak, self._largest_office_mib())
                percent = psutil.cpu_percent()
                if status and 0 < status.progress < 1:
                    busy.append(percent / 100)
            ended = time.time()
            self._supervisor.stop("client", CLIENT_EXIT_SECONDS)
            self._supervisor.stop("server")
        share = sum(busy) / max(1, len(busy))
        times = {"started": started, "stopped": stopped, "ended": ended}
        return times | {"busy_share": share, "peak_office_mib": peak}

    def _largest_office_mib(self) -> float:
        with suppress(OSError, ValueError, psutil.Error):
            pid = int((self._run / "nodes" / "client-0" / "pid").read_text())
            return psutil.Process(pid).memory_info().rss / 2**20
        return 0

    def _share_status(self, registry: Registry) -> Status | None:
        """The leader's machine passes it on. Asking the leader would cost it a handshake each."""
        for file in self._run.glob(f"nodes/server-*/{STATUS_FILE}"):
            if (text := file.read_bytes()) != self._passed_on.get(file):
                brief = replace(msgspec.json.decode(text, type=Status), clients=[], servers=[])
                registry.put(STATUS_KEY, msgspec.json.encode(brief))
                self._passed_on[file] = text
        entry = registry.get(STATUS_KEY)
        return msgspec.json.decode(entry.value, type=Status) if entry else None
