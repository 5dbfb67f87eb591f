"""Federated LoRA's gain on `busy`, in one process, to find its best settings. One JSON line each.

The rounds are those of the real nodes, with the same text, rounding and held-out sequences. Only
the layers are splitlap's, which take a third of the time. Each recipe runs on a core of its own.
"""

import argparse
import json
import multiprocessing
import tempfile
from importlib.util import find_spec
from pathlib import Path
from types import SimpleNamespace

import torch
from torch import Tensor

from benchmarks.bench import Bench, Request
from benchmarks.federated import rules
from benchmarks.quality import HELD_OUT_FILE, held_out_rows, hold_out
from benchmarks.scenarios.busy import SOAP
from splitlap.job import Job, with_settings
from splitlap.lab.deal import prepare_offices
from splitlap.learning.base import Base
from splitlap.learning.head import Head
from splitlap.learning.layout import Layout
from splitlap.learning.model_files import resolve_model
from splitlap.learning.precision import layer_dtype
from splitlap.learning.stack import Stack, Stem
from splitlap.learning.threads import keep_freed_memory

CPU = torch.device("cpu")


class Simulation:
    def __init__(self, job: Job, folder: Path) -> None:
        self.job, self.model = job, resolve_model(job.model.name)
        self.data = [each / "documents.jsonl" for each in prepare_offices(job, folder).values()]
        length = job.train.length
        self.held_out = held_out_rows(job.model.name, folder / HELD_OUT_FILE, length).split(1)
        base = Base(self.model, job)
        (lower, upper), depth, self.stem = base.layouts(), len(base.layers), Stem(base)
        layout = Layout(lower.names + upper.names, lower.shapes + upper.shapes)
        self.shapes = dict(zip(layout.names, layout.shapes, strict=True))
        dtype = layer_dtype(base, self.stem, depth, CPU)
        self.stack = Stack(base, self.stem, range(depth), layout, dtype, CPU, final_norm=True)
        bias = None if base.head.bias is None else base.stored(base.head, "bias")
        self.head = Head(base.stored(base.head, "weight"), bias, CPU, rounded=True)
        self.before = self.loss(torch.zeros(layout.size))

    def gradient(self, weights: Tensor, row: Tensor) -> Tensor | None:
        graph = self.stack.trace(weights.detach(), self.stem.embed(row))
        rows = self.head.gradient(graph.outputs.detach()[0, :-1], row[0, 1:])
        return graph.backward(torch.constant_pad_nd(rows / len(rows), (0, 0, 0, 1))[None], True)[0]

    def loss(self, weights: Tensor) -> float:
        def one(row: Tensor) -> Tensor:
            hidden = self.stack.run(weights, self.stem.embed(row))
            return self.head.loss(hidden[0, :-1], row[0, 1:])[0]

        return float(torch.cat(list(map(one, self.held_out))).mean())

    def run(self, recipe: dict[str, object]) -> None:
        job, soap = self.job, find_spec("splitlap.learning.soap").origin
        given = SimpleNamespace(
            **recipe, model=self.model, length=job.train.length, seed=job.seed, soap=soap
        )
        server = rules.Server(given, self.shapes)
        shared = server.weights.clone()
        offices = [rules.Office(given, each, len(shared), self.gradient) for each in self.data]
        for number in range(1, given.rounds + 1):
            progress = (number - 1) / given.rounds
            messages = [office.round(shared, number, progress) for office in offices]
            shared += rules.decode(server.round(messages, number, progress))
        tokens = given.rounds * len(offices) * given.steps * given.length
        gain = round(self.before - self.loss(server.weights), 4)
        print(json.dumps(recipe | {"tokens": tokens, "gain": gain}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument("recipes", nargs="+", type=json.loads, help='such as {"rounds": 50}')
    parser.add_argument("--rank", type=int, default=16)
    options = parser.parse_args()
    torch.set_flush_denormal(True)
    torch.set_num_threads(1)  # OpenMP's threads do not survive a fork
    with tempfile.TemporaryDirectory() as out:
        bench = Bench(Request("busy", options.corpus, Path(out), [], [], False), seed=1)
        job = with_settings(bench.job, [hold_out(bench), f"model.lora_rank={options.rank}"])
        run, fork = Simulation(job, Path(out)).run, multiprocessing.get_context("fork")
        keep_freed_memory()
        recipes = [SOAP | each | {"rank": options.rank} for each in options.recipes]
        runs = [fork.Process(target=run, args=(recipe,)) for recipe in recipes]
        for each in runs:
            each.start()
        for each in runs:
            each.join()
