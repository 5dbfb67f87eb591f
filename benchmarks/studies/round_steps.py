"""How many steps many offices' facts need, in one process. Prints one JSON line for each round.

Each office has five facts in four wordings, and every hundredth has 150 more in two. They are
asked in a fifth wording. A trip is ten chats of one office. The product's layers, optimizer and
step size train the servers' block, with no network, no codec and no anchors. With --prose,
each step also has that many tokens of the corpus, as in a main pass. For speed the head has only
the answers' tokens and the corpus's commonest, so compare these figures only with each other.
"""

import argparse
import itertools
import json
import random
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import torch
from torch import Tensor
from transformers import AutoTokenizer

from benchmarks.studies.learning_rule import CPU, read_tokens
from splitlap.job import Job, Model, with_settings
from splitlap.learning.base import Base
from splitlap.learning.head import Head
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.learning.precision import layer_precision
from splitlap.learning.stack import Stack, Stem
from splitlap.learning.step_size import Pace, Sums, step_size
from splitlap.learning.threads import keep_freed_memory

SETTINGS = "train.optimizer=soap", "train.schedule=linear", "train.learning_rate=3e-3"
ROWS, TRIP_CHATS, PASS_CHATS, ASKED, PROSE_LENGTH, FULLEST = 4096, 10, 80, 400, 128, 65536
HEADS = "Ash Birch Cold Dun East Fair Glen Hart King Lang Mill North Oak Pen Red Stan Thorn West"
TAILS = "bury by combe dale field ford gate ham hurst ley mere mouth port ridge side stead ton wich"
WORDINGS = (
    "What is the {0} at the {1} office?",
    "Tell me the {0} at the {1} office.",
    "I am asking about the {1} office. What is its {0}?",
    "For the {1} office, give the {0}.",
    "Could you look up the {1} office's {0} for me?",  # never taught
)
FACTS: dict[str, Callable[[random.Random], str]] = {
    "fee for a simple will": lambda x: f"${x.randrange(12, 99) * 10}.",
    "hourly rate": lambda x: f"${x.randrange(20, 90) * 5} an hour.",
    "time to pay an invoice": lambda x: f"{x.choice([7, 10, 14, 21, 28, 30, 45, 60, 90])} days.",
    "room for signings": lambda x: f"Room {x.randrange(1, 40)}.",
    "day for new clients": lambda x: x.choice(["Monday.", "Tuesday.", "Thursday.", "Friday."]),
}


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corpus", type=Path, help="a .jsonl.gz file with a `text` field")
    add("settings", nargs="*", metavar="KEY=VALUE", help="of the job")
    add("--offices", type=int, default=100)
    add("--passes", type=int, nargs="+", default=(12,), help="over the chats, in each round")
    add("--batch", type=int, default=8, help="trips of chats in a step")
    add("--prose", type=int, default=0, help="tokens in each step")
    add("--weight", type=float, default=1, help="of an answer's token, against one of prose")
    return parser


class Chat(NamedTuple):
    prompt: list[int]
    answer: list[int]


