"""Measures how much of the codec's error in a gradient survives averaging over its seeds.

    python benchmarks/studies/codec_bias.py CORPUS MODEL [--cuts N...] [--bits 4,4,4,2...]

One micro-batch, with a document's end in it, makes whole trips through the product's blocks and
codec. Each figure is a share of the length of the gradient on an exact wire: the error of one trip,
the error of the mean of all of them, and the bias, which is that less the noise still left in it.
"""

import argparse
import gzip
import json
from itertools import islice
from pathlib import Path

import torch
from torch import Tensor
from transformers import AutoConfig, AutoTokenizer

from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.wire.codec import Codec


def packed(corpus: Path, folder: Path, first: int, length: int) -> Tensor:
    tokenizer = AutoTokenizer.from_pretrained(folder)
    with gzip.open(corpus) as lines:
        texts = [json.loads(line)["text"] for line in islice(lines, first, first + 2)]
    end, start = (tokenizer(text).input_ids for text in texts)
    return torch.tensor([[*end[-length // 2 :], tokenizer.eos_token_id, *start[: length // 2]]])


def errors(found: Tensor, exact: Tensor) -> str:
    noise, mean = found.var(0).sum(), (found.mean(0) - exact).square().sum()
    squares = noise, mean, (mean - noise / len(found)).clamp_min(0)
    return " ".join(f"{100 * square.sqrt() / exact.norm():6.1f}" for square in squares)


def measure(folder: Path, job: Job, ids: Tensor, choices: list[str], seeds: int) -> None:
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    client_weights, weights = initial_weights(folder, job)
    inputs, labels = ids[:, :-1], ids[:, 1:]

    def trip(codec: Codec) -> tuple[Tensor, Tensor]:
        def sent(kind: int, tensor: Tensor) -> Tensor:
            return codec.decode(kind, codec.encode(kind, tensor))

        activation, tape = client.forward(client_weights, inputs)
        activation = sent(1, activation)
        output, graph = server.forward(weights, activation, keep=True)
        output = sent(2, output)
        answer = sent(3, client.answer(output, labels, draft=True))
        expected = server.expected(output, draft=True)
        gradient, returned = server.backward(
            weights, activation, answer, labels != NO_LOSS, expected, graph
        )
        return gradient, client.backward(tape, sent(4, returned))

    exact = trip(Codec(with_settings(job, ["wire.codec=fp32"]), client.width))
    for bits in choices:
        codec = Codec(with_settings(job, [f"wire.bits=[{bits}]"]), client.width, seed=0)
        found = map(torch.stack, zip(*(trip(codec) for _ in range(seeds)), strict=True))
        print(f"{job.model.cut:3} {bits}", *map(errors, found, exact), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument("model")
    parser.add_argument("--cuts", type=int, nargs="+", help="default: all")
    parser.add_argument("--bits", nargs="+", default=["4,4,4,2"])
    parser.add_argument("--seeds", type=int, default=24)
    parser.add_argument("--tokens", type=int, default=128)
    parser.add_argument("--document", type=int, default=100)
    options = parser.parse_args()
    folder = resolve_model(options.model)
    ids = packed(options.corpus, folder, options.document, options.tokens)
    print("cut bits  server: one, mean, bias  office: one, mean, bias")
    for cut in options.cuts or range(1, AutoConfig.from_pretrained(folder).num_hidden_layers):
        model = Model(name=str(folder), client_layers=cut)
        job = Job(model=model, train=Train(sequence_length=options.tokens))
        measure(folder, job, ids, options.bits, options.seeds)


if __name__ == "__main__":
    main()
