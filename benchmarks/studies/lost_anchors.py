"""What can keep an office's prose through three laggards, with its anchors or without them.

One process trains the servers' block of pythia-14m: first on the corpus, and then on three tables,
programs or other parts of the corpus, one after another. Prints a JSON line for each seed and rule.
See journal/lost-anchors.md.
"""

import argparse
import inspect
import json
import pathlib
from copy import deepcopy
from pathlib import Path
from pydoc_data.topics import topics
from random import Random

import torch
from torch import Tensor
from transformers import AutoTokenizer

from benchmarks.studies.learning_rule import read_tokens
from splitlap.job import Job, Model, Train
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step
from splitlap.learning.threads import keep_freed_memory
from splitlap.protocol.leader.anchoring import FEWEST
from splitlap.protocol.leader.crew import MOST_ANCHORED
from splitlap.protocol.shard.anchors import MOST

LENGTH, ROWS, UNSEEN, BATCH, STEPS = 32, 800, 64, 4, 36
TABLES = "Fee for {}? ${}0.", "Room for {}? Room {}.", "Form for {}? F{}."
RULES = {
    "none": "its anchors are lost",
    "own": "24 of its rows",
    "all": "every row that it taught",
    "outputs": "24 of its rows, also held to the teacher's outputs by their squared distance",
    "all outputs": "every row, likewise",
    "heavier": "24 of its rows, with three times the weight",
    "public": "rows of Python's manual",
    "written": "rows that the teacher writes",
    "both": "24 of its rows, and as often those that the teacher writes",
    "held later": "lost, and then as many steps on its anchors and the laggards' alone",
    "taught again": "lost, and then a second pass, beside the laggards' anchors",
    "together": "the control: all are there from the start",
}

Anchors = list[tuple[Tensor, Tensor]]  # the activation of each, and its teacher's outputs


