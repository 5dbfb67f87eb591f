"""What a round teaches of many offices' facts, in one process. Prints a JSON line for each round.

The facts are those of `many-answers`, and are asked in a wording that nobody taught. The product's
layers, optimizer and step size train the servers' block, with no network and no codec. Anchors
hold the corpus to what the main pass left. For speed, a step's chats share their common starts.
"""

import argparse
import itertools
import json
import random
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from math import ceil, sqrt
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from transformers import AttentionInterface, AutoTokenizer

from benchmarks.scenarios.many_answers import FACTS, HEADS, TAILS, WORDINGS
from benchmarks.studies.learning_rule import CPU, read_tokens
from splitlap.job import Job, Model, with_settings
from splitlap.learning import attention
from splitlap.learning.base import Base
from splitlap.learning.fusion import worked_out
from splitlap.learning.head import Head
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.learning.precision import layer_precision
from splitlap.learning.stack import Stack, Stem
from splitlap.learning.step_size import Pace, Sums, step_size
from splitlap.learning.threads import keep_freed_memory
from splitlap.learning.weight_size import weight_size
from splitlap.planning.recipe import SMALL_WEIGHTS
from splitlap.protocol.leader.round_crew import lightness

SETTINGS = (
    "model.lora_rank=16",
    "train.optimizer=soap",
    "train.schedule=linear",
    "train.learning_rate=3e-3",
)
PASS_CHATS, ASKED, LONGEST_CHAT = 40, 650, 96
PROSE_LENGTH, TRIP_ROWS, MAIN_ROWS, FULLEST = 128, 4, 16, 65536


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corpus", type=Path, help="a .jsonl.gz file with a `text` field")
    add("settings", nargs="*", metavar="KEY=VALUE", help="of the job")
    add("--offices", type=int, default=48)
    add("--main-steps", type=int, default=74, help="of prose, with one pass over the chats")
    add("--passes", type=int, nargs="+", default=(8,), help="over the chats, in each round")
    add("--batch", type=int, default=7, help="trips in a step of a round")
    add("--trip", type=int, default=5, help="chats")
    add("--shuffled", action="store_true", help="so that a trip may have an answer twice")
    add("--haste", type=float, help="the root of the batch, unless it is given")
    add("--weight", type=float, default=2.4, help="of an answer's token, against one of prose")
    add("--anchors", type=int, default=1, help="in a step. Together they weigh as its trips do")
    return parser


class Chat(NamedTuple):
    prompt: tuple[int, ...]
    answer: tuple[int, ...]


class Tree:
    """Chats as one row, in which a start that several have stands once."""

    def __init__(self, chats: Sequence[Chat]) -> None:
        nodes: dict[tuple[int, int], int] = {}  # by parent and token
        rows, paths, asked = list[tuple[int, int, int]](), [], []
        width = max(len(x.prompt + x.answer) for x in chats) - 1
        for number, chat in enumerate(chats):
            path = [-1]
            for place, token in enumerate(chat.prompt + chat.answer[:-1]):
                path.append(nodes.setdefault((path[-1], token), len(nodes)))
                if path[-1] == len(rows):
                    rows.append((token, place, number * width + place))
            asked += path[len(chat.prompt) :]
            paths.append(path[1:] + path[-1:] * (width + 1 - len(path)))
        self.ids, self._places, self.sources = torch.tensor(rows).T
        self.paths, self.asked = torch.tensor(paths), torch.tensor(asked)
        self.labels = torch.tensor([token for chat in chats for token in chat.answer])

    def placed(self, value: Any) -> Any:
        """Turns what a layer is told of each place in a chat into that for each node."""
        if isinstance(value, tuple):
            return tuple(map(self.placed, value))
        return value[:, self._places] if isinstance(value, Tensor) else value


def _attend(module: nn.Module, *given: Any, tree: Tree | None = None, **kwargs: Any) -> Any:
    if tree is None:
        return attention._attend(True, module, *given, **kwargs)
    nodes = (worked_out(each).transpose(1, 2)[0] for each in given[:3])
    chats = (x.index_select(0, tree.paths.flatten()).unflatten(0, tree.paths.shape) for x in nodes)
    q, k, v = (each.transpose(1, 2) for each in chats)
    mixed = attention._attend(True, module, q, k, v, None, **kwargs)[0]
    return mixed.flatten(0, 1).index_select(0, tree.sources)[None], None


