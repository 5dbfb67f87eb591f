"""Time and private memory to start many clients: each in a new interpreter, or forked.

python benchmarks/studies/start_up.py MODEL_FOLDER COUNT spawn|fork
"""

import gc
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil


def client(words: list[str]) -> int:
    """Loads a client's block, runs one forward pass, and reports its private bytes."""
    import torch

    from splitlap.job import Job, Model
    from splitlap.learning.blocks import ClientBlock

    block = ClientBlock(Path(words[0]), Job(model=Model(name=words[0])))
    block.forward(torch.zeros(block.layout.size), torch.zeros(1, 128, dtype=torch.int64))
    gc.collect()
    os.write(1, b"%d\n" % psutil.Process().memory_full_info().uss)
    return 0


def measure(model: str, count: int, how: str, log: str) -> None:
    from splitlap.lab.launcher import FORK_SAFE_ENVIRONMENT, Launch, Launcher

    os.environ.update(FORK_SAFE_ENVIRONMENT, PYTHONPATH=str(Path(__file__).parent))
    started = time.monotonic()
    if how == "fork":
        with Launcher() as launcher:
            launcher.preload(["splitlap.learning.model", "start_up"])
            forked = [launcher.start(Launch("start_up:client", [model], log)) for _ in range(count)]
            codes = [process.exit_code.result() for process in forked]
    else:
        program = "import os, sys, start_up; os._exit(start_up.client(sys.argv[1:]))"
        with open(log, "a") as output:
            command = [sys.executable, "-c", program, model]
            spawned = [subprocess.Popen(command, stdout=output) for _ in range(count)]
        codes = [process.wait() for process in spawned]
    seconds = time.monotonic() - started
    assert not any(codes), Path(log).read_text()
    private = sorted(map(int, Path(log).read_text().split()))[count // 2]
    print(f"{how} {count}: {seconds:.1f} s, {private / 2**20:.0f} MiB private each")


if __name__ == "__main__":
    with tempfile.NamedTemporaryFile() as file:
        measure(sys.argv[1], int(sys.argv[2]), sys.argv[3], file.name)
