"""Runs a scenario on separate machines, in three steps.

1. `prepare` a folder, and copy it to every machine. It holds the cluster's keys.
2. `start` on every machine. Each runs its part of every arm, and packs its logs of each.
3. Copy those files back, and `gather` them into the scenario's measures.

`table` then shows where an arm's time went, beside the hardware's limit.

Servers are dealt to their machines, and offices to the others, behind the stream shaper. The first
of those also runs etcd. `--set local.shaper=packet` gives offices real loss, but no cut links.
Links between machines are not shaped, and cannot be cut.
To time another version, from 0.2 on, run all three steps with its `src` on PYTHONPATH.
"""

import argparse
import sys
from ipaddress import IPv4Address
from pathlib import Path

from benchmarks.__main__ import add_request_options
from benchmarks.apart.gather import gather
from benchmarks.apart.machine import take_part
from benchmarks.apart.prepare import Order, prepare
from benchmarks.apart.table import table
from splitlap.errors import RunError, UserError


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.apart",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    steps = parser.add_subparsers(dest="step", required=True)
    step = steps.add_parser("prepare")
    add_request_options(step)
    step.add_argument("--seed", type=int, default=1, metavar="N")
    for role in "--servers", "--offices":
        step.add_argument(role, type=IPv4Address, nargs="+", required=True, metavar="ADDRESS")
    step.add_argument("--port", type=int, default=7442, help="etcd's; servers take the next ones")
    step.add_argument(
        "--alone", type=int, default=0, metavar="N", help="offices with 4 cores of their own"
    )
    step.add_argument(
        "--seconds", type=float, help="stops each arm this long after its first scoring"
    )
    step.add_argument(
        "--keep-model",
        action="store_true",
        help="leaves each arm's export and last status in the offices' first machine's --work",
    )
    step = steps.add_parser("start")
    step.add_argument("out", type=Path, metavar="DIR")
    step.add_argument("--address", type=IPv4Address, required=True, help="this machine's")
    step.add_argument("--work", type=Path, required=True, metavar="DIR", help="for nodes' disks")
    step.add_argument("--logs", type=Path, required=True, metavar="DIR")
    step.add_argument("--only", action="append", default=[], metavar="ARM", help="in this order")
    step = steps.add_parser("gather")
    step.add_argument("out", type=Path, metavar="DIR")
    step.add_argument("logs", type=Path, nargs="+", metavar="LOGS", help="searched to any depth")
    step = steps.add_parser("table")
    step.add_argument("out", type=Path, metavar="RUN", help="an arm's folder, once it is gathered")
    return parser.parse_args()


def main() -> int:
    given = parse()
    out = given.out.resolve()
    try:
        if given.step == "prepare":
            servers, offices = ([*map(str, each)] for each in (given.servers, given.offices))
            layout = servers, offices, given.port, given.alone, given.seconds, given.keep_model
            order = Order(given.scenario, given.seed, given.set, *layout)
            prepare(order, given.corpus.resolve(), out, given.only)
        elif given.step == "start":
            take_part(out, str(given.address), given.only, given.work.resolve(), given.logs)
        elif given.step == "table":
            print(table(out))
        else:
            gather(out, given.logs)
    except (UserError, RunError) as error:
        print(f"benchmarks: {error}", file=sys.stderr)
        return 2 if isinstance(error, UserError) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
