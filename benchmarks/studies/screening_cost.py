"""The processor time that screening adds to a server's trips, with and without drafts.

python benchmarks/studies/screening_cost.py CORPUS MODEL TOKENS
"""

import gzip
import json
import sys
import time
from collections import Counter

import torch
from tokenizers import Tokenizer

from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.screening import TripScreen
from splitlap.protocol.shard.conduct import EXAMINE_EVERY
from splitlap.server.worker import Item, Task, Worker
from splitlap.wire.codec import output_kind

SECONDS: Counter[str] = Counter()


def time_method(owner: type, name: str) -> None:
    real = getattr(owner, name)

    def timed(*arguments: object) -> object:
        began = time.process_time()
        result = real(*arguments)
        SECONDS[name] += time.process_time() - began
        return result

    setattr(owner, name, timed)


def main(corpus: str, model: str, length: int) -> None:
    job = Job(model=Model(name=model), train=Train(sequence_length=length))
    folder = resolve_model(model)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    below, above = initial_weights(folder, job)
    with gzip.open(corpus, "rt") as lines:
        text = " ".join(json.loads(next(lines))["text"] for _ in range(8))
    ids = torch.tensor(Tokenizer.from_file(str(folder / "tokenizer.json")).encode(text).ids)
    for owner, name in ((Worker, "run"), (Worker, "_objection"), (TripScreen, "overflowed")):
        time_method(owner, name)
    for mode in ("async", "sync"):
        worker = Worker(server, with_settings(job, [f"train.mode={mode}"]), "cpu")
        codec, spare = worker.codec, 2**40 * (mode == "sync")
        SECONDS.clear()
        for number, row in enumerate(ids.unfold(0, length + 1, length)[:EXAMINE_EVERY, None]):
            item = Item(*codec.encode(1, client.forward(below, row[:, :-1])[0]), examine=not number)
            (sent,) = worker.run(Task("forward", [item], spare), above).outcomes
            output = codec.decode(output_kind(sent.draft), [sent.payload])
            (item.gradient,) = codec.encode(3, client.answer(output, row[:, 1:], sent.draft))
            item.output, item.graph = sent.payload, sent.graph
            item.mask = b"\xff" * worker.mask_bytes
            (back,) = worker.run(Task("backward", [item], draft=sent.draft), above).outcomes
            assert not back.refusal
        share = (SECONDS["_objection"] + SECONDS["overflowed"]) / SECONDS["run"]
        print(f"{model}, {mode}: {share:.1%} of {1000 * SECONDS['run'] / EXAMINE_EVERY:.0f} ms")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]))
