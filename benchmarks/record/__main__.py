"""Exits 0 if every promise held, 1 if one broke, and 3 if the run showed nothing."""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import transformers

from benchmarks.record.check import check
from benchmarks.record.cluster import SetUpError
from benchmarks.record.doctor import misses
from benchmarks.record.features import FEATURES
from benchmarks.record.record import load
from benchmarks.record.run import record


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.record",
        description=__doc__,
        epilog="features:\n" + "\n".join(f"  {x:10} {words}" for x, words in FEATURES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("features", nargs="*", metavar="feature")
    parser.add_argument("--out", type=Path, default=Path("runs/record"), help="for run folders")
    parser.add_argument("--keep", action="store_true", help="keep the folder of a sound run too")
    parser.add_argument("--again", type=Path, metavar="RUN", help="only check this kept run")
    parser.add_argument("--doctor", action="store_true", help="also show that the checks can fail")
    options = parser.parse_args()
    if unknown := set(options.features) - FEATURES.keys():
        parser.error(f"unknown features: {', '.join(sorted(unknown))}. See --help.")
    return options


def main() -> int:
    options = parse()
    transformers.logging.disable_progress_bar()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))  # so that the nodes are ended too
    if not (path := options.again):
        options.out.mkdir(parents=True, exist_ok=True)
        name = "-".join([str(options.seed), *options.features, ""])
        path = Path(tempfile.mkdtemp(prefix=name, dir=options.out)).absolute()
        try:
            record(path, options.seed, set(options.features))
        except SetUpError as error:
            print(f"No verdict: {error}")
            return 3
    findings = check(load(path))
    print(findings.report())
    if findings.broken:
        return 1
    if options.doctor and misses(path):
        return 3
    if not (options.keep or options.again):
        shutil.rmtree(path)
    return 0


if __name__ == "__main__":
    sys.exit(main())
