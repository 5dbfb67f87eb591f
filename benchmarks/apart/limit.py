"""The least that a trip can cost a server: its multiply-adds, at the cores' peak for int8."""

import ctypes
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.bench import trip_length
from splitlap.job import Job

TURNS, SUMS, TRIALS = 40_000_000, 12, 4
# By the processor's flag: the registers, the products in one step, and that step for sum `n`.
STEPS = {
    "avx512_vnni": ("zmm", 64, "vpdpbusd {r}12,{r}13,{r}{n};"),
    "avx2": ("ymm", 32, "vpmaddubsw {r}12,{r}13,{r}14; vpaddw {r}14,{r}{n},{r}{n};"),
}


def peak_multiply_adds() -> float | None:
    """Returns those of a second, in a loop on registers on all cores at once."""
    flags = Path("/proc/cpuinfo").read_text().split()
    if not (usable := [each for flag, each in STEPS.items() if flag in flags]):
        return None
    registers, products, step = usable[0]
    filling = "".join(f"vmovups {4 * n}(%1),%%{registers}{n};" for n in range(SUMS + 2))
    sums = "".join(step.format(r=f"%%{registers}", n=n) for n in range(SUMS))
    loop = f'"{filling} .p2align 6; 1: {sums} dec %0; jnz 1b; vzeroupper"'
    source = f'void run(long n, char *x) {{ __asm__ volatile({loop} : "+r"(n) : "r"(x) : "cc"); }}'
    with TemporaryDirectory() as folder:
        built = Path(folder, "peak.so")
        subprocess.run(
            ["cc", "-shared", "-xc", "-", "-o", built], input=source.encode(), check=True
        )
        run = ctypes.CDLL(str(built)).run
    cores, values, seconds = len(os.sched_getaffinity(0)), os.urandom(256), []
    with ThreadPoolExecutor(cores) as threads:
        for _ in range(TRIALS):
            began = time.perf_counter()
            list(threads.map(lambda _: run(ctypes.c_long(TURNS), values), range(cores)))
            seconds.append(time.perf_counter() - began)
    return cores * TURNS * SUMS * products / min(seconds)


def multiply_adds_a_trip(folder: Path, job: Job) -> int:
    """Counts a server's, for a whole micro-batch of a job that is resolved.

    A frozen weight takes part twice, an adapter's weight and causal attention three times, and
    the head once, for the refresh.
    """
    from splitlap.learning.base import Base, projections  # seconds of imports

    base, length = Base(folder, job), trip_length(job)
    a_token = base.head.in_features * base.head.out_features
    for layer in base.layers[job.model.cut :]:
        shapes = projections(layer).values()
        a_token += 2 * sum(outputs * inputs for outputs, inputs in shapes)
        a_token += 3 * job.model.rank * sum(map(sum, base.targets(layer).values()))
        a_token += 3 * length * base.width
    return int(a_token * length * job.train.micro_batch)
