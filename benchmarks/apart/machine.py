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
from splitlap.job import Job
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.nodes import LOG
from splitlap.lab.outputs import FAULTS
from splitlap.operator.cluster import Cluster
from splitlap.storage.checkpoints import RECORD_FILE, BadCopy, CheckpointStore
from splitlap.storage.commit import CHECKPOINTS_FOLDER, HEAD_FILE, STATUS_FILE
from splitlap.storage.files import replacing, write_file
from splitlap.storage.registry import Registry, RegistryUnavailable, open_registry

MEETING_SECONDS = 600
FIGURES_FILE = "machine.json"
MACHINES_FILE = "machines.json"  # all of those, once they are gathered
RECORDS = "records"
OF_A_NODE = ("events*", LOG, HEAD_FILE, STATUS_FILE)
PACKED = (FIGURES_FILE, FAULTS, RECORDS, *(f"nodes/*/{name}" for name in OF_A_NODE))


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
                job = order.arms[name].job_in(out, work)
                figures = _run_arm(order, name, job, address, out, run)
                _extract_records(run)
                write_file(run / FIGURES_FILE, msgspec.json.encode(figures))
            finally:
                _pack(run, logs / f"{name}@{address}.tar.xz")
        print(f"{name} is done.", flush=True)


def _run_arm(
    order: Order, name: str, job: Job, address: str, out: Path, run: Path
) -> dict[str, Any]:
    arm, cluster = order.arms[name], out / "arms" / name
    registry, machines = open_registry(arm.etcd), len(order.servers + order.offices)
    figures: dict[str, Any] = {}
    kept = run.parents[1] / name if order.keeps_model else None
    with ExitStack() as etcd:
        if keeps_etcd := address == order.offices[0]:
            etcd.enter_context(_etcd(arm, address, cluster, run.parent))
        with ExitStack() as nodes:
            takes_part = arm.trains and address in order.hosts(job).values()
            training = takes_part and Training(nodes, order, job, address, cluster, run)
            _meet(registry, "ready", address, machines)
            if training:
                figures = training.run(registry, arm, run.parent / "cluster", kept)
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
        Cluster.open(scratch / "cluster", arm.etcd).keep_settings()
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


def _extract_records(run: Path) -> None:
    """Verifies each checkpoint here and keeps its record, which is all that the audit reads."""
    (run / RECORDS).mkdir()
    for store in map(CheckpointStore, run.glob(f"nodes/*/{CHECKPOINTS_FOLDER}")):
        for reference in store.references():
            with suppress(BadCopy):
                write_file(run / RECORDS / reference.digest, store.read(reference)[RECORD_FILE])


def _pack(run: Path, archive: Path) -> None:
    with replacing(archive) as packed, tarfile.open(None, "w:xz", packed, preset=1) as tar:
        for file in (file for pattern in PACKED for file in run.glob(pattern)):
            tar.add(file, file.relative_to(run))
