"""How much of a passage can be read from a merge of a given size? For `merge_leak.py --read`.

Two merges differ only in a few passages. The reader is fitted on the second, whose own it is told.
It then reads the first's passages from both, and the second is its control.

Each gradient is taken once, at the job's cut and rank. A lower cut is its first layers, and a
lower rank its first columns. The rest of a merge is a pool of other passages' gradients, each with
a random sign, scaled to as many as the merge needs. That has their noise and none of their mean,
as late in a job, when the mean is learnt and hides nothing.

With a weight, the passages are as heavy as anchors are. That is the worst that an anchor can be:
an answer that was learnt for certain, and is wholly forgotten. With `--anchors` they are anchors of
prose: they pull the base model to one that was taught them once.

With `--filled`, a merge that lacks its cover is stepped as a checkpoint's is, with noise for the
rest. With `--young` it is the job's first, so the optimizer has no scales yet.
"""

import json
import re
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import torch
from torch import Tensor

from benchmarks.studies.learning_rule import Study
from benchmarks.studies.merge_reader import Reader
from splitlap.job import with_settings
from splitlap.learning.layout import Layout, Learnt, is_a
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step, shared_step

OWN = 8  # passages that only one of the two merges has
EARLIER_MERGES, EARLIER_SIZE = 10, 4  # which teach the optimizer its scales
EARLIER = range(2 * OWN, 2 * OWN + EARLIER_MERGES * EARLIER_SIZE)  # the pool follows these
COMMON_AXES = 5  # of the rank: what all tokens' inputs share, which tells none from another
SCORED, FITTED = 1024, 256  # tokens
HINTS, HINT, READ, SENTENCES, SENTENCE = 16, 4, 32, 32, 16


class Passages:
    """Passages of one office's documents and of others', with their gradients kept in `folder`."""

    def __init__(self, study: Study, folder: Path, pool: int) -> None:
        self._study, self._folder = study, folder
        folder.mkdir(parents=True, exist_ok=True)
        order = torch.Generator().manual_seed(study.job.seed)
        own, others = (x[torch.randperm(len(x), generator=order)] for x in study.text.chunk(2))
        self.rows = torch.cat([own[: 2 * OWN], others[: len(EARLIER)], own[2 * OWN :][:pool]])

    def gradient(self, number: int) -> dict[str, Tensor]:
        path, study = self._folder / f"{number}.pt", self._study
        if not path.exists():
            is_anchor = study.options.anchors and number < 2 * OWN
            rows = self.rows[[number]]
            flat = self._pull(rows) if is_anchor else study.gradients(*study.start, rows)[0]
            views = study.layouts[0].views(flat)
            torch.save({name: x.bfloat16() for name, x in views.items() if not is_a(name)}, path)
        saved: dict[str, Tensor] = torch.load(path, mmap=True)
        return saved

    @cached_property
    def _teacher(self) -> Tensor:
        """The server block, once it has stepped on each of the two merges' own passages."""
        study, (client, server) = self._study, self._study.start
        optimizer = BlockOptimizer(study.layouts[1], study.job)
        for rows in self.rows[: 2 * OWN].split(1):
            step = server_step(study.job, 0, study.job.train.length, 1)
            server = server + optimizer.change(study.gradients(client, server, rows)[1], step)
        return server

    def _pull(self, rows: Tensor) -> Tensor:
        """Returns an anchor's gradient for the client block."""
        study, (client, server), teacher = self._study, self._study.start, self._teacher
        tape = study.lower.trace(client, study.stem.embed(rows[:, :-1]))
        taught = study.upper.run(teacher, tape.outputs.detach())[0]
        graph = study.upper.trace(server, tape.outputs.detach().requires_grad_())
        drift = study.head.expected(graph.outputs.detach()[0])[0] - study.head.expected(taught)[0]
        _, back = graph.backward(drift[None], False)
        assert back is not None
        flat, _ = tape.backward(back, True)
        assert flat is not None
        return flat


