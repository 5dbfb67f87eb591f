"""Times a snapshot of a file or folder, and a deal of it to many clients.

python benchmarks/studies/tokenise.py DATA MODEL_FOLDER --cores 1 4 --clients 16 400 1000
"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

from splitlap.client.snapshot import Snapshot, open_snapshot
from splitlap.job import Job, Local, Model
from splitlap.lab.deal import prepare_offices


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("model", type=Path, help="a model's folder")
    parser.add_argument("--cores", type=int, nargs="*", default=[1])
    parser.add_argument("--clients", type=int, nargs="*", default=[])
    arguments = parser.parse_args()
    model = Model(name=str(arguments.model))
    for cores in arguments.cores:
        with tempfile.TemporaryDirectory() as node:
            start = time.perf_counter()
            made = open_snapshot(
                arguments.data, Path(node), arguments.model, Job(model=model), cores
            )
            built = time.perf_counter()
            Snapshot.load(Path(node))
            print(
                f"{cores} cores: {made.tokens:,} tokens in {built - start:.2f} s, "
                f"opened again in {time.perf_counter() - built:.2f} s, "
                f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB so far, "
                f"digest {made.digest[:8]}"
            )
    for clients in arguments.clients:
        job = Job(model=model, local=Local(data=str(arguments.data), clients=clients))
        with tempfile.TemporaryDirectory() as out:
            start = time.perf_counter()
            prepare_offices(job, Path(out))
            print(f"dealt to {clients} clients in {time.perf_counter() - start:.2f} s")


if __name__ == "__main__":
    main()
