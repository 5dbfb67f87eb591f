"""What an office and the server do in a round of federated LoRA. It needs only torch.

A round is `steps` sequences at every office. With `outer = "soap"` an office sends their summed
gradient, and the server steps with splitlap's own SOAP. Otherwise it takes an Adam step for each
and sends the change, which the server averages, with Nesterov's momentum if asked.
Both directions carry 4 bits a weight, and what rounding loses is added to the next message.
"""

import json
import math
import random
import runpy
from pathlib import Path

import torch
from transformers import AutoTokenizer

BLOCK = 64  # weights that share a scale
WARM_UP_STEPS = 5
DECAY_SHARE = 0.8


class Rounder:
    def __init__(self):
        self._owed = 0

    def encode(self, values):
        blocks = values.view(-1, BLOCK) + self._owed
        scales = (blocks.abs().amax(1, keepdim=True) / 7).bfloat16()
        levels = (blocks / (scales.float() + 1e-30)).round_().clamp_(-7, 7)
        self._owed = blocks - levels * scales
        codes = (levels + 8).to(torch.uint8)
        return [(codes[:, ::2] << 4 | codes[:, 1::2]).numpy(), scales.view(torch.int16).numpy()]


def decode(arrays):
    codes, scales = map(torch.from_numpy, arrays)
    levels = torch.stack([codes >> 4, codes & 15], -1).flatten(1).float() - 8
    return (levels * scales.view(torch.bfloat16)).flatten()


def first_weights(given, shapes):
    """Every node draws the same, so that they need not be sent."""
    draws = torch.Generator().manual_seed(given.seed)
    parts = [
        (2 * torch.rand(math.prod(shape), generator=draws) - 1)
        * ("lora_A" in name)
        / shape[1] ** 0.5
        for name, shape in shapes.items()
    ]
    return torch.cat(parts)


def pieces(flat, shapes):
    parts = flat.split(list(map(math.prod, shapes.values())))
    return [part.view(shape) for part, shape in zip(parts, shapes.values(), strict=True)]


def rate(given, step, progress):
    return given.rate * min(1, step / WARM_UP_STEPS, (1 - progress) / DECAY_SHARE)


class Office:
    """`gradient(weights, row)` is that of the row's mean loss, as one flat vector."""

    def __init__(self, given, data, size, gradient):
        self.given, self.gradient, self.rounder = given, gradient, Rounder()
        self.weights = torch.zeros(size)
        self.adam = torch.optim.Adam([self.weights], fused=True)
        tokenizer = AutoTokenizer.from_pretrained(given.model)
        lines = Path(data).read_text().splitlines()
        documents = tokenizer([json.loads(line)["text"] for line in lines], verbose=False).input_ids
        ids = torch.tensor([n for each in documents for n in (*each, tokenizer.eos_token_id)])
        self.rows = list(ids.unfold(0, given.length, given.length))
        random.Random(given.seed).shuffle(self.rows)

    def round(self, shared, number, progress):
        given = self.given
        steps = range(given.steps * (number - 1), given.steps * number)
        rows = {step: self.rows[step % len(self.rows)][None] for step in steps}
        if given.outer == "soap":
            total = sum(self.gradient(shared, row) for row in rows.values())
            return self.rounder.encode(total / given.steps)
        self.weights.copy_(shared)
        for step, row in rows.items():
            self.weights.grad = self.gradient(self.weights, row)
            torch.nn.utils.clip_grad_norm_([self.weights], 1)
            self.adam.param_groups[0]["lr"] = rate(given, step + 1, progress)
            self.adam.step()
        self.adam.zero_grad()
        return self.rounder.encode(shared - self.weights)


class Server:
    def __init__(self, given, shapes):
        self.given, self.shapes, self.weights = given, shapes, first_weights(given, shapes)
        soap = runpy.run_path(given.soap)["Soap"]
        stepped = shapes.values() if given.outer == "soap" else ()
        self.soaps = [soap(shape, given.momentum, n, "cpu") for n, shape in enumerate(stepped)]
        self.velocity, self.rounder = 0, Rounder()

    def round(self, messages, number, progress):
        given, mean = self.given, sum(map(decode, messages)) / len(messages)
        if given.outer == "soap":
            parts = zip(self.soaps, pieces(mean / max(1, mean.norm()), self.shapes), strict=True)
            damping = given.stiffness * given.rate * len(messages) * given.steps * given.length
            turned = [soap.direction(part, number, damping) for soap, part in parts]
            step = torch.cat([each.flatten() for each in turned]) * rate(given, number, progress)
        else:
            self.velocity = given.momentum * self.velocity + mean
            step = mean + given.momentum * self.velocity
        self.weights -= step
        return self.rounder.encode(-step)
