"""Sets the code that predicts rows beside the usual one, by the error of the server's gradient.

    python -m benchmarks.studies.predicted_rows CORPUS MODEL [--cuts N...]

After a few steps of Adam, fresh sequences make drafted trips through the product's blocks. Only
tensors 1 and 3 carry an error. Figures are in percent of the exact gradient: the error of one trip,
the same with each matrix whitened as SOAP would, that of tensor 4, and the bias, which is what two
codings of a trip have in common.
"""

import argparse
import random
from itertools import islice
from pathlib import Path
from unittest.mock import patch

import torch
from transformers import AutoTokenizer

from benchmarks.corpora import texts
from splitlap.job import Job, Model, Train, Wire
from splitlap.learning import blocks
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.precision import Precision, layer_precision
from splitlap.wire.codec import Codec, output_kind

WARM_STEPS, DOCUMENTS = 4, 300


def without_int8(*given):
    """Its rounding would be taken for the codec's."""
    found = layer_precision(*given)
    return Precision(torch.int16) if found.dtype == torch.int8 else found


def sequences(corpus, folder, length):
    tokenizer, draw = AutoTokenizer.from_pretrained(folder), random.Random(1)
    documents = [text for text in islice(texts(corpus), DOCUMENTS) if len(text) > 12 * length]
    while True:
        text = draw.choice(documents)
        start = draw.randrange(len(text) - 8 * length)
        if len(ids := tokenizer(text[start : start + 8 * length]).input_ids[2:]) > length:
            yield torch.tensor([ids[: length + 1]])


class Split:
    def __init__(self, folder, job):
        with patch.object(blocks, "layer_precision", without_int8):
            self.client = blocks.ClientBlock(folder, job)
            self.server = blocks.ServerBlock(folder, job)
        self.lower, self.weights = initial_weights(folder, job)
        self.codec = Codec(job, self.client.width, seed=0)

    def gradients(self, activation, ids, noise=0):
        """Returns the server's gradient, tensor 4 and tensor 2."""
        output, graph = self.server.forward(self.weights, activation, keep=True)
        return *graph.backward(self.client.answer(output, ids[:, 1:], False) + noise, True), output

    def warm(self, stream):
        weights = self.weights.clone()
        adam = torch.optim.Adam([weights], 7e-4)
        for ids in islice(stream, WARM_STEPS):
            weights.grad = self.gradients(self.client.run(self.lower, ids[:, :-1]), ids)[0]
            adam.step()
            self.weights = weights.clone()

    def errors(self, ids):
        """Returns the four figures, squared, for each code."""
        activation, draft = self.client.run(self.lower, ids[:, :-1]), output_kind(True)
        exact, returned, output = self.gradients(activation, ids)
        output = self._sent(draft, output)
        answer, figures = self.client.answer(output, ids[:, 1:], True), []
        for self.codec.predicts in False, True:
            misses, squares = [], []
            for _ in range(2):
                noise = self._sent(3, answer, outputs=output) - answer  # all that a refresh leaves
                found, fourth, _ = self.gradients(self._sent(1, activation), ids, noise)
                misses.append((found - exact) / exact.norm())
                below = (fourth - returned).square().sum() / returned.square().sum()
                squares.append([misses[-1].square().sum(), self._whitened(found, exact), below])
            figures.append([*torch.tensor(squares).mean(0), misses[0] @ misses[1]])
        return torch.tensor(figures)

    def _sent(self, kind, tensor, **more):
        return self.codec.decode(kind, self.codec.encode(kind, tensor, **more))

    def _whitened(self, found, exact):
        views, shares = self.server.layout.views, []
        for pair in zip(views(exact).values(), views(found - exact).values(), strict=True):
            true, miss = (x.double() if len(x) < x.shape[1] else x.double().T for x in pair)
            shares.append(torch.linalg.solve(true @ true.T, miss @ miss.T).diagonal().mean())
        return sum(shares) / len(shares)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, nargs="+", help="the first also gives the steps")
    parser.add_argument("model")
    parser.add_argument("--cuts", type=int, nargs="+", default=[1])
    parser.add_argument("--sequences", type=int, default=6)
    parser.add_argument("--tokens", type=int, default=512)
    parser.add_argument("--first-bits", type=int, default=4)
    given = parser.parse_args()
    folder = resolve_model(given.model)
    wire = Wire(bits=(given.first_bits, 2, 4, 2), predicted=("office",))
    print("cut corpus bytes | usual, then predicted: error, whitened, tensor 4, bias")
    for cut in given.cuts:
        model, train = (
            Model(name=str(folder), client_layers=cut),
            Train(sequence_length=given.tokens),
        )
        split = Split(folder, Job(model=model, train=train, wire=wire))
        streams = [sequences(corpus, folder, given.tokens) for corpus in given.corpus]
        split.warm(streams[0])
        for corpus, stream in zip(given.corpus, streams, strict=True):
            squares = torch.stack([*map(split.errors, islice(stream, given.sequences))]).mean(0)
            share = sum(split.codec.upload_sizes) / (split.codec.size(1) + split.codec.size(3))
            rows = (" ".join(f"{100 * x:5.1f}" for x in row) for row in squares.clamp_min(0).sqrt())
            print(cut, corpus.name, f"{share:.1%} |", " | ".join(rows), flush=True)


if __name__ == "__main__":
    main()