class Study:
    def __init__(self, corpus: Path, seed: int, late: str) -> None:
        folder = resolve_model("EleutherAI/pythia-14m")
        train = Train(
            sequence_length=LENGTH, optimizer="soap", schedule="linear", learning_rate=1e-3
        )
        self.job = job = Job(Model(str(folder), client_layers=1), seed=seed, train=train)
        self.client, self.server = ClientBlock(folder, job), ServerBlock(folder, job)
        self.below, self.weights = initial_weights(folder, job)
        self.optimizer = BlockOptimizer(self.server.layout, job)
        self.tokenizer, self.draws = AutoTokenizer.from_pretrained(folder), Random(seed)
        torch.manual_seed(seed)
        rows = read_tokens(corpus, folder)[1].long().unfold(0, LENGTH + 1, LENGTH)
        self.unseen, self.taught, rest = rows[torch.randperm(len(rows))].split(ROWS)[:3]
        self.unseen = self.unseen[:UNSEEN]
        lines = ([x.format(y, ord(y)) for y in self.draws.choices("abcdef", k=200)] for x in TABLES)
        texts = (
            map(inspect.getsource, (argparse, json.decoder, pathlib))
            if late == "code"
            else map(" ".join, lines)
        )
        shuffled = [x[torch.randperm(len(x))] for x in map(self._rows, texts)]
        if late == "corpus":
            shuffled = [*rest.tensor_split(len(TABLES))]
        self.tables = [each[:STEPS] for each in shuffled]
        self.late_unseen = torch.cat([each[STEPS : STEPS + 8] for each in shuffled])

    def _rows(self, text: str) -> Tensor:
        return torch.tensor(self.tokenizer(text)["input_ids"]).unfold(0, LENGTH + 1, LENGTH)

    def _outputs(self, tokens: Tensor) -> Tensor:
        return self.server.forward(self.weights, self.client.run(self.below, tokens))[0]

    def loss(self, rows: Tensor) -> float:
        return self.client.loss(self._outputs(rows[:, :-1]), rows[:, 1:])[0] / rows[:, 1:].numel()

    def anchors(self, rows: Tensor) -> Anchors:
        activations = self.client.run(self.below, rows[:, :-1])
        outputs = self.server.forward(self.weights, activations)[0]
        return [*zip(activations.split(1), outputs.split(1), strict=True)]

    def _written(self, count: int) -> Tensor:
        rows = torch.full([count, 1], self.tokenizer.eos_token_id)
        head = self.server.head.rows(range(len(self.tokenizer)))
        for _ in range(LENGTH + 1):
            odds = (self._outputs(rows)[:, -1] @ head.T).softmax(1)
            rows = torch.cat([rows, odds.multinomial(1)], 1)
        return rows[:, 1:]

    def _held(self, anchors: Anchors, rule: str) -> Tensor:
        inputs, taught = map(torch.cat, zip(*self.draws.choices(anchors, k=FEWEST), strict=True))
        graph = self.server.trace(self.weights, inputs)
        outputs = graph.outputs.detach()
        drift = self.server.head.drift_from(outputs.flatten(0, 1), taught.flatten(0, 1))
        drift, gap = drift.view_as(outputs), outputs - taught
        if rule.endswith("outputs"):
            drift += gap * drift.norm() / gap.norm().clamp_min(1e-9)
        gradient = graph.backward(drift, True)[0]
        assert gradient is not None
        return (3 if rule == "heavier" else 1) * MOST_ANCHORED / FEWEST * gradient

    def teach(self, batches: list[Tensor], anchors: Anchors, rule: str = "") -> None:
        """An empty batch is a step of anchors alone."""
        for at, rows in enumerate(batches):
            total = self._held(anchors, rule) if anchors else torch.zeros_like(self.weights)
            if len(rows):
                graph = self.server.trace(self.weights, self.client.run(self.below, rows[:, :-1]))
                answer = self.client.loss(graph.outputs.detach(), rows[:, 1:])[1]
                total = total + graph.backward(answer, True)[0]
            step = server_step(self.job, at / len(batches), LENGTH * max(1, len(rows)), 1)
            self.weights = self.weights + self.optimizer.change(total, step)

    def _stand_ins(self, rule: str) -> Anchors:
        match rule:
            case "own" | "outputs" | "heavier":
                return self.anchors(self.taught[:MOST])
            case "all" | "all outputs":
                return self.anchors(self.taught)
            case "public":
                return self.anchors(self._rows(" ".join(topics["execmodel"].split())))
            case "written":
                return self.anchors(self._written(128))
            case "both":
                return 5 * self._stand_ins("own") + self._stand_ins("written")
        return []

    def follow(self, rule: str) -> None:
        if rule == "together":
            rows = torch.cat([self.taught, *self.tables])
            self.teach([*rows[torch.randperm(len(rows))].split(BATCH)], [])
            return
        own, stand_ins = self.anchors(self.taught[:MOST]), self._stand_ins(rule)
        for table in self.tables:
            self.teach([*table.split(1)], stand_ins, rule)
        theirs = self.anchors(torch.cat([each[: MOST // len(TABLES)] for each in self.tables]))
        if rule == "held later":
            self.teach([self.taught[:0]] * len(TABLES) * STEPS, own + theirs)
        if rule == "taught again":
            self.teach([*self.taught.split(BATCH)], theirs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, help="a .jsonl.gz file with a `text` field")
    parser.add_argument("--rules", nargs="+", choices=RULES, default=RULES)
    parser.add_argument("--seeds", type=int, nargs="+", default=(1, 2, 3))
    parser.add_argument("--late", choices=("tables", "code", "corpus"), default="tables")
    options = parser.parse_args()
    keep_freed_memory()
    for seed in options.seeds:
        study = Study(options.corpus, seed, options.late)
        before, start = study.loss(study.unseen), deepcopy((study.weights, study.optimizer))
        study.teach([*study.taught.split(BATCH)], [])
        gain, left = before - study.loss(study.unseen), (study.weights, study.optimizer)
        for rule in options.rules:
            study.weights, study.optimizer = deepcopy(start if rule == "together" else left)
            study.follow(rule)
            kept = round(100 * (before - study.loss(study.unseen)) / gain)
            late = round(study.loss(study.late_unseen), 2)
            figures = {"rule": rule, "seed": seed, "gain": round(gain, 3), "kept": kept}
            print(json.dumps(figures | {"late": late}), flush=True)


if __name__ == "__main__":
    main()
