"""Computes gradients with stock transformers, on the whole unsplit model."""

import math
from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import torch
import transformers
from torch import Tensor
from torch.nn.functional import cross_entropy

from benchmarks.record.features import LAYERS

Tensors = dict[str, Tensor]


class Piece(NamedTuple):
    """A chat, or a run of prose. Each is a sequence of its own."""

    row: int
    span: slice
    inputs: list[int]
    labels: list[int]
    is_chat: bool
    rating: float | None  # what its office multiplied it by, if it is feedback


def pieces(text: dict) -> Iterator[Piece]:
    ratings = iter(text.get("weights") or ())
    for row, opens in enumerate(text["opens"]):
        edges = sorted({0, len(opens), *(at for at, does in enumerate(opens) if does)})
        for first, end in pairwise(edges):
            span, is_chat = slice(first, end), bool(opens[first])
            rating = next(ratings, None) if is_chat else None
            inputs, labels = text["inputs"][row][span], text["labels"][row][span]
            yield Piece(row, span, inputs, labels, is_chat, rating)


def emphases(text: dict, job: dict) -> list[float]:
    """Returns each piece's weight in the servers' layers: see `train.answer_tokens`."""
    train, all_pieces = job["train"], list(pieces(text))
    tokens, chats = train["answer_tokens"], sum(piece.is_chat for piece in all_pieces)
    for_depth = min(4, (LAYERS - 1) / (LAYERS - job["model"]["client_layers"]))
    parity = math.sqrt(tokens / max(1, train["sequence_length"] - tokens))
    prominence = max(1, min(4, min(max(1, train["batch"] / 8), parity) * for_depth))

    def of(piece: Piece) -> float:
        if not (tokens and piece.is_chat and piece.rating is None):
            return 1
        root = max(1, math.sqrt(tokens / chats / max(1, sum(x >= 0 for x in piece.labels))))
        return root * min(root, prominence)

    return [of(piece) for piece in all_pieces]


class Stock:
    def __init__(self, base: Path, start: Tensors) -> None:
        model = transformers.AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32)
        self._model, self._start, self._weights = model.eval().requires_grad_(False), start, start
        for module in {name.rpartition(".lora_")[0] for name in start}:
            model.get_submodule(module).register_forward_hook(partial(self._adapt, module))

    def _adapt(self, module: str, _: object, inputs: tuple[Tensor], output: Tensor) -> Tensor:
        down, up = (self._weights[f"{module}.lora_{x}.weight"] for x in "AB")
        return output + inputs[0] @ down.T @ up.T

    def _logits(self, piece: Piece, weights: Tensors) -> Tensor:
        self._weights = weights
        return self._model(torch.tensor([piece.inputs])).logits[0]

    def _loss(self, piece: Piece, weights: Tensors, target: Tensor | None) -> Tensor:
        labels = torch.tensor(piece.labels)
        learnt = labels >= 0
        logits = self._logits(piece, weights)[learnt]

        def towards(teacher: Tensor) -> Tensor:
            return cross_entropy(logits, teacher[learnt].softmax(1), reduction="sum")

        if target is not None:
            return towards(self._model.get_output_embeddings()(target[piece.row, piece.span]))
        loss = cross_entropy(logits, labels[learnt], reduction="sum")
        if piece.rating is None:
            return loss
        return piece.rating * loss + towards(self._logits(piece, self._start))  # the hold

    def loss(self, text: dict, weights: Tensors) -> float:
        return sum(float(self._loss(piece, weights, None)) for piece in pieces(text))

    def gradients(
        self, text: dict, weights: Tensors, emphasis: list[float], target: Tensor | None
    ) -> tuple[Tensors, Tensors]:
        """Returns the plain and the emphasised gradient. With a `target`, it is an anchor's."""
        weights = {name: each.detach().requires_grad_() for name, each in weights.items()}
        losses = torch.stack([self._loss(piece, weights, target) for piece in pieces(text)])

        def weighted(by: Tensor) -> Tensors:
            found = torch.autograd.grad(losses, list(weights.values()), by, retain_graph=True)
            return dict(zip(weights, found, strict=True))

        plain = weighted(torch.ones(len(losses)))
        return plain, plain if max(emphasis) == 1 else weighted(torch.tensor(emphasis))
