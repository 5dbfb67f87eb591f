"""Runs a job's model, split, text and links on hivemind, inside the packet shaper's namespaces.

Every doubt favours hivemind: it is timed only once it is up to speed, it saves nothing, and
neither its servers' replicas nor its clients' blocks are ever averaged.
"""

import json
import os
import signal
import statistics
import subprocess
import time
from contextlib import ExitStack, suppress
from itertools import cycle
from pathlib import Path
from typing import Any

import numpy as np

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import prepare_offices
from splitlap.lab.network import draw_links, inside, open_network
from splitlap.learning.model_files import resolve_model
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import Options, open_snapshot

PYTHON = "HIVEMIND_PYTHON"
WARM_UP_SECONDS = 20
EXIT_SECONDS = 10


class Node:
    def __init__(self, log: Path, namespace: str | None, settings: dict[str, Any]) -> None:
        self._log = log
        with log.open("w") as errors, inside(namespace):
            self._process = subprocess.Popen(
                [os.environ[PYTHON], "-P", Path(__file__).with_name("node.py")],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
                env=os.environ | {"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1"},
                start_new_session=True,  # it starts several more processes
            )
        self.tell(settings)

    def tell(self, value: object) -> None:
        print(json.dumps(value), file=self._process.stdin, flush=True)

    def hear(self) -> Any:
        assert self._process.stdout
        if line := self._process.stdout.readline():
            return json.loads(line)
        raise UserError(f"a hivemind node failed. See {self._log}.")

    def close(self) -> None:
        with suppress(subprocess.TimeoutExpired):
            self._process.communicate(timeout=EXIT_SECONDS)
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()


def run_hivemind(job: Job, folder: Path, codec: str, calls: int) -> dict[str, Any]:
    """`codec` is one of hivemind's compression types; `calls` are concurrent, for each client."""
    if PYTHON not in os.environ or job.local.shaper != "packet" or not job.train.max_seconds:
        raise UserError(
            f"hivemind needs the packet shaper, train.max_seconds, and {PYTHON} set as "
            "benchmarks/peer/__init__.py describes."
        )
    model, offices = resolve_model(job.model.name), prepare_offices(job, folder)
    for name, data in offices.items():
        snapshot = open_snapshot(data, folder / name, model, job, Options(privacy=KEEP_NAMES))
        batches = [snapshot.batch(0, index) for index in range(snapshot.per_epoch)]
        np.save(folder / name / "batches.npy", batches)
    cores = plan_cores(job.local, usable_cores())
    servers = {f"server-{number}": own for number, own in enumerate(cores.servers)}
    links = draw_links(job, list(offices))
    shared = {
        "model": str(model),
        "client_layers": job.model.cut,
        "rank": job.model.rank,
        "length": job.train.length,
        "rate": job.train.learning_rate,
        "batch": (job.train.batch or len(offices)) * job.train.micro_batch,
        "seed": job.seed,
        "codec": codec,
        "calls": calls,
    }
    with open_network(job, list(servers), links, cores=cores.others) as network, ExitStack() as up:

        def start(name: str, **settings: Any) -> Node:
            node = Node(folder / f"{name}.log", network.namespace(name), shared | settings)
            up.callback(node.close)
            return node

        tier = [start(n, role="server", host=network.host(n), cores=servers[n]) for n in servers]
        addresses = cycle([server.hear() for server in tier])
        clients = [
            start(
                name,
                role="client",
                server=next(addresses),
                batches=str(folder / name / "batches.npy"),
                cores=cores.others,
            )
            for name in offices
        ]
        for client in clients:
            client.hear()
        begin = time.monotonic() + WARM_UP_SECONDS
        end = begin + job.train.max_seconds
        for client in clients:
            client.tell(end)
        steps = sorted(step for client in clients for step in client.hear())
    timed = sum(tokens for at, tokens, _ in steps if begin <= at <= end)
    losses, fifth = [loss for *_, loss in steps], len(steps) // 5
    return {
        "tokens_per_second": timed / job.train.max_seconds,
        "first_training_loss": statistics.fmean(losses[:fifth]),
        "last_training_loss": statistics.fmean(losses[-fifth:]),
    }
