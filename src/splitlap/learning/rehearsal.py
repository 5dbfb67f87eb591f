"""Keeps a model's general skills: servers hold it to its base model's odds on public text.

The loss is the divergence from the base model. Its gradient at the last layer is m(h) - m(h₀), so
it needs no label, no office and no link, and it is 0 until the model drifts.
`rehearsal.tsv` has a question and its answer on each line. A language model wrote them for this
project. An assistant rehearses them as chats, and any other model reads the answers as prose.
journal/general-skills.md and journal/bugs/answers-alone-ruined-prose.md have the rules that lost.
"""

import math
import random
from functools import reduce
from importlib.resources import files
from itertools import cycle
from pathlib import Path
from statistics import fmean

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.chat_layout import ChatLayout
from splitlap.learning.model import base_weights
from splitlap.learning.tokenizer import ModelTokenizer, is_assistant

# In a version. Larger ones get more chats or passages, by the root of their size.
TOKENS_A_CHAT, TOKENS_A_PASSAGE = 4096, 256
PASSAGE_TOKENS = 32
SCORED_ANSWERS = 20  # no passage has the first, by which offices tell what prose has lost
# Under only the template's own, a model may keep its skills for that one alone.
SYSTEM_PROMPTS = (
    *("", "You are a helpful assistant."),
    *("", "You assist the staff of a firm. Be accurate."),
    *("", "You are an expert who advises professionals on their documents and their clients."),
)


class Rehearsal:
    """For one lane. Its weights are the client block's and then the server's."""

    def __init__(self, block: ServerBlock, job: Job) -> None:
        self._block, self._job = block, job
        if is_assistant(block.folder):
            self._chats, gap = _chats(block.folder), TOKENS_A_CHAT
        else:
            self._chats, gap = _passages(block.folder), TOKENS_A_PASSAGE
        trip, batch = job.train.micro_batch * job.train.length, job.train.batch or 1
        self._chats_a_trip = math.sqrt(batch * trip / gap) / batch
        self._share = (job.model.rehearsal or 0) / fmean(len(x) - at for x, at in self._chats)
        self._targets: dict[int, Tensor] = {}
        self._order: list[int] = []
        self._random: random.Random | None = None
        self._due = self._tokens = self._trips = 0.0

    def due(
        self, weights: Tensor, trips: int, tokens: int, seed: bytes
    ) -> tuple[Tensor, Tensor] | None:
        """Returns the two blocks' gradients, if any are due after `trips` with `tokens` labels.

        The client block's is as if each trip had one token: the merge that it joins may be of other
        trips, with far more tokens or far fewer.
        """
        if self._random is None:  # so that lanes neither choose nor pause together
            self._random = random.Random(seed)
            self._due = self._random.random()
        self._due += trips * self._chats_a_trip
        self._tokens, self._trips = self._tokens + tokens, self._trips + trips
        if not (count := int(self._due)):
            return None
        chats = (self._gradient(self._next_chat(self._random), weights) for _ in range(count))
        found, share = reduce(Tensor.add_, chats), self._share / count
        lower, upper = found.tensor_split([-self._block.layout.size])
        parts = lower.cpu() * (share * self._trips), upper.mul_(share * self._tokens)
        self._due, self._tokens, self._trips = self._due - count, 0, 0
        return parts

    def _next_chat(self, draws: random.Random) -> int:
        self._order = self._order or draws.sample(range(len(self._chats)), len(self._chats))
        return self._order.pop()

    def _gradient(self, chat: int, weights: Tensor) -> Tensor:
        block, (ids, first) = self._block, self._chats[chat]
        inputs = block.embed(torch.tensor([ids]))
        if chat not in self._targets:
            outputs, _ = block.forward(
                base_weights(block.folder, self._job, weights), inputs, cut=0
            )
            self._targets[chat] = block.head.target(outputs[0, first:])
        graph = block.trace(weights, inputs, cut=0)
        drift = block.head.drift(graph.outputs.detach()[0, first:], self._targets[chat])[None]
        flat, _ = graph.backward(torch.constant_pad_nd(drift, (0, 0, first, 0)), need_weights=True)
        assert flat is not None
        return flat


def public_chats() -> list[list[str]]:
    """Reads each one's question and answer."""
    lines = files(__package__).joinpath("rehearsal.tsv").read_text("utf-8").splitlines()
    return [line.replace("\\n", "\n").split("\t") for line in lines]


def as_prose(folder: Path, answers: slice) -> list[int]:
    text = " ".join(answer for _, answer in public_chats()[answers])
    ids: list[int] = ModelTokenizer(folder).backend.encode(text, add_special_tokens=False).ids
    return ids


def _passages(folder: Path) -> list[tuple[list[int], int]]:
    """Like chats that are all answer. They overlap by half."""
    ids = as_prose(folder, slice(SCORED_ANSWERS, None))
    starts = range(0, len(ids) - PASSAGE_TOKENS, PASSAGE_TOKENS // 2)
    return [(ids[at : at + PASSAGE_TOKENS], 0) for at in starts]


def _chats(folder: Path) -> list[tuple[list[int], int]]:
    """Each chat's inputs, and the first position that predicts its answer."""
    layout, chats = ChatLayout(ModelTokenizer(folder)), []
    for (question, text), system in zip(public_chats(), cycle(SYSTEM_PROMPTS)):
        turns = [*ModelTokenizer.opening(question, system), {"role": "assistant", "content": text}]
        prompt, answer, _ = layout.exchange(turns, [])
        chats.append((prompt + answer[:-1], len(prompt) - 1))
    return chats
