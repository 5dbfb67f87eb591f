"""Runs one scenario, prints its measures beside their targets, and writes DIR/result.json."""

import argparse
import importlib
import sys
from pathlib import Path

from benchmarks.bench import JOBS, Bench, Request
from benchmarks.results import report
from splitlap.errors import RunError, UserError

SCENARIOS = sorted(job.stem for job in JOBS.glob("*.toml"))
ABOUT_ARMS = """A scenario has arms: runs, baselines and single measurements. Each is kept in
DIR/seed-N/ARM.json and reused, so several commands with --only may fill one DIR at once. ARM may be
a pattern such as 'sync*'. `--only none` lists the arms and reports those that DIR has."""


def add_request_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", choices=SCENARIOS)
    add("--corpus", type=Path, required=True, metavar="FILE", help="prose, such as a .jsonl.gz")
    add("--out", type=Path, required=True, metavar="DIR")
    add(
        "--set",
        action="append",
        default=[],
        metavar="[ARM:]KEY=VALUE",
        help="change a key of the scenario's job file, for all arms or some",
    )
    add("--only", action="append", default=[], metavar="ARM", help="run only these arms")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks", description=__doc__, epilog=ABOUT_ARMS)
    add_request_options(parser)
    add = parser.add_argument
    add("--seed", type=int, action="append", metavar="N", help="repeat it for a mean of seeds")
    add("--again", action="store_true", help="replace the kept results of the arms that run")
    return parser.parse_args()


def main() -> int:
    given = parse()
    name = given.scenario.replace("-", "_")
    try:
        if not given.corpus.is_file():
            raise UserError(f"--corpus {given.corpus} is not a file.")
        corpus, out = given.corpus.resolve(), given.out.resolve()
        request = Request(given.scenario, corpus, out, given.set, given.only, given.again)
        scenario = importlib.import_module(f"benchmarks.scenarios.{name}")
        benches = [Bench(request, seed) for seed in given.seed or scenario.SEEDS]
        report(request, {bench: list(scenario.measure(bench)) for bench in benches})
    except (UserError, RunError) as error:
        print(f"benchmarks: {error}", file=sys.stderr)
        return 2 if isinstance(error, UserError) else 1
    except KeyboardInterrupt:
        return 130
    return 0


if __name__ == "__main__":
    sys.exit(main())
