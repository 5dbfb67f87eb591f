"""How an office shares its link with other traffic: real channels, the packet shaper, no model.

Each case has a link of its own, and all run at once. What changes does so during the first spell.
Run as root: python -m benchmarks.studies.sharing
"""

import argparse
import asyncio
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

import uvloop

from benchmarks.studies.transport import CLIENT, SERVER, End, Rival, payload_rate
from splitlap.job import Job, Local, Model
from splitlap.lab.network import LinkSettings, inside, open_network
from splitlap.wire.connect import dial, listen

CHANGE_SECONDS, SPAN_SECONDS = 40, 20
TRIPS = argparse.Namespace(regime="full", window=6, copies=1)
NEAR, LOSSY, FAR = LinkSettings(10, 80, 0), LinkSettings(10, 80, 1), LinkSettings(20, 250, 0.5)


@dataclass(frozen=True)
class Case:
    link: LinkSettings
    rival: str = ""  # its congestion control
    is_download: bool = False
    speed: float = 1
    comes_first: bool = False


CASES = {
    "alone": Case(NEAR),
    "alone-lossy": Case(LOSSY),
    "alone-far": Case(FAR),
    "alone-halved": Case(NEAR, speed=0.5),
    "upload": Case(NEAR, "cubic"),
    "upload-far": Case(LinkSettings(20, 200, 0), "cubic"),
    "upload-halved": Case(NEAR, "cubic", speed=0.5),
    "upload-two-thirds": Case(NEAR, "cubic", speed=0.65),
    "download": Case(NEAR, "cubic", is_download=True),
    "download-first": Case(NEAR, "cubic", is_download=True, comes_first=True),
    "bbr-download": Case(LOSSY, "bbr", is_download=True),
    "bbr-upload": Case(NEAR, "bbr"),
    "bbr-upload-first": Case(NEAR, "bbr", comes_first=True),
}


async def run_case(network, name, channel, spans):
    """Prints the office's and the rival's percent of the link in each span after the change."""
    case, office, marks = CASES[name], End(TRIPS), []
    rival = Rival(network, name, case.rival or "cubic")

    async def compete():
        await asyncio.sleep(0 if case.comes_first else CHANGE_SECONDS)
        if case.rival:
            await rival.run(case.is_download)

    tasks = [asyncio.create_task(work) for work in (office.answer(channel), compete())]
    await asyncio.sleep(0)
    for trip in range(TRIPS.window):
        office.send(trip, 0)
    await asyncio.sleep(CHANGE_SECONDS)
    network.change_speed(name, case.speed)
    for span in range(spans + 1):
        await asyncio.sleep(SPAN_SECONDS * bool(span))
        marks.append((channel.bytes_sent, rival.received))
    for task in tasks:
        task.cancel()
    whole, words = payload_rate(case.link) * case.speed * SPAN_SECONDS, [f"{name:18}"]
    for who, counts in zip(("office", "rival"), zip(*marks, strict=True), strict=True):
        shares = [100 * (after - before) / whole for before, after in pairwise(counts)]
        words += [who, *(f"{share:3.0f}" for share in shares), f"mean {sum(shares) / spans:4.1f} "]
    print(*words)


async def run(network, spans):
    host, ends, cases = network.host("server"), defaultdict(lambda: End(TRIPS)), []
    with inside(network.namespace("server")):
        listener = await listen(host, 0, SERVER, lambda c: ends[c.path].answer(c), lambda _: 60)
    for name in CASES:
        with inside(network.namespace(name)):
            channel = await dial(f"{host}:{listener.port}", CLIENT, silence=60, path=f"/{name}")
        cases.append(run_case(network, name, channel, spans))
    await asyncio.gather(*cases)
    listener.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spans", type=int, default=10, help=f"of {SPAN_SECONDS} s each")
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    job = Job(seed=given.seed, model=Model(name="none"), local=Local(shaper="packet"))
    with open_network(job, ["server"], {name: x.link for name, x in CASES.items()}) as network:
        uvloop.run(run(network, given.spans))


if __name__ == "__main__":
    main()