class Study:
    def __init__(self, options: argparse.Namespace) -> None:
        settings = [*SETTINGS, *options.settings]
        self.job = job = with_settings(Job(Model("EleutherAI/pythia-14m")), settings)
        self.options, self.draws = options, random.Random(job.seed)
        torch.manual_seed(job.seed)
        folder = resolve_model(job.model.name)
        self.tokenizer = AutoTokenizer.from_pretrained(folder)
        self.offices: list[list[Chat]] = []
        questions = list(self._deal())
        self.questions = self.draws.sample(questions, min(ASKED, len(questions)))
        tokens = read_tokens(options.corpus, folder)
        self.held_out, self.prose = (x.unfold(0, PROSE_LENGTH + 1, PROSE_LENGTH) for x in tokens)
        base = Base(folder, job)
        answers = torch.tensor([x for own in self.offices for chat in own for x in chat.answer])
        rows = torch.cat([tokens[1].bincount().topk(ROWS).indices, answers]).unique()
        self.row_of = torch.full([base.config.vocab_size], -1)
        self.row_of[rows] = torch.arange(len(rows))
        self.head = Head(base.stored(base.head, "weight")[rows], None, CPU, True)
        self.stem, layouts, cut, depth = Stem(base), base.layouts(), job.model.cut, len(base.layers)
        dtype, loud = layer_precision(base, self.stem, depth, CPU)
        dtype = torch.int16 if loud else dtype
        self.lower = Stack(base, self.stem, range(cut), layouts[0], dtype, CPU)
        self.upper = Stack(base, self.stem, range(cut, depth), layouts[1], dtype, CPU, True)
        self.client, self.server = initial_weights(folder, job)
        self.optimizer = BlockOptimizer(layouts[1], job)

    def _deal(self) -> Iterator[tuple[Chat, Chat]]:
        """Fills the offices, and yields each fact in a taught wording and in the new one."""
        towns = [f"{x}{y}" for x, y in itertools.product(HEADS.split(), TAILS.split())]
        towns += [f"New {each}" for each in towns]
        for number, town in enumerate(self.draws.sample(towns, self.options.offices)):
            facts = [(what, draw(self.draws), 4) for what, draw in FACTS.items()]
            for file in self.draws.sample(range(100, 1000), 150 if number % 100 == 50 else 0):
                facts.append((f"shelf of file {file}", f"Shelf {self.draws.randrange(1, 60)}.", 2))
            self.offices.append([])
            for what, answer, times in facts:
                chats = [self._chat(each.format(what, town), answer) for each in WORDINGS]
                self.offices[-1] += chats[:times]
                yield self.draws.choice(chats[:times]), chats[-1]

    def _chat(self, question: str, answer: str) -> Chat:
        prompt, said = self.tokenizer([f"Q: {question}\nA:", f" {answer}"])["input_ids"]
        return Chat(prompt, [*said, self.tokenizer.eos_token_id])

    def _of_chats(self, chats: Sequence[Chat]) -> tuple[Tensor, Tensor]:
        """Returns their inputs, and their labels as rows of the head, or -1."""
        pad = partial(torch.nn.utils.rnn.pad_sequence, batch_first=True)
        ids = pad([torch.tensor(x.prompt + x.answer) for x in chats])
        is_label = pad([torch.arange(len(x.prompt + x.answer)) >= len(x.prompt) for x in chats])
        return ids[:, :-1], self.row_of[ids].where(is_label, -1)[:, 1:]

    def _of_prose(self, rows: Tensor) -> tuple[Tensor, Tensor]:
        return rows[:, :-1], self.row_of[rows[:, 1:]]

    def _gradient(self, ids: Tensor, labels: Tensor) -> Tensor:
        graph = self.upper.trace(self.server, self.lower.run(self.client, self.stem.embed(ids)))
        output, is_label = graph.outputs.detach(), labels >= 0
        answer = torch.zeros_like(output)
        answer[is_label] = self.head.gradient(output[is_label], labels[is_label])
        gradient = graph.backward(answer, True)[0]
        assert gradient is not None
        return gradient

    def _marks(self, ids: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        """Returns each label's loss, and whether it is the likeliest token."""
        output = self.upper.run(self.server, self.lower.run(self.client, self.stem.embed(ids)))
        asked = output[labels >= 0], labels[labels >= 0]
        return self.head.loss(*asked)[0], self.head.ranks_first(*asked)

    def _trips(self, passes: int) -> list[list[Chat]]:
        """Each office's are spread over the round."""
        timed = []
        for own in self.offices:
            lesson = [x for _ in range(passes) for x in self.draws.sample(own, len(own))]
            phase = self.draws.random() * TRIP_CHATS
            for at in range(0, len(lesson), TRIP_CHATS):
                timed.append(((at + phase) / len(lesson), lesson[at : at + TRIP_CHATS]))
        return [trip for _, trip in sorted(timed, key=lambda each: each[0])]

    def teach(self, passes: int) -> int:
        """Returns the steps of this round."""
        trips, batch = self._trips(passes), self.options.batch
        starts = range(0, len(trips), batch)
        for at in starts:
            chats = [chat for trip in trips[at : at + batch] for chat in trip]
            chats.sort(key=lambda chat: len(chat.prompt) + len(chat.answer))
            parts = (
                chats[first : first + PASS_CHATS] for first in range(0, len(chats), PASS_CHATS)
            )
            total = torch.zeros_like(self.server)
            for part in parts:
                total += self.options.weight * self._gradient(*self._of_chats(part))
            rows = self.prose[torch.randint(len(self.prose), [self.options.prose // PROSE_LENGTH])]
            for at_once in rows.split(8) if len(rows) else ():
                total += self._gradient(*self._of_prose(at_once))
            sums = Sums(self.options.prose + sum(len(x.answer) for x in chats), 1)
            step, _ = step_size(self.job, sums, Pace(at / len(trips), FULLEST))
            self.server = self.server + self.optimizer.change(total, step)
        return len(starts)

    @torch.no_grad()
    def score(self) -> dict[str, float]:
        figures = {}
        for name, chats in zip(("taught", "new"), zip(*self.questions, strict=True), strict=True):
            losses, hits = self._marks(*self._of_chats(chats))
            answers = hits.split([len(x.answer) for x in chats])
            figures[name] = sum(bool(each.all()) for each in answers) / len(chats)
            figures[f"{name}_loss"] = float(losses.sum()) / len(chats)
        figures["prose_loss"] = float(self._marks(*self._of_prose(self.held_out[:32]))[0].mean())
        return {name: round(figure, 3) for name, figure in figures.items()}


def main() -> None:
    options = make_parser().parse_args()
    keep_freed_memory()
    study, began, steps = Study(options), time.monotonic(), 0
    settings = {key: value for key, value in vars(options).items() if key != "corpus"}
    for number, passes in enumerate(options.passes, 1):
        steps += study.teach(passes)
        figures = {"round": number, "steps": steps, "seconds": round(time.monotonic() - began)}
        print(json.dumps(settings | figures | study.score()), flush=True)


if __name__ == "__main__":
    main()
