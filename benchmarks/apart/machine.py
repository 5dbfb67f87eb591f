"""One machine's part in each arm. Machines learn of each other only through the arm's etcd."""

import shutil
import tarfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import msgspec

from benchmarks.apart.prepare import Arm, Order
from benchmarks.apart.training import Training
from benchmarks.capacity import measure_capacity
from splitlap.errors import RunError, UserError
from splitlap.lab.etcd import LocalEtcd
from splitlap.operator.cluster import Cluster
from splitlap.storage.files import write_file
from splitlap.storage.registry import Registry, RegistryUnavailable, open_registry

MEETING_SECONDS = 600
FIGURES_FILE = "machine.json"
LEFT_BEHIND = ("dealt", "snapshot", "moments")  # large, and no measure reads them


def take_part(out: Path, address: str, only: list[str], work: Path, logs: Path) -> None:
    order = Order.read(out)
    if address not in order.servers + order.offices:
        raise UserError(f"{address} is not among the addresses that {out} was prepared with.")
    if unknown := set(only) - order.arms.keys():
        raise UserError(f"{out} has no arm {unknown.pop()}. It has {', '.join(order.arms)}.")
    for folder in work, logs:
        folder.mkdir(parents=True, exist_ok=True)
    for name in only or order.arms:
        with TemporaryDirectory(dir=work) as scratch:
            run = Path(scratch) / "run"
            run.mkdir()
            try:
                figures = _run_arm(order, name, address, out, run)
                write_file(run / FIGURES_FILE, msgspec.json.encode(figures))
            finally:
                _pack(run, logs / f"{name}@{address}.tar.xz")
        print(f"{name} is done.", flush=True)


def _run_arm(order: Order, name: str, address: str, out: Path, run: Path) -> dict[str, Any]:
    arm, cluster = order.arms[name], out / "arms" / name
    job = arm.job_in(out)
    registry, machines = open_registry(arm.etcd), len(order.servers + order.offices)
    figures: dict[str, Any] = {}
    with ExitStack() as etcd:
        if keeps_etcd := address == order.offices[0]:
            etcd.enter_context(_etcd(arm, address, cluster, run.parent))
        with ExitStack() as nodes:
            takes_part = arm.trains and address in order.hosts(job).values()
            training = takes_part and Training(nodes, order, job, address, cluster, run)
            _meet(registry, "ready", address, machines)
            if training:
                figures = training.run(registry, arm.faults)
            elif not arm.trains and address in order.servers:
                figures = measure_capacity(job, run)
        _meet(registry, "done", address, machines if keeps_etcd else 0)
    return figures


@contextmanager
def _etcd(arm: Arm, address: str, cluster: Path, scratch: Path) -> Iterator[None]:
    etcd = LocalEtcd(scratch / "etcd", [address])
    etcd.settings = arm.etcd
    write_file(etcd.folder / "certificate.pem", (arm.etcd.certificate or "").encode())
    write_file(etcd.folder / "key.pem", (arm.etcd.key or "").encode())
    prepared = Cluster.open(shutil.copytree(cluster, scratch / "cluster")).registry
    with etcd:
        registry = open_registry(arm.etcd)
        for key, entry in prepared.scan("").items():
            registry.put(key, entry.value)
        yield


def _meet(registry: Registry, point: str, address: str, machines: int) -> None:
    """Says that this machine has come so far, and waits until that many have."""
    deadline = time.monotonic() + MEETING_SECONDS
    while time.monotonic() < deadline:
        with suppress(RegistryUnavailable):
            registry.put(f"bench/{point}/{address}", b"yes")  # each time: etcd may be a new one
            if not machines or len(registry.scan(f"bench/{point}/")) >= machines:
                return
        time.sleep(0.25)
    raise RunError(f"not every machine was {point} in {MEETING_SECONDS} s. Read their output.")


def _pack(run: Path, archive: Path) -> None:
    with tarfile.open(archive, "w:xz", preset=1) as tar:
        tar.add(run, ".", filter=lambda file: None if Path(file.name).name in LEFT_BEHIND else file)