class Study:
    def __init__(self, options: argparse.Namespace) -> None:
        job = Job(Model("HuggingFaceTB/SmolLM2-135M-Instruct"))
        job = with_settings(job, [*SETTINGS, *options.settings])
        base = Base(folder := resolve_model(job.model.name), job)
        scale = max(1, weight_size(base) / SMALL_WEIGHTS)
        self.job = with_settings(job, [f"train.weight_scale={scale}"])
        self.options, self.draws = options, random.Random(job.seed)
        torch.manual_seed(job.seed)
        self.tokenizer = AutoTokenizer.from_pretrained(folder)
        self.offices: list[list[Chat]] = []
        questions = list(self._deal())
        self.questions = sorted(self.draws.sample(questions, min(ASKED, len(questions))))
        tokens = read_tokens(options.corpus, folder)
        self.held_out, self.prose = (x.unfold(0, PROSE_LENGTH + 1, PROSE_LENGTH) for x in tokens)
        self.head = Head(base.stored(base.head, "weight"), None, CPU, True)
        stem, layouts, cut, depth = Stem(base), base.layouts(), job.model.cut, len(base.layers)
        dtype, loud = layer_precision(base, stem, depth, CPU)
        self.stem, upper = stem, range(cut, depth)
        self.lower = Stack(base, stem, range(cut), layouts[0], dtype, CPU, in_int16=range(cut))
        self.upper = Stack(base, stem, upper, layouts[1], dtype, CPU, True, in_int16=loud)
        self.client, self.server = initial_weights(folder, job)
        self.optimizer = BlockOptimizer(layouts[1], job)

    def _deal(self) -> Iterator[Chat]:
        """Fills the offices, and yields each fact in the new wording."""
        towns = [*map("".join, itertools.product(HEADS.split(), TAILS.split()))]
        files = min(150, self.options.offices * 3 // 2)
        for number, town in enumerate(self.draws.sample(towns, self.options.offices)):
            facts = [(what, draw(self.draws), 4) for what, draw in FACTS.items()]
            for file in self.draws.sample(range(100, 1000), files if number % 100 == 10 else 0):
                facts.append((f"shelf of file {file}", f"Shelf {self.draws.randrange(1, 60)}.", 2))
            self.offices.append([])
            for what, answer, times in facts:
                chats = [self._chat(each.format(what, town), answer) for each in WORDINGS]
                self.offices[-1] += chats[:times]
                yield chats[-1]

    def _chat(self, question: str, answer: str) -> Chat:
        texts: list[Any] = [f"Q: {question}\nA:", f" {answer}"]
        if self.tokenizer.chat_template:
            turns, apply = (
                [{"role": "user", "content": question}],
                self.tokenizer.apply_chat_template,
            )
            texts = [apply(turns, add_generation_prompt=True, tokenize=False), answer]
        prompt, said = self.tokenizer(texts)["input_ids"]
        return Chat(tuple(prompt), (*said, self.tokenizer.eos_token_id))

    def _of_chats(self, chats: Sequence[Chat]) -> tuple[Tensor, Tensor]:
        """Returns the outputs that have a label, and those labels."""
        tree, (args, kwargs) = Tree(chats), self.stem.calls(LONGEST_CHAT, CPU)[0]
        call = tree.placed(args), {name: tree.placed(x) for name, x in kwargs.items()}
        call[1]["tree"] = tree

        def run(stack: Stack, weights: Tensor, hidden: Tensor) -> Tensor:
            stack._bind(weights)
            return stack._forward(hidden, [call] * len(stack._layers))

        with torch.no_grad():
            hidden = run(self.lower, self.client, self.stem.embed(tree.ids[None]))
        return run(self.upper, self.server, hidden)[0, tree.asked], tree.labels

    def _of_prose(self, rows: Tensor, weights: Tensor) -> tuple[Tensor, Tensor]:
        hidden = self.lower.run(self.client, self.stem.embed(rows[:, :-1]))
        self.upper._bind(weights)
        return self.upper._forward(hidden).flatten(0, 1), rows[:, 1:].flatten()

    def _back(self, outputs: Tensor, gradient: Tensor) -> Tensor:
        parts = torch.autograd.grad(outputs, self.upper._leaves, gradient)
        return torch.cat([each.flatten() for each in parts])

    def _gradient(self, outputs: Tensor, labels: Tensor) -> Tensor:
        return self._back(outputs, self.head.gradient(outputs.detach(), labels))

    def _anchor(self, teacher: Tensor) -> Tensor:
        rows = self.prose[torch.randint(len(self.prose), [TRIP_ROWS])]
        with torch.no_grad():
            target = self.head.target(self._of_prose(rows, teacher)[0])
        outputs = self._of_prose(rows, self.server)[0]
        return self._back(outputs, self.head.drift(outputs.detach(), target))

    def _lesson(self, chats: list[Chat], passes: int) -> list[Chat]:
        alike, timed = defaultdict(list), []
        for chat in chats:
            alike[() if self.options.shuffled else chat.answer].append(chat)
        for own in alike.values():
            copies = [x for _ in range(passes) for x in self.draws.sample(own, len(own))]
            timed += [((at + self.draws.random()) / len(copies), x) for at, x in enumerate(copies)]
        return [chat for _, chat in sorted(timed)]

    def _in_order(self, passes: int) -> list[Chat]:
        """Each office's trips are spread over the whole."""
        timed, size = [], self.options.trip
        for own in self.offices:
            lesson, phase = self._lesson(own, passes), self.draws.random() * size
            starts = range(0, len(lesson), size)
            timed += [((at + phase) / len(lesson), lesson[at : at + size]) for at in starts]
        return [chat for _, trip in sorted(timed) for chat in trip]

    def _step(self, chats: list[Chat], total: Tensor, tokens: int, pace: Pace) -> None:
        """`total` is the gradient of the step's prose, which has those `tokens` to learn."""
        size = ceil(len(chats) / ceil(len(chats) / PASS_CHATS))
        for at in range(0, len(chats), size):
            part = sorted(chats)[at : at + size]
            total += self.options.weight * self._gradient(*self._of_chats(part))
        step, _ = step_size(self.job, Sums(tokens + sum(len(x.answer) for x in chats), 1), pace)
        self.server = self.server + self.optimizer.change(total, step)

    def main_pass(self) -> None:
        chats, steps = self._in_order(1), self.options.main_steps
        for at in range(steps):
            rows = self.prose[torch.randint(len(self.prose), [MAIN_ROWS])]
            total = self._gradient(*self._of_prose(rows, self.server))
            own = chats[at * len(chats) // steps : (at + 1) * len(chats) // steps]
            self._step(own, total, MAIN_ROWS * PROSE_LENGTH, Pace(at / steps, FULLEST))

    def teach(self, passes: int, teacher: Tensor) -> int:
        """Returns the steps of this round."""
        options, chats = self.options, self._in_order(passes)
        haste, size = options.haste or sqrt(options.batch), options.batch * options.trip
        for at in range(0, len(chats), size):
            total, done = torch.zeros_like(self.server), at / len(chats)
            for _ in range(options.anchors):
                weight = lightness(haste, done) * options.batch / options.anchors
                total += weight * self._anchor(teacher)
            self._step(chats[at : at + size], total, 0, Pace(done, FULLEST, haste=haste))
        return ceil(len(chats) / size)

    @torch.no_grad()
    def score(self) -> dict[str, float]:
        right, loss = 0, 0.0
        for at in range(0, len(self.questions), PASS_CHATS):
            asked = self._of_chats(chats := self.questions[at : at + PASS_CHATS])
            answers = self.head.ranks_first(*asked).split([len(x.answer) for x in chats])
            right += sum(bool(each.all()) for each in answers)
            loss += float(self.head.loss(*asked)[0].sum())
        prose = self.head.loss(*self._of_prose(self.held_out[:32], self.server))[0].mean()
        figures = {"right": right / len(self.questions), "loss": loss / len(self.questions)}
        return {name: round(x, 3) for name, x in (figures | {"prose_loss": float(prose)}).items()}


def main() -> None:
    options = make_parser().parse_args()
    keep_freed_memory()
    for name in attention.NAME, attention.ROUNDED_NAME:
        AttentionInterface.register(name, _attend)
    study, began, steps = Study(options), time.monotonic(), 0
    settings = {key: value for key, value in vars(options).items() if key != "corpus"}
    study.main_pass()
    print(json.dumps(settings | {"round": 0} | study.score()), flush=True)
    teacher = study.server
    for number, passes in enumerate(options.passes, 1):
        steps += study.teach(passes, teacher)
        figures = {"round": number, "steps": steps, "seconds": round(time.monotonic() - began)}
        print(json.dumps(settings | figures | study.score()), flush=True)


if __name__ == "__main__":
    main()