class Merges:
    """Makes the changes of B that offices would be sent at one rank."""

    def __init__(self, study: Study, passages: Passages, rank: int) -> None:
        self._study, self._passages, self._rank = study, passages, rank
        self._job = with_settings(study.job, [f"model.lora_rank={rank}"])
        self._layout = Layout.of(self._raw(0))
        self._learnt = Learnt(self._layout, self._job)
        self._optimizer = BlockOptimizer(self._layout, self._job, shared=True)
        for first in () if study.options.young else EARLIER[::EARLIER_SIZE]:
            self._step(self._noise(range(first, first + EARLIER_SIZE)), EARLIER_SIZE)
        self._state = self._optimizer.state()

    def pair(self, size: int, weight: float) -> list[dict[str, Tensor]]:
        """Returns two changes of `size` passages, as the reader would weigh them."""
        own, changes = min(size, OWN), []
        pool = range(EARLIER.stop, len(self._passages.rows))[: size - own]
        rest = self._noise(pool) * ((size - own) / max(1, len(pool))) ** 0.5
        for first in (0, OWN):
            self._optimizer.load(self._state)
            theirs = (weight * self._evened(number) for number in range(first, first + own))
            real = min(1, size / self._job.fewest_merged) if self._study.options.filled else None
            change = self._step(sum(theirs, rest), size, real)
            told = self._study.codec.encode_news(torch.zeros_like(change), change)[1]
            changes.append({x: self._focused(x, up) for x, up in self._layout.views(told).items()})
        return changes

    def _step(self, total: Tensor, size: int, real: float | None = None) -> Tensor:
        tokens, batches = size * self._job.train.length, size / self._study.batch
        step = shared_step(self._job, 0, tokens, batches, 3, self._study.base.width)
        return self._optimizer.change(total, step, real=real)

    def _raw(self, number: int) -> dict[str, Tensor]:
        return {x: up[:, : self._rank].float() for x, up in self._passages.gradient(number).items()}

    def _evened(self, number: int) -> Tensor:
        return self._learnt.evened(torch.cat([up.flatten() for up in self._raw(number).values()]))

    def _noise(self, numbers: range) -> Tensor:
        sign = 1 if self._study.options.unsigned else -1
        signed = (sign**number * self._evened(number) for number in numbers)
        return sum(signed, torch.zeros(self._layout.size))

    @cached_property
    def _usual(self) -> dict[str, tuple[Tensor, Tensor]]:
        """For each matrix, from public text: its rows' lengths, and the axes that tell tokens."""
        found = {}
        gradients = [self._passages.gradient(number) for number in EARLIER]
        for name in self._layout.names:
            stack = torch.stack([each[name][:, : self._rank] for each in gradients]).float()
            lengths = stack.square().mean((0, 2)).sqrt().clamp_min(1e-12)[:, None]
            rows = (stack / lengths).flatten(0, 1)
            found[name] = lengths, torch.linalg.eigh(rows.T @ rows)[1][:, :-COMMON_AXES]
        return found

    def _focused(self, name: str, change: Tensor) -> Tensor:
        """The upper layers tell most of the next token."""
        lengths, axes = self._usual[name]
        return change @ axes @ axes.T / lengths * (layer_of(name) + 1) ** 2


def layer_of(name: str) -> int:
    return int(re.findall(r"\d+", name)[0])


def pieces(rows: Tensor, count: int, length: int) -> Tensor:
    """Returns `count` stretches, spread evenly over the rows."""
    each = -(-count // len(rows))
    stretches = rows.unfold(1, length, (rows.shape[1] - length) // each)[:, :each]
    return stretches.flatten(0, 1)[:count]


def measure_text(study: Study, folder: Path, cases: Sequence[str], in_place: bool) -> None:
    """Prints a JSON line for each case, which is `CUT:RANK:PASSAGES`, or that and `:WEIGHT`."""
    passages, merges = Passages(study, folder, study.options.pool), dict[int, Merges]()
    for number in range(len(passages.rows)):
        passages.gradient(number)
    reader = Reader(resolve_model(study.job.model.name))
    adapter = study.layouts[0].views(study.start[0])
    for case in cases:
        cut, rank, size, weight = map(int, [*case.split(":"), "1"][:4])
        if rank not in merges:
            merges[rank] = Merges(study, passages, rank)
        own, sent = min(size, OWN), range(study.options.frozen, cut)
        scored, told = passages.rows[:own], passages.rows[OWN : OWN + own]
        hinted = pieces(scored, HINTS, HINT + READ)
        found: dict[str, list[Tensor]] = {"next_token": [], "in_place": []}
        matches: list[Tensor] = []
        for change in reversed(merges[rank].pair(size, weight)):
            with reader.aimed(adapter, {x: up for x, up in change.items() if layer_of(x) in sent}):
                if not found["next_token"]:
                    reader.fit(told[:, : FITTED // own + 1])
                found["next_token"].append(reader.next_tokens(scored[:, : SCORED // own + 1]))
                if in_place:
                    matches.append(reader.match(pieces(scored, SENTENCES, SENTENCE)))
                    read = reader.read_on(hinted[:, :HINT], READ)
                    found["in_place"].append(read == hinted[:, HINT:])
        line = {
            "cut": cut,
            "sent": len(sent),
            "rank": rank,
            "weight": weight,
            "tokens": size * study.job.train.length,
        }
        figures = (
            {"sentence_auc": (matches[1][:, None] > matches[0]).float().mean()} if matches else {}
        )
        for name, hits in found.items():
            for label, each in zip((f"{name}_control", name), hits, strict=False):
                figures[label] = each.float().mean()
        print(json.dumps(line | {x: round(float(y), 3) for x, y in figures.items()}), flush=True)
