"""Measures servers whose passes are as quick as a GPU's, with real TLS and protocol.

`one` is the most that one server of four cores carries, in trips of 512 x 2,048 values a second.
Its passes and steps make a GPU's calls to torch, with next to no arithmetic.

`tier` has four servers whose passes sleep 6 ms a trip, and 400 offices at skew 0.7 on shaped links,
with the keys derived for a billion tokens. It is run again in lockstep. It needs 24 cores, or
four with `--narrow`. It says where the time goes, in one of three parts of that job: its `middle`,
its `start`, when small offices run ahead and overload the tier, or the `whole` of it in miniature.

With SPLITLAP_LANE_PROCESS=1 in the environment, each server's lane has a process of its own.

Offices are the real client, but replay one trip. The model has phi-1_5's width and three layers, so
the server block is a twenty-third of the real one, in exchanges and in checkpoints.
"""

import argparse
import tempfile
from collections.abc import Iterable
from contextlib import ExitStack
from math import ceil
from pathlib import Path
from statistics import fmean

from benchmarks.quick_servers.rig import Figures, Plan, measure, write_models
from benchmarks.quick_servers.stages import STAGES

ALWAYS = ("train.sequence_length=512", "train.held_out_batches=0", "clients.gather_seconds=300")
ONE = (
    *("local.servers=1", "local.clients=100", "local.skew=0", "local.shaper=none"),
    *("local.rtt_ms=190", "train.batch=128", "train.window=6", "train.merge_every=1"),
    *("wire.bits=[4,2,4,2]", "wire.predicted=[]", "checkpoint.every_seconds=15"),
    "model.lora_rank=16",
)
TIER = (
    *("local.servers=4", "local.clients=400", "local.skew=0.7", "local.server_cores=4"),
    "local.link=[{client=0, mbps=35, rtt_ms=190, loss_percent=0.5}]",
)
NARROW = (
    *("local.mbps=[5,12.5]", "wire.predicted=[]"),  # as at the whole width
    "local.link=[{client=0, mbps=8.75, rtt_ms=190, loss_percent=0.5}]",
)
# The seconds before the timing, its own at most, and the share of the text that is sent. Offices
# run ahead by a share of that, so with a hundredth of it the overload is over before the timing.
PARTS = {"start": (10, 60, 1), "middle": (40, 60, 0.01), "whole": (0, 600, 0.003)}
STEP_SECONDS = 0.05  # a guess: no GPU has timed one
OFFICE_SECONDS = 0.17  # for a trip with one layer that learns, on four cores


def describe(figures: Figures) -> str:
    job, train = figures.job, figures.job.train
    return (
        f"rank {job.model.rank}, batch {train.batch}, window {train.window}, K {train.bound}, "
        f"lag {train.lag_bound}, a merge every {train.merge_every}, bits {job.wire.bits}, "
        f"{len(job.wire.predicted or ())} offices predict\n"
        f"{figures.loop_ms:.1f} ms a trip in the loop and {figures.process_ms:.1f} in all, "
        f"passes of {figures.pass_sizes}, lanes {figures.lanes_busy:.0%} busy, "
        f"{figures.peak_held_share:.0%} of the budget, {figures.rss_mib:.0f} MiB resident, "
        f"mishaps: {figures.mishaps or 'none'}"
    )


def tails(values: Iterable[float], *shares: float) -> str:
    ordered = sorted(values)
    return ", ".join(f"{ordered[ceil(share * len(ordered)) - 1]:.1f}" for share in shares)


def where_the_time_goes(figures: Figures) -> str:
    groups = {
        "all trips": [each for own in figures.stages.values() for each in own],
        "the largest office's": figures.stages[min(figures.stages)],
    }
    lines = [f"lanes wait for {figures.waits}"]
    for name, trips in groups.items():
        means = (
            f"{x} {fmean(y):.2f}" for x, y in zip(STAGES, zip(*trips, strict=True), strict=True)
        )
        lines.append(f"{name}, half and 99%: {tails(map(sum, trips), 0.5, 0.99)} s")
        lines.append(f"  of which {', '.join(means)}")
    last = sorted(figures.ends, key=figures.ends.__getitem__)[-3:]
    lines.append(f"offices end, half, 90% and all: {tails(figures.ends.values(), 0.5, 0.9, 1)} s")
    return "\n".join([*lines, f"  the last are {', '.join(last)}"])


def one(folder: Path, settings: list[str], seconds: float) -> None:
    figures = measure(folder, "one", Plan([*ALWAYS, *ONE, *settings], "calls", 0, 12, seconds))
    print(describe(figures))
    print(f"{figures.trips_a_second:.1f} trips/s")


def tier(folder: Path, settings: list[str], given: argparse.Namespace) -> None:
    hours, (warm, seconds, share) = {}, PARTS[given.part]
    timing = warm, given.seconds or seconds, share, given.step
    for mode in [given.only] if given.only else ["async", "sync"]:
        own = [*ALWAYS, *TIER, f"train.mode={mode}", *settings]
        figures = measure(folder, mode, Plan(own, "paced", OFFICE_SECONDS, *timing))
        hours[mode] = figures.hours
        print(f"{mode}: {describe(figures)}\n{where_the_time_goes(figures)}")
        print(
            f"{mode}: {figures.trips_a_second:.1f} trips/s, and the largest office "
            f"{figures.largest_trips_a_second:.2f}, with its uplink {figures.uplink_busy:.0%} "
            f"busy: {figures.hours:.1f} hours for a billion tokens",
            flush=True,
        )
    if len(hours) == 2:
        print(f"{hours['sync'] / hours['async']:.2f} times lockstep's pace")


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.quick_servers",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("what", nargs="?", choices=["one", "tier"], default="one")
    add("--out", type=Path, metavar="DIR", help="keep the models and the logs here")
    add("--seconds", type=float, help="over which a rate is taken. Default: 30, or 60 for a tier")
    add("--only", choices=["async", "sync"], help="of a tier's two runs")
    add("--part", choices=PARTS, default="middle", help="of a tier's job. Default: middle")
    add("--step", type=float, default=STEP_SECONDS, metavar="SECONDS", help="of a tier's step")
    add("--narrow", action="store_true", help="a quarter of the width and of the links' rates")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="change a key of the job")
    given = parser.parse_args()
    with ExitStack() as cleanup:
        folder = (given.out or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        write_models(folder, "random-short-narrow" if given.narrow else "random-short")
        settings = [*NARROW, *given.set] if given.narrow else given.set
        if given.what == "one":
            one(folder, settings, given.seconds or 30)
        else:
            tier(folder, settings, given)


if __name__ == "__main__":
    main()
