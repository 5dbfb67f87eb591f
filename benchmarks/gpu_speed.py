"""Times a GPU in under ten minutes, with no network, on random weights of phi-1_5's shape.

First plain batched LoRA in peft, as the floor. Then the product's passes, its step, and a real
server with 100 offices that replay one trip, with and without a process for its lane. Last, that
process's tests. Each part is a process with a time limit, and DIR/results.jsonl grows as they go.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import torch
from msgspec.structs import replace
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from benchmarks.quick_servers import __main__ as quick
from benchmarks.quick_servers import batched_step, rig
from benchmarks.quick_servers.hollow import honest_trip
from splitlap.errors import UserError
from splitlap.job import Job, Model, Train
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.model import describe, initial_weights
from splitlap.server.collective import Collective
from splitlap.server.gpu import GpuWorker, require_gpu
from splitlap.server.replica import Replica
from splitlap.server.tasks import Task
from splitlap.server.worker import Worker

ROOT = Path(__file__).parents[1]
TOKENS, RANK, BATCH = 512, 16, 128
SIZES = {"cuda": (1, 8, 16, 32), "cpu": (2,)}
ALL_SECONDS = 560
LIMITS = {  # seconds, in the order in which they run
    "floor": 60,
    "passes": 75,
    "step": 50,
    "server-apart-batched": 110,
    "tests": 120,
    "server-apart": 110,
    "server": 110,
}


class Part:
    def __init__(self, name: str, given: argparse.Namespace) -> None:
        self._name, self._out, self._work, self._device = name, given.out, given.work, given.device
        self._folder = given.work / "model"
        model = Model(name=str(self._folder), client_layers=2, lora_rank=RANK)
        self._job = Job(model, train=Train(sequence_length=TOKENS, batch=BATCH, optimizer="soap"))

    def say(self, **figures: object) -> None:
        line = json.dumps({"part": self._name, **figures})
        with (self._out / "results.jsonl").open("a") as file:
            print(line, file=file)
        print(line, flush=True)

    def _milliseconds(self, call: Callable[[], object], warm: int = 2, repeats: int = 5) -> float:
        times, wait = [], torch.get_device_module(self._device).synchronize
        for _ in range(warm + repeats):
            wait()
            began = time.perf_counter()
            call()
            wait()
            times.append(1000 * (time.perf_counter() - began))
        return round(statistics.median(times[warm:]), 2)

    def floor(self) -> None:
        base = AutoModelForCausalLM.from_pretrained(self._folder, dtype=torch.bfloat16)
        lora = LoraConfig(r=RANK, lora_alpha=RANK, target_modules="all-linear")
        model = get_peft_model(base.to(self._device), lora, autocast_adapter_dtype=False)
        optimizer = torch.optim.AdamW(
            [x for x in model.parameters() if x.requires_grad], fused=True
        )

        def step(ids: torch.Tensor) -> None:
            model(input_ids=ids, labels=ids, use_cache=False).loss.backward()
            optimizer.step()
            optimizer.zero_grad()

        for size in SIZES[self._device]:
            ids = torch.randint(base.config.vocab_size, (size, TOKENS)).to(self._device)
            ms = self._milliseconds(partial(step, ids))
            self.say(size=size, ms=ms, trips_a_second=round(1000 * size / ms, 1))

    def passes(self) -> None:
        """From payloads in to payloads out."""
        torch.set_num_threads(8)
        block = ServerBlock(self._folder, self._job, self._device)
        worker = (Worker if self._device == "cpu" else GpuWorker)(block, self._job, self._device)
        weights = initial_weights(self._folder, self._job)[1].to(self._device)
        item = honest_trip(worker, self._folder, weights)
        torch.set_num_threads(1)
        graph_mib = block.trace(weights, torch.zeros(worker.shape)).nbytes >> 20
        self.say(graph_mib=graph_mib, dtype=str(block.dtype))
        for size in SIZES[self._device]:
            items = [replace(item) for _ in range(size)]
            tasks = Task("forward", items), Task("backward", items, draft=True)
            refusal = worker.run(tasks[1], weights).outcomes[0].refusal
            there, back = (self._milliseconds(partial(worker.run, x, weights), 1) for x in tasks)
            rate = round(1000 * size / (there + back), 1)
            self.say(
                size=size, forward_ms=there, backward_ms=back, trips_a_second=rate, refusal=refusal
            )

    def step(self) -> None:
        """The first steps turn every basis, so they are the dearest."""
        layout = describe(self._folder, self._job).server
        start = initial_weights(self._folder, self._job)[1]
        gradients = [torch.randn(layout.size).to(self._device) for _ in range(3)]
        usual, changes = (torch.linalg.qr, batched_step.optimizer.STACKED_WEIGHTS), []
        batched_step.install()
        for how in "batched", "usual":
            replica = Replica(layout, self._job, Collective.alone(self._device), start, None)

            def once(replica: Replica = replica) -> None:
                gradient = gradients[replica._optimizer.steps % len(gradients)]
                replica.accumulate(gradient, BATCH * TOKENS, BATCH)
                replica.step(BATCH, 0)

            self.say(how=how, first_ms=self._milliseconds(once, 0, 1))
            replica._optimizer.steps = 10
            self.say(how=how, ms=self._milliseconds(once, 0))
            changes.append(replica.weights.cpu() - start)
            torch.linalg.qr, batched_step.optimizer.STACKED_WEIGHTS = usual
        self.say(difference=float((changes[0] - changes[1]).norm() / changes[1].norm()))

    def server(self) -> None:
        os.environ["SPLITLAP_LANE_PROCESS"] = "1" if "apart" in self._name else "0"
        own = [f"local.device={self._device}", "train.learning_rate=1e-6", "train.steady_boost=1"]
        arithmetic = "batched" if "batched" in self._name else "real"
        settings = [*quick.ALWAYS, *quick.ONE, f"model.lora_rank={RANK}", *own]
        try:
            figures = rig.measure(self._work, self._name, rig.Plan(settings, arithmetic, 0, 15, 15))
        finally:
            for log in sorted((self._work / self._name).glob("*-0.log")):
                print(log.read_text()[-2000:])
        self.say(trips_a_second=round(figures.trips_a_second, 1), about=quick.describe(figures))

    def tests(self) -> None:
        options = "-q", "-n4", f"--device={self._device}", f"--basetemp={self._work / 'tests'}"
        files = "tests/system/test_system_lane_process.py", "tests/system/test_system_cuda.py"
        ran = subprocess.run([sys.executable, "-m", "pytest", *options, *files], cwd=ROOT)
        self.say(passed=not ran.returncode)


def run_apart(name: str, seconds: float, given: argparse.Namespace) -> bool:
    options = f"--out={given.out}", f"--work={given.work}", f"--device={given.device}"
    command = [sys.executable, "-m", "benchmarks.gpu_speed", *options, f"--part={name}"]
    with (given.out / "log.txt").open("a") as log:
        print(f"== {name}", file=log, flush=True)
        child = subprocess.Popen(command, cwd=ROOT, stdout=log, stderr=log, start_new_session=True)
        try:
            with suppress(subprocess.TimeoutExpired):
                child.wait(seconds)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)  # with the nodes that it has started
    if child.wait():
        Part(name, given).say(failed=child.returncode, limit_seconds=round(seconds))
    return not child.returncode


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.gpu_speed", description=__doc__)
    add = parser.add_argument
    add("--out", type=lambda x: Path(x).resolve(), required=True, metavar="DIR")
    add("--device", choices=["cpu", "cuda"], default="cuda", help="default: cuda")
    add("--small", action="store_true", help="a model of 32 channels, to try the command")
    add("--only", nargs="+", choices=LIMITS, default=LIMITS)
    add("--work", type=Path, help=argparse.SUPPRESS)
    add("--part", help=argparse.SUPPRESS)
    given, until = parser.parse_args(), time.monotonic() + ALL_SECONDS
    if given.part:
        getattr(Part(given.part, given), given.part.partition("-")[0])()
        return 0
    os.environ |= {"HF_HUB_OFFLINE": "1", "TQDM_DISABLE": "1", "PYTHONUNBUFFERED": "1"}
    try:
        if given.device == "cuda":
            require_gpu()
    except UserError as error:
        print(f"benchmarks.gpu_speed: {error}", file=sys.stderr)
        return 2
    given.out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as work:
        given.work, has_all = Path(work), True
        rig.write_models(given.work, "random-hollow" if given.small else "random")
        for name in given.only:
            has_all &= run_apart(name, max(0, min(LIMITS[name], until - time.monotonic())), given)
    print((given.out / "results.jsonl").read_text(), end="")
    return int(not has_all)


if __name__ == "__main__":
    sys.exit(main())
