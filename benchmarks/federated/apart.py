"""Runs Flower on separate machines, with the job, hosts and links of a `benchmarks.apart` arm.

Start it on every machine at once. The server's prints the figures, and should default to BBR.
"""

import argparse
import json
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from benchmarks.apart.links import own_links
from benchmarks.apart.prepare import Order
from benchmarks.federated.launch import SERVER, Nodes
from benchmarks.scenarios.busy import FLOWER
from splitlap.job import with_settings
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import prepare_offices

if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m benchmarks.federated.apart", description=__doc__)
    parser.add_argument("out", type=Path, metavar="DIR", help="which `prepare` made")
    parser.add_argument("arm")
    parser.add_argument("recipe", choices=FLOWER)
    parser.add_argument("--address", required=True, help="this machine's")
    parser.add_argument("--work", type=Path, required=True, metavar="DIR")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    given = parser.parse_args()
    order = Order.read(given.out)
    job = with_settings(order.arms[given.arm].job_in(given.out.resolve()), given.set)
    hosts = order.hosts(job)
    here = [name for name, host in hosts.items() if host == given.address]
    given.work.mkdir(parents=True)
    with ExitStack() as links, Nodes(job, given.work, FLOWER[given.recipe]) as nodes:
        network = own_links(links, job, hosts, given.address)
        if SERVER in here:
            cores = plan_cores(job.local, usable_cores()).servers[0]
            nodes.start(network, SERVER, cores, len(cores))
        else:
            offices = prepare_offices(job, given.work)
            for name, cores in zip(here, np.array_split(usable_cores(), len(here)), strict=True):
                nodes.start(network, name, cores, len(cores), offices[name])
        print(json.dumps(nodes.wait()))
