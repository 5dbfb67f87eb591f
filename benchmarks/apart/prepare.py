"""The folder that every machine gets: the hosts, the data, and each arm's job and credentials."""

import importlib
from collections.abc import Callable
from itertools import chain, cycle
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from benchmarks.bench import Bench, Request, path_setting
from benchmarks.capacity import measure_capacity
from benchmarks.corpora import with_random_weights
from benchmarks.quality import scored_run, timed_run
from benchmarks.results import Measure
from benchmarks.runs import endure, train
from splitlap.errors import UserError
from splitlap.job import Job, with_settings
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.faults.plan import FaultPlan, check_faults
from splitlap.lab.nodes import Role
from splitlap.operator.cluster import init_cluster
from splitlap.storage.files import write_file
from splitlap.storage.registry import RegistrySettings

ORDER_FILE = "order.json"


class Arm(msgspec.Struct):
    job: Job
    trains: bool  # or else it measures capacity
    faults: FaultPlan
    etcd: RegistrySettings
    to_its_end: bool = False  # after the slice, it is resumed with a limit, and exported
    sigterms: dict[str, float] = {}  # so many seconds into the slice, a node is asked to stop

    def job_in(self, out: Path, work: Path) -> Job:
        """Finds the job's files in `out`, which may have moved. A random model goes in `work`."""
        data, model = (out / Path(x).name for x in (self.job.local.data or "", self.job.model.name))
        job = with_settings(self.job, [path_setting("local.data", data)])
        if model.exists():
            return with_settings(job, [path_setting("model.name", model)])
        return with_random_weights(job, data, work)


class Order(msgspec.Struct):
    scenario: str
    seed: int
    settings: list[str]
    servers: list[str]
    offices: list[str]
    port: int
    alone: int = 0
    seconds: float | None = None
    keeps_model: bool = False
    arms: dict[str, Arm] = {}

    @classmethod
    def read(cls, out: Path) -> "Order":
        if not (out / ORDER_FILE).exists():
            raise UserError(f"{out} has no {ORDER_FILE}. Give the folder that `prepare` made.")
        return msgspec.json.decode((out / ORDER_FILE).read_bytes(), type=cls)

    def request(self, corpus: Path, out: Path, only: list[str]) -> Request:
        # Capacity is timed on each machine for one server's cores.
        settings = ["local.shaper=stream", "capacity:local.servers=1", *self.settings]
        return Request(self.scenario, corpus, out, settings, only, again=True, seconds=self.seconds)

    def measure(self, bench: Bench) -> list[Measure]:
        name = self.scenario.replace("-", "_")
        return list(importlib.import_module(f"benchmarks.scenarios.{name}").measure(bench))

    def hosts(self, job: Job) -> dict[str, str]:
        """Each node's machine, dealt in turn. The first `alone` offices are on one each."""
        hosts = {f"server-{n}": self._server_host(n) for n in range(job.local.servers)}
        shared = self.offices[self.alone :] or self.offices
        machines = chain(self.offices[: self.alone], cycle(shared))
        clients = (f"client-{n}" for n in range(job.local.clients or 0))
        return hosts | dict(zip(clients, machines, strict=False))

    def address(self, server: str) -> str:
        number = int(server.rpartition("-")[2])
        return f"{self._server_host(number)}:{self.port + 1 + number}"

    def _server_host(self, number: int) -> str:
        return self.servers[number % len(self.servers)]


def role(node: str) -> Role:
    return "server" if node.startswith("server") else "client"


def prepare(order: Order, corpus: Path, out: Path, only: list[str]) -> None:
    if not corpus.is_file():
        raise UserError(f"--corpus {corpus} is not a file.")
    if (out / "arms").exists():
        raise UserError(f"{out} is prepared already. Give --out a new folder.")
    if len({*order.servers, *order.offices}) < len(order.servers) + len(order.offices):
        raise UserError("an address is given twice. Give each machine one part.")
    order.measure(_Preparing(order.request(corpus, out, only), order))
    if not order.arms:
        raise UserError(f"--only names none of the arms of {order.scenario}.")
    write_file(out / ORDER_FILE, msgspec.json.encode(order))
    print(f"Prepared {', '.join(order.arms)}.")


class _Preparing(Bench):
    def __init__(self, request: Request, order: Order) -> None:
        super().__init__(request, order.seed)
        self.order = order

    def _run(
        self, name: str, work: Callable[..., dict[str, Any]], job: Job, inputs: dict[str, Any]
    ) -> None:
        order, faults = self.order, inputs.get("faults", FaultPlan())
        if work not in (train, timed_run, scored_run, endure, measure_capacity) or inputs.get(
            "release"
        ):
            raise UserError(f"{name} runs only on one machine. Choose other arms with --only.")
        roles = {node: role(node) for node in order.hosts(job)}
        try:
            check_faults(faults, roles, lambda node: roles[node] == "client")
        except UserError as error:
            raise UserError(f"{name} cuts a server off. Choose other arms with --only.") from error
        with TemporaryDirectory() as scratch:
            etcd = LocalEtcd(Path(scratch), order.offices[:1]).settings
        etcd = replace(etcd, endpoints=(f"https://{order.offices[0]}:{order.port}",))
        more = {key: inputs[key] for key in ("to_its_end", "sigterms") if key in inputs}
        order.arms[name] = Arm(job, work is not measure_capacity, faults, etcd, **more)
        # No etcd runs yet, so the roster waits in a file for the machine that will start it.
        folder = self.request.out / "arms" / name
        operator = init_cluster(folder, job, RegistrySettings(path=str(folder / "registry.sqlite")))
        operator.settings = etcd
        with patch.object(operator, "try_issued", create=True):  # which release 0.2 lacks
            for server in (node for node in roles if roles[node] == "server"):
                operator.invite_server(server, order.address(server), folder / "invites" / server)
        clients = (node for node in roles if roles[node] == "client")
        operator.invite_clients({client: folder / "invites" / client for client in clients})
