"""Compares two versions of the source, bit for bit. Exits 1 if any result differs.

python -m benchmarks.unchanged OLD [NEW] [--only PROBE ...]

Each version is a commit or a checkout's folder. NEW is this checkout unless it is given. Both run
this checkout's `probes.py`, with the packages that are installed here.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.unchanged.probes import PROBES

ROOT = Path(__file__).parents[2]
PARTS = "src", "simulator"


def source_of(version: str, scratch: Path) -> str:
    """Returns the search path of that version's product and simulator."""
    if Path(version, "src/splitlap").is_dir():
        for part in PARTS:
            (scratch / part).symlink_to(Path(version, part).resolve())
    else:
        archive = subprocess.check_output(["git", "-C", ROOT, "archive", version, *PARTS])
        subprocess.run(["tar", "-x", "-C", scratch], input=archive, check=True)
    return f"{scratch / 'src'}{os.pathsep}{scratch}"


def digests_of(version: str, probes: list[str]) -> dict[str, str]:
    with TemporaryDirectory() as name:
        scratch = Path(name)
        settings = {
            "PYTHONPATH": f"{source_of(version, scratch)}{os.pathsep}{ROOT}",
            "PYTHONHASHSEED": "0",
            "OMP_NUM_THREADS": "1",
        }
        command = [sys.executable, "-m", "benchmarks.unchanged.probes", *probes]
        subprocess.run(command, cwd=scratch, env=os.environ | settings, check=True)
        return json.loads((scratch / "digests.json").read_text())


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.unchanged", description=__doc__)
    parser.add_argument("old")
    parser.add_argument("new", nargs="?", default=str(ROOT))
    parser.add_argument("--only", nargs="+", choices=PROBES, default=[*PROBES])
    options = parser.parse_args()
    with ThreadPoolExecutor() as threads:
        old, new = threads.map(digests_of, [options.old, options.new], [options.only] * 2)
    differing = sorted(name for name in old | new if old.get(name) != new.get(name))
    for name in differing:
        print(f"differs: {name}")
    print(f"{len(differing)} of {len(old | new)} results differ.")
    return 1 if differing else 0


if __name__ == "__main__":
    raise SystemExit(main())
