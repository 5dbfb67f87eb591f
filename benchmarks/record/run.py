"""Runs one job under faults, and leaves its record in a folder."""

import json
import shutil
import threading
import time
from contextlib import closing, suppress
from pathlib import Path
from random import Random

from benchmarks.record import features as f
from benchmarks.record.cluster import Cluster, SetUpError, say, wait_for
from benchmarks.record.faults import TRAINING, Faults
from benchmarks.record.sums import FILE
from benchmarks.record.texts import Folder, write_model


class Watch:
    """Notes what `splitlap status` says, and keeps checkpoints' sums from being pruned unseen."""

    def __init__(self, cluster: Cluster) -> None:
        self.status: dict = {}
        self._cluster, self._is_over = cluster, threading.Event()
        for target in self._watch, self._keep_sums:
            threading.Thread(target=target, daemon=True).start()

    def close(self) -> None:
        self._is_over.set()

    def _keep_sums(self) -> None:
        folder = self._cluster.folder
        while not self._is_over.wait(0.5):
            with suppress(OSError):  # a disk was taken away meanwhile
                for file in folder.glob(f"s*.state/checkpoints/[0-9]*/{FILE}"):
                    (kept := folder / "seen" / file.parent.name).mkdir(exist_ok=True)
                    if not (kept / FILE).exists():
                        (kept / FILE).hardlink_to(file)

    def _watch(self) -> None:
        while not self._is_over.wait(5):
            with suppress(ValueError):
                status = json.loads(self._cluster.command("status", "cluster", "--json").stdout)
                if status.get("time") and not self._is_over.is_set():
                    self.status = status
                    self._cluster.note("status", status=status)


def record(path: Path, seed: int, features: set[str]) -> None:
    draw = Random(seed)
    keys = f.job_keys(features, draw)
    say(path, keys)
    write_model(path / "base", f.LAYERS, f.width(features))
    folders = {office: Folder(path / f"{office}.data", features) for office in f.OFFICES}
    with closing(Cluster(path, "large" in features)) as cluster:
        cluster.init(keys, with_etcd="sqlite" not in features)
        for server in f.servers(features):
            cluster.add_server(server, cores=2 if "lanes" in features else 1)
        cluster.require("invite", "cluster", *f.OFFICES)
        delays = (0.005, 0.02) if features & {"wide", "sync", "tight"} else (0.03, 0.09)
        for office, count in f.files_of_offices(features).items():
            folders[office].add(count)
            cluster.relays.delays[office] = draw.uniform(*delays)
        if "windows" in features:
            cluster.start_wine(f.WINDOWS_OFFICE)
        for office in f.first_offices(features):
            cluster.add_office(office)
        with closing(Watch(cluster)) as watch:
            if not wait_for(lambda: watch.status.get("version"), 300):
                raise SetUpError("training did not begin.")
            if "windows" in features and not wait_for(lambda: _trains_on_windows(cluster), 300):
                raise SetUpError(f"no training on Windows: {cluster.output(f.WINDOWS_OFFICE)}")
            if "calm" not in features:
                faults = Faults(cluster, folders, features, draw, lambda: watch.status)
                faults.run(200 if "long" in features else 90)
                if "chats" in features and _waits_for_round(cluster, watch):
                    faults.run(45)
            if not wait_for(lambda: _has_ended(cluster, watch.status), 600):
                raise SetUpError(f"the job did not end: {watch.status.get('notice')}")
        _collect(cluster, watch.status, folders)


def _trains_on_windows(cluster: Cluster) -> bool:
    """One that is to come later need not."""
    office = f.WINDOWS_OFFICE
    return office not in cluster.processes or TRAINING in cluster.output(office)


def _waits_for_round(cluster: Cluster, watch: Watch) -> bool:
    """Tells whether one has begun. Rounds come last, so the first faults may miss them all."""

    def is_in_round() -> bool:
        return "teach their chats again" in (watch.status["notice"] or "")

    wait_for(lambda: _has_ended(cluster, watch.status) or is_in_round(), 600)
    return is_in_round()


def _has_ended(cluster: Cluster, status: dict) -> bool:
    for node, process in list(cluster.processes.items()):
        if process.poll() is not None:
            say(node, "exited by itself:", cluster.output(node)[-400:])
            cluster.note("exit", node=node, output=cluster.output(node)[-400:])
            cluster.start(node)
    return status.get("ending") not in (None, "stopped")


def _collect(cluster: Cluster, status: dict, folders: dict[str, Folder]) -> None:
    """Exports the last checkpoint, and runs the product's own audit beside the record."""
    say("ended:", status["ending"], status["notice"])
    time.sleep(3)
    cluster.require("export", "cluster", "--out", "export", "--checkpoint", "last")
    for server in cluster.processes.keys() & f.SERVERS:
        target = cluster.folder / "cluster" / "nodes" / server
        target.mkdir(parents=True, exist_ok=True)
        for log in (cluster.folder / f"{server}.state").glob("events.*"):
            shutil.copy(log, target)
    for office in f.OFFICES:
        cluster.command("ledger", f"{office}.invite", "--out", f"cluster/nodes/{office}.ledger")
    audit = cluster.command("audit", "cluster")
    texts = {x: {"kinds": own.kinds, "gone": sorted(own.gone)} for x, own in folders.items()}
    complaint = audit.stdout + audit.stderr if audit.returncode else ""
    cluster.note("end", status=status, audit=complaint, texts=texts)
