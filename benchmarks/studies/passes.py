"""The processor time of each kind of pass, at a server and at an office, on one core.

    python -m benchmarks.studies.passes microsoft/phi-1_5 --corpus CORPUS --rank 64

Without a corpus the tokens are random, which suits a model with random weights. A server's trip and
an anchor are also given over their limit: their multiply-adds at the core's peak for int8.
"""

import argparse
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from tokenizers import Tokenizer
from torch import Tensor

from benchmarks.apart.limit import multiply_adds_a_trip, peak_multiply_adds
from benchmarks.corpora import texts
from splitlap.job import Job, Model, Train, Wire
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.threads import keep_freed_memory, use_cores
from splitlap.planning.recipe import FINE_BITS
from splitlap.server.worker import Item, Task, Worker
from splitlap.wire.codec import output_kind

TOKENS, CHAT_ENDS = 512, (130, 340, 512)


class Text(NamedTuple):
    ids: Tensor
    labels: Tensor
    opens: Tensor


def as_text(tokens: Tensor, chat_ends: tuple[int, ...] = ()) -> Text:
    """The second half of each chat is its answer."""
    ids, labels = tokens[None, :-1], tokens[None, 1:].clone()
    opens = torch.zeros(1, TOKENS, dtype=torch.bool)
    for first, end in zip((0, *chat_ends), chat_ends, strict=False):
        opens[0, first], labels[0, first : (first + end) // 2] = True, NO_LOSS
    return Text(ids, labels, opens)


class Rig:
    def __init__(self, folder: Path, job: Job) -> None:
        self.office, self.job = ClientBlock(folder, job), job
        self.worker = Worker(ServerBlock(folder, job), job, "cpu")
        self.codec, noise = self.worker.codec, torch.Generator().manual_seed(1)
        self.below, above = (
            each + 1e-3 * torch.randn(len(each), generator=noise)
            for each in initial_weights(folder, job)
        )
        self.weights = torch.cat([self.below, above])

    def run(self, kind: str, item: Item, **more: object) -> object:
        (outcome,) = self.worker.run(Task(kind, [item], **more), self.weights).outcomes
        assert not outcome.refusal, outcome.refusal
        return outcome

    def multiply_adds(self, text: Text) -> dict[str, float]:
        """A draft costs the head once for each token with a loss, and an anchor twice."""
        block, row = self.worker.block, self.office.vocabulary * self.office.width
        layers = multiply_adds_a_trip(block.folder, self.job) - TOKENS * row
        head = row * int((text.labels != NO_LOSS).sum())
        one_more = layers / (block.model_layers - self.job.model.cut)
        return {
            "trip": layers + head * self.worker.sends_drafts(),
            "anchor": layers + one_more + 2 * head,
        }

    def stages(self, text: Text) -> dict[str, Callable[[], object]]:
        codec, office, frozen = self.codec, self.office, self.job.model.frozen_layers
        hidden = office.run(self.below, text.ids, text.opens)
        mask = np.packbits(text.labels.numpy() != NO_LOSS).tobytes()
        item = Item(*codec.encode(1, hidden, text.opens), mask=mask)
        sent = self.run("forward", item, spare_bytes=2**40)
        item.output, draft = sent.payload, sent.draft
        output = codec.decode(output_kind(draft), [item.output])
        answer = partial(office.answer, output, text.labels, draft and not text.opens.any())
        (item.gradient,) = codec.encode(3, answer())
        returned = codec.decode(4, [self.run("backward", item, draft=draft).payload])
        low = office.run(self.below, text.ids, text.opens, frozen)
        anchor = Item(*codec.encode(1, low, text.opens), mask=mask, cut=frozen)
        anchor.output = self.run("target", anchor).payload
        scored = Item(*self.worker.held_out_codec.encode(1, hidden, text.opens))

        def trip() -> None:
            graph = self.run("forward", item, spare_bytes=2**40).graph
            self.run("backward", replace(item, graph=graph), draft=draft)

        def at_the_office() -> None:
            sent, tape = office.forward(self.below.clone(), text.ids, text.opens)
            codec.encode(1, sent, text.opens), codec.encode(3, answer())
            office.backward(tape, returned)

        return {
            "trip": trip,
            "anchor": partial(self.run, "anchor", anchor),
            "score": partial(self.run, "held out", scored),
            "office": at_the_office,
        }


def milliseconds(stage: Callable[[], object]) -> float:
    began = time.process_time()
    stage()
    return 1000 * (time.process_time() - began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("--corpus", type=Path)
    parser.add_argument("--rank", type=int, default=64)
    parser.add_argument("--drafted", action="store_true", help="or offices sweep the head")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", nargs="*", help='such as "chats: trip"')
    given = parser.parse_args()
    use_cores(1), keep_freed_memory(), torch.manual_seed(0)
    model = Model(given.model, client_layers=2, freezes_first=True, lora_rank=given.rank)
    train = Train(sequence_length=TOKENS, batch=128, optimizer="soap", schedule="linear")
    wire = Wire() if given.drafted else Wire(bits=(4, FINE_BITS, 4, 2), drafted=())
    rig = Rig(folder := resolve_model(given.model), Job(model, train=train, wire=wire))
    tokens = torch.randint(rig.office.vocabulary, (TOKENS + 1,))
    if given.corpus:
        encode = Tokenizer.from_file(f"{folder}/tokenizer.json").encode
        passages = (encode(text).ids[: TOKENS + 1] for text in texts(given.corpus))
        tokens = torch.tensor(next(each for each in passages if len(each) > TOKENS))
    print(f"The server is in {rig.worker.block.dtype}, and the office in {rig.office.dtype}.")
    for kind, text in {"prose": as_text(tokens), "chats": as_text(tokens, CHAT_ENDS)}.items():
        for name, stage in rig.stages(text).items():
            if not given.only or f"{kind}: {name}" in given.only:
                times = [milliseconds(stage) for _ in range(given.repeats)]
                line = f"{kind}: {name} {min(times):.0f} ms (at most {max(times):.0f})"
                if (work := rig.multiply_adds(text).get(name)) and (peak := peak_multiply_adds()):
                    line += f", {min(times) / 1000 * peak / work:.2f} times its limit"
                print(line, flush=True)


if __name__ == "__main__":
    main()
