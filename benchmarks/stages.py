"""The stages of a client's step, each measured alone."""

import asyncio
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from websockets.uri import parse_uri

from benchmarks.bench import Figures, trip_length
from splitlap.client.trial import try_block
from splitlap.job import Job
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.network import draw_links, inside, open_network
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.model import describe
from splitlap.learning.model_files import resolve_model
from splitlap.learning.threads import executor
from splitlap.server.worker import Sizes
from splitlap.wire.codec import output_kind
from splitlap.wire.sockets import open_socket, tune

PORT = 7443
SETTLE_SECONDS, FLOOD_SECONDS = 4, 20


def client_names(job: Job) -> list[str]:
    return [f"client-{number}" for number in range(job.local.clients or 0)]


def measure_stages(job: Job, _: Path) -> dict[str, Any]:
    """Seconds for one micro-batch. A link's stage is its coded tensors at its goodput."""
    model = resolve_model(job.model.name)
    sizes = Sizes(job, describe(model, job).width, job.local.device)
    codec, draft = sizes.codec, sizes.sends_drafts()
    cores = plan_cores(job.local, usable_cores()).client_threads(len(client_names(job)))
    with executor("client", cores) as thread:
        trial = thread.submit(lambda: try_block(ClientBlock(model, job), job, draft)).result()
    up, down = codec.size(1) + codec.size(3), codec.size(output_kind(draft)) + codec.size(4)
    return {
        "compute": trial.seconds,
        "upload": {name: up / rate for name, rate in _goodputs(job, upward=True).items()},
        "download": {name: down / rate for name, rate in _goodputs(job, upward=False).items()},
        "upload_bytes": up,
        "download_bytes": down,
    }


def slowest_stages(job: Job, stages: Figures, capacity: Figures) -> dict[str, float]:
    """For each client. The servers' share is its turn among all the clients."""
    if not stages or not capacity:
        return {}
    names = client_names(job)
    share = len(names) * batch_tokens(job) / capacity["tokens_per_second"]
    return {
        name: max(stages["compute"], stages["upload"][name], stages["download"][name], share)
        for name in names
    }


def batch_tokens(job: Job) -> int:
    return job.train.micro_batch * trip_length(job)


def _goodputs(job: Job, upward: bool) -> dict[str, float]:
    """Bytes a second of plain TCP on each client's link, with the other direction idle."""
    links = draw_links(job, client_names(job))
    with open_network(job, ["server-0"], links) as network, ExitStack() as sockets:
        host = network.host("server-0")
        with inside(network.namespace("server-0")):
            listener = sockets.enter_context(socket.create_server((host, PORT)))
        ends = {}
        for name in links:
            with inside(network.namespace(name)):
                dialling = open_socket(parse_uri(f"ws://{host}:{PORT}"), network.proxy(name))
                client = sockets.enter_context(asyncio.run(dialling))
            server = sockets.enter_context(listener.accept()[0])
            ends[name] = (client, server) if upward else (server, client)
        until = time.monotonic() + SETTLE_SECONDS + FLOOD_SECONDS
        with ThreadPoolExecutor(2 * len(ends)) as pool:
            floods = [pool.submit(_flood, sender, until) for sender, _ in ends.values()]
            rates = {name: pool.submit(_drain, end, until) for name, (_, end) in ends.items()}
        for flood in floods:
            flood.result()
        return {name: rate.result() for name, rate in rates.items()}


def _flood(sender: socket.socket, until: float) -> None:
    tune(sender)
    sender.settimeout(1)
    while time.monotonic() < until:
        with suppress(TimeoutError):
            sender.send(bytes(2**16))


def _drain(receiver: socket.socket, until: float) -> float:
    receiver.settimeout(1)
    received = 0
    while time.monotonic() < until:
        with suppress(TimeoutError):
            size = len(receiver.recv(2**20))
            received += size * (until - FLOOD_SECONDS < time.monotonic() <= until)
    return received / FLOOD_SECONDS
