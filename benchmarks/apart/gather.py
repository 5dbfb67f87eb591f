"""Puts the machines' logs together as one run's folder, and measures it as any other."""

import shutil
import tarfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec

from benchmarks.apart.machine import FIGURES_FILE, MACHINES_FILE, RECORDS
from benchmarks.apart.prepare import Order
from benchmarks.bench import Bench, Request
from benchmarks.capacity import add_up
from benchmarks.results import report
from benchmarks.runs import fault_figures, run_figures
from benchmarks.slices import Slice
from splitlap.errors import RunError, UserError
from splitlap.job import Job
from splitlap.lab.outputs import FAULTS
from splitlap.lab.summary import summarise
from splitlap.operator.cluster import Cluster
from splitlap.operator.status import read_status
from splitlap.storage.checkpoints import RECORD_FILE, Reference
from splitlap.storage.commit import HEAD_FILE, HEAD_KEY, Commit
from splitlap.storage.files import write_file


def gather(out: Path, logs: list[Path]) -> None:
    """Arms without logs keep the results that they have."""
    order = Order.read(out)
    files: dict[str, Path] = {}
    for file in (file for folder in logs for file in folder.rglob("*@*.tar.xz")):
        if not files.setdefault(file.name, file).samefile(file):
            raise UserError(f"{files[file.name]} and {file} are of two runs. Give only one's logs.")
    arms = [name for name in order.arms if any(file.startswith(f"{name}@") for file in files)]
    request = order.request(Path(), out, arms or ["none"])
    bench = _Gathering(request, order, files)
    report(request, {bench: order.measure(bench)})


class _Gathering(Bench):
    def __init__(self, request: Request, order: Order, files: dict[str, Path]) -> None:
        super().__init__(request, order.seed)
        self.order, self.files = order, files

    def _run(
        self, name: str, work: Callable[..., dict[str, Any]], job: Job, inputs: dict[str, Any]
    ) -> None:
        super()._run(name, partial(self._figures, name), job, inputs)

    def _figures(
        self, name: str, job: Job, folder: Path, faults: object = None, **_: object
    ) -> dict[str, Any]:
        order = self.order
        if not order.arms[name].trains:
            return add_up([self._unpack(name, host, folder)["trials"] for host in order.servers])
        hosts, machines, lines = order.hosts(job), {}, []
        for host in dict.fromkeys(hosts.values()):
            machines[host] = self._unpack(name, host, folder)
            if (folder / FAULTS).exists():  # each machine records the others' faults too
                for line in (folder / FAULTS).read_bytes().splitlines(keepends=True):
                    nodes = msgspec.json.decode(line)["nodes"]
                    lines += [line] if not nodes or hosts[nodes[0]] == host else []
                (folder / FAULTS).unlink()
        (folder / FAULTS).write_bytes(b"".join(lines))
        _restore_registry(self.request.out / "arms" / name, folder)
        started = min(each["started"] for each in machines.values())
        directed = machines[order.offices[0]]
        ended = directed.get("finished", directed["ended"])
        with patch("splitlap.operator.checkpoints.fetch_copy", _verified_record):
            status = read_status(folder)
            assert status is not None
            figures = run_figures(summarise(status, folder / "nodes", [started], ended), folder)
        write_file(folder / MACHINES_FILE, msgspec.json.encode({"hosts": hosts, "of": machines}))
        if stopped := directed.get("stopped"):
            figures |= Slice(folder, stopped).figures()
            figures["stop_seconds"] = directed["ended"] - stopped
            figures["notes"].append(f"`benchmarks.apart table {folder}` shows where the time went")
        return figures | (fault_figures(folder) if faults else {})

    def _unpack(self, name: str, host: str, folder: Path) -> Any:
        file = f"{name}@{host}.tar.xz"
        if file not in self.files:
            raise UserError(f"{file} is not among the logs. Copy it from that machine.")
        with tarfile.open(self.files[file]) as tar:
            tar.extractall(folder, filter="data")
            if FIGURES_FILE not in tar.getnames():
                raise RunError(f"{host} did not finish {name}. Its nodes' output is in {folder}.")
        return msgspec.json.decode((folder / FIGURES_FILE).read_bytes())


def _verified_record(run: Path, reference: Reference, _but: object) -> dict[str, bytes] | None:
    """Stands in for a whole checkpoint, which a machine that held it has verified."""
    record = run / RECORDS / reference.digest
    return {RECORD_FILE: record.read_bytes()} if record.exists() else None


def _restore_registry(prepared: Path, run: Path) -> None:
    """etcd is gone, but its leaders left a copy of each commit."""
    copies = run.glob(f"nodes/server-*/{HEAD_FILE}")
    heads = [msgspec.json.decode(copy.read_bytes(), type=Commit) for copy in copies]
    newest = max(heads, key=lambda head: (head.generation, head.next_checkpoint))
    operator = Cluster.open(shutil.copytree(prepared, run / "cluster"))
    operator.registry.put(HEAD_KEY, msgspec.json.encode(newest))
