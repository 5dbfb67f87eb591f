"""Milliseconds for a tier to close a version, beside gloo's stock all-reduce of the same gradient.

Start it once on each server. Rank 0 prints the median and the slowest tenth.
"""

import argparse
import statistics
import timeit
from functools import partial

import torch
import torch.distributed as dist

from splitlap.job import Job, Model
from splitlap.learning.layout import Layout
from splitlap.server.collective import Collective, Rendezvous
from splitlap.server.replica import Replica

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--rank", type=int, required=True)
parser.add_argument("--servers", type=int, required=True)
parser.add_argument("--host", default="127.0.0.1", help="this server's address")
parser.add_argument("--leader", default="127.0.0.1", help="rank 0's address")
parser.add_argument("--port", type=int, default=7500)
parser.add_argument("--weights", type=int, nargs="+", default=[100_000, 4_000_000])
options = parser.parse_args()
rank, size, host = options.rank, options.servers, options.host

torch.set_num_threads(1)
store = dist.TCPStore(options.leader, options.port, size, is_master=rank == 0)
settings = dist.ProcessGroupGloo._Options()
settings._devices = [dist.ProcessGroupGloo.create_device(hostname=host)]
stock = dist.ProcessGroupGloo(store, rank, size, settings)
if rank == 0:
    rendezvous = Rendezvous(host)
    store.set("port", str(rendezvous.port))
collective = Collective(rank, size, host, options.leader, int(store.get("port")), "cpu", 60)


def step(replica: Replica, gradient: torch.Tensor) -> None:
    replica.accumulate(gradient, tokens=128, count=1)
    replica.step(batch=size, progress=0)


def all_reduce(gradient: torch.Tensor) -> None:
    stock.allreduce([gradient.clone()]).wait()


for count in options.weights:
    gradient, layout = torch.randn(count), Layout(("weights",), ((count,),))
    replica = Replica(layout, Job(model=Model(name="unused")), collective, gradient, None)
    for call in (partial(step, replica, gradient), partial(all_reduce, gradient)):
        deciles = statistics.quantiles(timeit.repeat(call, number=1, repeat=33)[3:], n=10)
        if rank == 0:
            figures = f"{deciles[4] * 1000:.1f} ms, slowest tenth {deciles[8] * 1000:.1f} ms"
            print(f"{size} servers, {count} weights, {call.func.__name__}: {figures}")
stock.barrier().wait()
