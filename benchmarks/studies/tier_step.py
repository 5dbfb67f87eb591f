"""Milliseconds for a tier to close a version, with each server a process on a shaped link.

The packet shaper needs root. It prints the median and the slowest tenth, as rank 0 saw them.
"""

import argparse
import multiprocessing
import os
import secrets
import statistics
import timeit
from functools import partial

import torch
import uvloop

from splitlap.job import Job, Local, Model
from splitlap.lab.network import open_network
from splitlap.lab.network.namespaces import enter
from splitlap.learning.layout import Layout
from splitlap.learning.threads import keep_freed_memory
from splitlap.server.collective import Collective, Meeting
from splitlap.server.replica import Replica
from splitlap.wire.channel import Channel
from splitlap.wire.connect import listen
from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials

PORT, WARM_UP = 7500, 3
TENSORS = 80  # each server steps whole ones

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--servers", type=int, default=4)
parser.add_argument("--weights", type=int, nargs="+", default=[100_000, 14_000_000])
parser.add_argument("--mbps", type=float, default=1000, help="0: plain loopback")
parser.add_argument("--seconds", type=float, default=4, help="about, for each size")
options = parser.parse_args()
names, root = [f"server-{rank}" for rank in range(options.servers)], Authority.create()
processes = multiprocessing.get_context("fork")
listening = processes.Barrier(options.servers)


async def meet(name: str, hosts: dict[str, str]) -> Collective:
    async def admit(channel: Channel) -> None:
        meeting.admit(channel)

    identity = Identity("server", name, secrets.token_hex(16))
    credentials = SelfIssuedCredentials(root.text, root, identity)
    meeting = Meeting(credentials)
    await listen(hosts[name], PORT, credentials, admit, lambda _: 60)
    listening.wait()
    return await meeting.meet(1, {each: f"{hosts[each]}:{PORT}" for each in hosts}, "cpu", 60)


def step(replica: Replica, gradient: torch.Tensor) -> None:
    replica.accumulate(gradient, tokens=128, count=1)
    replica.step(batch=options.servers, progress=0)


def serve(name: str, hosts: dict[str, str], namespace: str | None) -> None:
    enter(namespace)
    torch.set_num_threads(1)
    keep_freed_memory()
    collective = uvloop.run(meet(name, hosts))
    for count in options.weights:
        layout = Layout(tuple(map(str, range(TENSORS))), ((count // TENSORS,),) * TENSORS)
        gradient = torch.randn(layout.size) / count
        replica = Replica(layout, Job(model=Model(name="unused")), collective, gradient, None)
        steps = max(10, int(options.seconds / (0.005 + 4e-8 * count)))
        times = timeit.repeat(partial(step, replica, gradient), number=1, repeat=WARM_UP + steps)
        deciles = statistics.quantiles(times[WARM_UP:], n=10)
        if collective.rank == 0:
            figures = f"{deciles[4] * 1000:.1f} ms, slowest tenth {deciles[8] * 1000:.1f} ms"
            print(f"{options.servers} servers, {count} weights: {figures}", flush=True)
    listening.wait()


local = Local(shaper="packet" if options.mbps else "none", tier_mbps=options.mbps or 1000)
job = Job(model=Model(name="unused"), local=local)
with open_network(job, names, {}, cores=sorted(os.sched_getaffinity(0))) as network:
    hosts = {name: network.host(name) for name in names}
    servers = [
        processes.Process(target=serve, args=(name, hosts, network.namespace(name)))
        for name in names
    ]
    for server in servers:
        server.start()
    for server in servers:
        server.join()
