"""What keeps an assistant's general skills. Prints one JSON line for each scale of the adapter.

It trains in one process, with the product's layers and optimizers and no network, on the corpus as
prose or as chats. Stock transformers then scores the gain, and `splitlap evaluate`'s instructions.
"""

import argparse
import gzip
import json
import random
import tempfile
import time
from collections.abc import Iterator
from itertools import cycle
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor

from splitlap.job import Job, Model, with_settings
from splitlap.learning import stock
from splitlap.learning.answering import continuations
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.layout import Learnt
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step, shared_step
from splitlap.learning.rehearsal import SYSTEM_PROMPTS
from splitlap.learning.threads import keep_freed_memory
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.operator.evaluate.instructions import ANSWER_TOKENS, instructions
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import Options, open_snapshot

SETTINGS = ["train.optimizer=soap", "train.schedule=linear", "train.learning_rate=3e-3"]
SETTINGS += ["train.batch=2", "model.client_layers=1", "model.lora_rank=16"]
ANSWER_LENGTH = 32  # tokens, on average
REQUESTS = ("What comes next in this opinion?", "Go on with the draft.", "What did the court say?")


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corpus", type=Path, help="a .jsonl.gz file with `text`, `group` and `year` fields")
    add("settings", nargs="*", metavar="KEY=VALUE", help="of the job")
    add("--text", choices=("prose", "chats"), default="chats")
    add("--system", default="", help="the system prompt of the offices' chats, and of the test")
    add("--personas", action="store_true", help="rehearse under several system prompts")
    add("--trips", type=int, default=128)
    add("--scales", type=float, nargs="*", default=[1], help="0 is the base model")
    add("--rehearse", choices=("labels", "odds"), help="at the offices, or at the servers")
    add("--chats", type=Path, help="to rehearse: a line each, with a tab after the question")
    add(
        "--upper", action="store_true", help="only the server block rehearses, on the base's inputs"
    )
    add("--own", action="store_true", help="rehearse the base model's answers")
    add("--each", type=float, default=1, help="chats rehearsed in a version")
    add("--weight", type=float, default=0.25, help="of those, against the offices' text")
    return parser


