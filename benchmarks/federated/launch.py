"""Runs a job's model, text, cores and links on Flower, inside the packet shaper's namespaces.

Doubts favour Flower: it has BBR and no TLS, scores and saves nothing on the way, and its offices
all do equal work, however little text they have.
"""

import json
import math
import os
import subprocess
import time
from contextlib import ExitStack
from importlib.util import find_spec
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.quality import gain
from splitlap.errors import RunError, UserError
from splitlap.job import Job
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import prepare_offices
from splitlap.lab.network import Network, draw_links, inside, open_network
from splitlap.learning.model_files import resolve_model

PYTHON, SERVER = "FLOWER_PYTHON", "server-0"
ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "HF_HUB_OFFLINE": "1",
    # glibc keeps freed memory, as it does in splitlap's nodes.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(2**40),
}


def run_flower(job: Job, folder: Path, **recipe: Any) -> dict[str, Any]:
    """`recipe` has the `outer`, `steps`, `rate`, `momentum` and `rank` of node.py."""
    nodes, offices = Nodes(job, folder, recipe), prepare_offices(job, folder)
    cores, links = plan_cores(job.local, usable_cores()), draw_links(job, list(offices))
    with open_network(job, [SERVER], links, cores=cores.others) as network, nodes:
        nodes.start(network, SERVER, cores.servers[0], len(cores.servers[0]))
        threads, shares = cores.client_threads(len(offices)), len(cores.others) < len(offices)
        for name, own in zip(offices, np.array_split(cores.others, len(offices)), strict=True):
            nodes.start(network, name, cores.others if shares else own, threads, offices[name])
        figures = nodes.wait()
    return figures | {"gain": gain(job, folder / "model")}


class Nodes(ExitStack):
    """Those of one machine. The server, if it is here, is started first."""

    def __init__(self, job: Job, folder: Path, recipe: dict[str, Any]) -> None:
        if PYTHON not in os.environ or job.local.shaper != "packet" or not job.train.max_tokens:
            raise UserError(
                f"Flower needs the packet shaper, train.max_tokens, and {PYTHON} set as "
                "benchmarks/federated/__init__.py describes."
            )
        super().__init__()
        round_tokens = job.local.clients * recipe["steps"] * job.train.length
        self._settings = recipe | {
            "model": str(resolve_model(job.model.name)),
            "length": job.train.length,
            "rounds": math.ceil(job.train.max_tokens / round_tokens),
            "seconds": job.train.max_seconds or math.inf,
            "offices": job.local.clients,
            "seed": job.seed,
            "soap": find_spec("splitlap.learning.soap").origin,
            "out": str(folder),
        }
        self._folder, self._running = folder, dict[str, subprocess.Popen[bytes]]()

    def start(
        self, network: Network, name: str, cores: Any, threads: int, data: Path | None = None
    ) -> None:
        if not self._running:
            self._started = time.monotonic()
        text = str(data / "documents.jsonl") if data else ""
        settings = self._settings | {"address": f"{network.host(SERVER)}:7443", "data": text}
        command = ["taskset", "-c", ",".join(map(str, cores)), os.environ[PYTHON]]
        command += [str(Path(__file__).with_name("node.py")), json.dumps(settings)]
        with (self._folder / f"{name}.log").open("w") as log, inside(network.namespace(name)):
            if network.namespace(name):
                Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("bbr")
            environment = os.environ | ENVIRONMENT | {"OMP_NUM_THREADS": str(threads)}
            node = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self._running[name] = self.enter_context(node)
        self.callback(node.kill)

    def wait(self) -> dict[str, Any]:
        """The server's figures, if it is here."""
        nodes = list(self._running.values())
        while nodes[0].poll() != 0:
            if any(node.poll() for node in nodes):
                raise RunError(f"a Flower node failed. See the logs in {self._folder}.")
            time.sleep(0.1)
        if SERVER not in self._running:
            return {}
        figures = json.loads((self._folder / "figures.json").read_text())
        return figures | {"seconds": time.monotonic() - self._started}