def documents(corpus: Path, text: str) -> Iterator[dict[str, Any]]:
    """The chats are of one narrow kind, as an office's are."""
    with gzip.open(corpus, "rt", encoding="utf-8") as lines:
        for number, case in enumerate(map(json.loads, lines)):
            middle = case["text"][len(case["text"]) // 3 :]
            if text == "prose":
                yield {"text": middle[:3000]}
                continue
            sentences = [each for each in " ".join(middle.split()).split(". ") if len(each) > 60]
            for first in range(1, min(len(sentences) - 2, 12), 3):
                passage, answer = (f"{each[:400]}." for each in sentences[first : first + 2])
                question = f"{REQUESTS[(number + first // 3) % 3]}\n\n{passage}"
                yield {"question": question, "answer": answer}


class Study:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, name = options, "HuggingFaceTB/SmolLM2-135M-Instruct"
        self.job = job = with_settings(Job(model=Model(name=name)), SETTINGS + options.settings)
        self.folder = resolve_model(job.model.name)
        self.base, self.tokenizer = Base(self.folder, job), ModelTokenizer(self.folder)
        self.model, self.start = stock.load_unsplit(self.base), initial_weights(self.folder, job)
        with tempfile.TemporaryDirectory() as scratch:
            data = Path(scratch, "text.jsonl")
            system = {"system": options.system} if options.system else {}
            found = (system | each for each in documents(options.corpus, options.text))
            data.write_text("\n".join(map(json.dumps, found)))
            self.text = open_snapshot(
                data,
                Path(scratch, "office"),
                self.folder,
                job,
                Options(cores=1, privacy=KEEP_NAMES),
            )

    def chats(self) -> list[tuple[Tensor, Tensor]]:
        pairs = [line.split("\t") for line in self.options.chats.read_text().splitlines()]
        random.Random(self.job.seed).shuffle(pairs)
        systems, stops = (
            cycle(SYSTEM_PROMPTS if self.options.personas else [""]),
            self.tokenizer.stops,
        )
        prompts = [self.tokenizer.asking(each[0], next(systems)) for each in pairs]
        if self.options.own:
            answers = continuations(self.model, prompts, 64, stops)
        else:
            texts = [each[1].replace("\\n", "\n") for each in pairs]
            answers = [self.tokenizer.stock.encode(text) + stops[:1] for text in texts]
        return [
            (torch.tensor([p + a])[:, :-1], torch.tensor([[NO_LOSS] * len(p) + a])[:, 1:])
            for p, a in zip(prompts, answers, strict=True)
        ]

    def train(self) -> tuple[Tensor, Tensor]:
        job, options, (client, server) = self.job, self.options, self.start
        office, tier = ClientBlock(self.folder, job), ServerBlock(self.folder, job)
        learnt, batch = Learnt(office.layout, job), job.train.batch or 1
        upper, lower = BlockOptimizer(tier.layout, job), BlockOptimizer(learnt.layout, job, True)
        chats = cycle(self.chats() if options.rehearse else [])

        def gradients(ids: Tensor, labels: Tensor, odds: bool = False) -> Tensor:
            if odds:
                first = tier.forward(self.start[1], office.forward(self.start[0], ids)[0])[0]
            upper_only = odds and options.upper
            activation, tape = office.forward(self.start[0] if upper_only else client, ids)
            output, graph = tier.forward(server, activation, keep=True)
            answer = tier.expected(output) - tier.expected(first) if odds else None
            answer = office.answer(output, labels, False) if answer is None else answer
            own, back = tier.backward(server, activation, answer, labels != NO_LOSS, None, graph)
            assert own is not None
            return torch.cat([learnt.take(office.backward(tape, back)) * (not upper_only), own])

        versions = options.trips // batch
        for version in range(versions):
            trips = [self.text.batch(0, version * batch + index) for index in range(batch)]
            tokens = sum(int(np.sum(labels != NO_LOSS)) for _, labels in trips)
            total = torch.stack([gradients(*map(torch.tensor, trip)) for trip in trips]).sum(0)
            due = int((version + 1) * options.each) - int(version * options.each)
            for _ in range(due if options.rehearse else 0):
                weight = options.weight * tokens / options.each / ANSWER_LENGTH
                total += weight * gradients(*next(chats), options.rehearse == "odds")
            own, theirs = total.split([learnt.layout.size, len(server)])
            server = server + upper.change(theirs, server_step(job, version / versions, tokens, 1))
            change = lower.change(
                own, shared_step(job, version / versions, tokens, 1, 0, office.width)
            )
            client = learnt.put(client, learnt.take(client) + change)
        return client, server

    @torch.no_grad()
    def score(self, weights: tuple[Tensor, Tensor], scale: float) -> dict[str, Any]:
        model = stock.load_unsplit(self.base)
        stock.set_weights(self.base, model, *(each * scale**0.5 for each in weights))
        model, tests = model.merge_and_unload(), instructions()
        held = [[*map(torch.tensor, self.text.held_out_batch(index))] for index in range(16)]
        tokens = sum(int((labels != NO_LOSS).sum()) for _, labels in held)
        loss = sum(float(stock.loss_sum(model, *batch)) for batch in held) / tokens
        prompts = [self.tokenizer.asking(each.prompt, self.options.system) for each in tests]
        written = continuations(model, prompts, ANSWER_TOKENS, self.tokenizer.stops)
        answers = self.tokenizer.stock.batch_decode(written, skip_special_tokens=True)
        passes = [test.is_followed(answer) for test, answer in zip(tests, answers, strict=True)]
        marks = "".join(str(int(each)) for each in passes)
        return {"loss": round(loss, 4), "followed": sum(passes), "marks": marks, "answers": answers}


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    keep_freed_memory()
    arguments, started = make_parser().parse_intermixed_args(), time.monotonic()
    study = Study(arguments)
    trained = study.train() if any(arguments.scales) else study.start
    given = vars(arguments) | {"seconds": round(time.monotonic() - started)}
    for scale in arguments.scales:
        print(
            json.dumps(given | {"scale": scale} | study.score(trained, scale), default=str),
            flush=True,
        )
