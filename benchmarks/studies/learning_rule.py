"""What a job's recipe gains from its tokens, in one process. Prints one JSON line.

It runs the product's layers, codec and optimizers with no network. Offices hold skewed stretches of
the corpus, and each is late by its own number of versions: half before a trip, as the age of its
copy of the shared block, and half after. Their provisional steps are left out. For speed the head
has only the corpus's 8,192 commonest tokens, so compare these gains only with each other.
With no codec, each version's training loss goes to stderr.
"""

import argparse
import gzip
import json
import sys
import tempfile
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import chain, cycle, repeat
from operator import itemgetter
from pathlib import Path
from statistics import fmean
from typing import NamedTuple
from unittest.mock import patch

import torch
from torch import Tensor

from benchmarks.bench import trip_length
from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.base import Base
from splitlap.learning.head import Head
from splitlap.learning.layout import Layout, Learnt
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step, shared_step
from splitlap.learning.precision import layer_precision
from splitlap.learning.stack import Stack, Stem
from splitlap.learning.threads import keep_freed_memory
from splitlap.server.crossing import InBytes
from splitlap.wire.codec import Codec, output_kind

ROWS, PASS_TOKENS, CPU = 8192, 1024, torch.device("cpu")


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corpus", type=Path, help="a .jsonl.gz file with a `text` field")
    add("settings", nargs="*", metavar="KEY=VALUE", help="of the job; train.batch is required")
    add("--trips", type=int, default=4096)
    add("--offices", type=int, default=32)
    add("--late", type=int, nargs=2, default=(0, 0), help="the least and the most versions")
    add("--lags", type=int, nargs="+", default=(0,), help="of the servers' passes, taken in turn")
    add("--cuts", type=int, nargs="*", default=(), help="of the largest offices, if they are lower")
    add("--a-every", type=int, help="versions between steps of the offices' A, in a scale model")
    add("--in-bytes", action="store_true", help="round the servers' steps as a large tier does")
    add("--pooled", action="store_true", help="the servers' rule for every tensor")
    add("--stop", type=float, nargs="*", default=(), help="also score at these shares of the job")
    add("--held-out", type=int, default=32768, help="tokens")
    add("--rows", type=int, default=ROWS, help="of the head: the corpus's commonest tokens")
    return parser


def read_tokens(corpus: Path, folder: Path) -> list[Tensor]:
    """Those of the held-out documents, and of the others."""
    cache = Path(tempfile.gettempdir(), f"tokens-{corpus.name}-{folder.name}.pt")
    if not cache.exists():
        from transformers import AutoTokenizer

        with gzip.open(corpus, "rt", encoding="utf-8") as lines:
            texts = [json.loads(line)["text"] for line in lines]
        ids = list(map(torch.tensor, AutoTokenizer.from_pretrained(folder)(texts)["input_ids"]))
        torch.save(
            [torch.cat(ids[::20]), torch.cat([x for i, x in enumerate(ids) if i % 20])], cache
        )
    parts: list[Tensor] = torch.load(cache)
    return parts


class Trip(NamedTuple):
    rows: Tensor
    late: int
    cut: int


class Merge:
    """The gradients for one step of the shared block. With own cuts, each layer has other trips."""

    def __init__(self, size: int, layers: int) -> None:
        self._gradient, self._trips = torch.zeros(size), torch.zeros(layers)
        self.ages: list[int] = []  # of the offices' contributions

    def add(self, gradient: Tensor, first_layer: int, stop: int) -> None:
        part = slice(*(len(gradient) * each // len(self._trips) for each in (first_layer, stop)))
        self._gradient[part] += gradient[part]
        self._trips[first_layer:stop] += 1

    def join(self, waiting: "Merge") -> None:
        self._gradient += waiting._gradient
        self._trips += waiting._trips
        self.ages += [age + 1 for age in waiting.ages]

    def sum(self) -> Tensor:
        """Returns each layer's mean gradient, times the number of contributions."""
        pairs = zip(self._gradient.tensor_split(len(self._trips)), self._trips, strict=True)
        return torch.cat([layer * (len(self.ages) / trips.clamp_min(1)) for layer, trips in pairs])


class Study:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.job = job = with_settings(
            Job(Model("EleutherAI/pythia-14m"), train=Train(max_lag=max(options.lags))),
            options.settings,
        )
        folder, length = resolve_model(job.model.name), trip_length(job)
        tokens = read_tokens(options.corpus, folder)
        held_out, self.text = (each.unfold(0, length + 1, length) for each in tokens)
        count = options.held_out // length
        self.held_out = held_out[:: len(held_out) // count][:count]
        self.base = base = Base(folder, job)
        counts = tokens[1].bincount(minlength=base.config.vocab_size)
        common = counts.topk(min(options.rows, len(counts))).indices
        self.row_of = torch.full_like(counts, -1).index_put((common,), torch.arange(len(common)))
        bias = None if base.head.bias is None else base.stored(base.head, "bias")[common]
        self.head = Head(base.stored(base.head, "weight")[common], bias, CPU, True)
        self.draft, self.stem, self.layouts = self.head.draft(), Stem(base), base.layouts()
        cut, depth = job.model.cut, len(base.layers)
        dtype, loud = layer_precision(base, self.stem, depth, CPU)
        dtype = torch.int16 if loud else dtype
        self.lower = Stack(base, self.stem, range(cut), self.layouts[0], dtype, CPU)
        self.upper = Stack(base, self.stem, range(cut, depth), self.layouts[1], dtype, CPU, True)
        self.start, self.codec = initial_weights(folder, job), Codec(job, base.width, job.seed)
        self.learnt, self.batch = Learnt(self.layouts[0], job), job.train.batch or 1
        self.losses: list[float] = []  # of the passes in this version
        self.versions, self.per_pass = options.trips // self.batch, max(1, PASS_TOKENS // length)

    def batches(self) -> Iterator[list[Trip]]:
        """Yields each version's trips. An office's are spread over the job."""
        torch.manual_seed(self.job.seed)
        shares = torch.arange(1, self.options.offices + 1) ** -0.7
        shares /= shares.sum()
        text = self.text.roll(int(torch.randint(len(self.text), ())), 0)
        (least, most), plan = self.options.late, []
        cuts = chain(self.options.cuts, repeat(self.job.model.cut))
        for office, own in enumerate(text.tensor_split((shares.cumsum(0)[:-1] * len(text)).long())):
            rows = own[torch.randperm(len(own))][: int(self.options.trips * shares[office]) + 1]
            late, phase = least + (5 * office + 4) % (most - least + 1), float(torch.rand(()))
            cut = next(cuts)
            plan += [
                ((at + phase) / len(rows), Trip(x[None], late, cut)) for at, x in enumerate(rows)
            ]
        trips = [trip for _, trip in sorted(plan, key=itemgetter(0))]
        for version in range(self.versions):
            yield trips[version * self.batch : (version + 1) * self.batch]

    def coded(self, kind: int, tensor: Tensor) -> Tensor:
        if not self.job.wire.bits:
            return tensor.detach()
        return self.codec.decode(kind, self.codec.encode(kind, tensor)).view_as(tensor)

    def crossed(self, flat: Tensor) -> Tensor:
        if not self.options.in_bytes:
            return flat
        crossing = InBytes([len(flat)])
        return crossing.changed(torch.zeros_like(flat), crossing.coded(flat))

    def gradients(self, client: Tensor, server: Tensor, rows: Tensor) -> tuple[Tensor, Tensor]:
        (lower,), upper = self.one_pass([(client, rows)], server)
        return lower, upper

    def one_pass(
        self, trips: list[tuple[Tensor, Tensor]], server: Tensor
    ) -> tuple[list[Tensor], Tensor]:
        """Returns each trip's gradient for its own client block, and their sum for the server's.

        With `wire.bits` the tensors are coded, drafted and refreshed.
        """
        labels = self.row_of[torch.cat([rows[:, 1:] for _, rows in trips])].flatten()
        tapes = [self.lower.trace(client, self.stem.embed(rows[:, :-1])) for client, rows in trips]
        hidden = self.coded(1, torch.cat([tape.outputs for tape in tapes]))
        graph = self.upper.trace(server, hidden.requires_grad_())
        output = graph.outputs.detach().flatten(0, 1)
        if self.job.wire.bits:
            sent = self.coded(output_kind(True), output)
            answer = self.coded(3, self.draft.gradient(sent, labels.clamp_min(0)))
            answer += self.head.expected(output)[0] - self.draft.expected(sent)[0]
        else:
            losses, answer = self.head.loss(output, labels.clamp_min(0))
            each = zip(losses.chunk(len(trips)), labels.chunk(len(trips)), strict=True)
            self.losses += [float(own[ids >= 0].mean()) for own, ids in each]
        upper, back = graph.backward((answer * (labels >= 0)[:, None]).view_as(hidden), True)
        assert upper is not None and back is not None
        pairs = zip(tapes, self.coded(4, back).chunk(len(trips)), strict=True)
        lower = (tape.backward(own, True)[0] for tape, own in pairs)
        return [each for each in lower if each is not None], upper

    def loss(self, client: Tensor, server: Tensor) -> float:
        losses = []
        for rows in self.held_out.split(self.per_pass):
            hidden = self.lower.run(client, self.stem.embed(rows[:, :-1]))
            output, labels = self.upper.run(server, hidden), self.row_of[rows[:, 1:]]
            losses.append(self.head.loss(output[labels >= 0], labels[labels >= 0])[0])
        return float(torch.cat(losses).mean())

    def pooled(self) -> Iterator[tuple[Tensor, Tensor]]:
        (client, server), (lower, upper) = self.start, self.layouts
        job, tokens = self.job, self.batch * trip_length(self.job)
        learning = 2 if job.train.server_learning_rate != 0 else 1
        whole = Layout(lower.names + upper.names, lower.shapes + upper.shapes)
        optimizer = BlockOptimizer(whole if learning == 2 else lower, job)
        job = with_settings(job, [f"train.server_learning_rate={job.rate}"])
        for version, trips in enumerate(self.batches()):
            parts = torch.cat([trip.rows for trip in trips]).split(self.per_pass)
            total = sum(torch.cat(self.gradients(client, server, x)[:learning]) for x in parts)
            assert isinstance(total, Tensor)
            change = optimizer.change(total, server_step(job, version / self.versions, tokens, 1))
            client = client + change[: len(client)]
            server = server + change[len(client) :] if learning == 2 else server
            yield client, server

    def split(self) -> Iterator[tuple[Tensor, Tensor]]:
        (client, server), job, learnt, options = self.start, self.job, self.learnt, self.options
        length, every, layers = trip_length(job), job.train.merge_every or 1, job.model.cut
        upper, lower = BlockOptimizer(self.layouts[1], job), self.shared_optimizer()
        copies, lags = {0: client}, cycle(options.lags)
        passes = deque([self.start], max(options.lags) + 1)  # the servers' weights, newest first
        inbox: dict[int, Merge] = defaultdict(lambda: Merge(learnt.layout.size, layers))
        for version, trips in enumerate(self.batches()):
            total, progress = torch.zeros_like(server), version / self.versions
            for lag, together in self.in_passes(trips, lags):
                served, weights = passes[min(lag, version)]
                held = [max(0, version - trip.late // 2) // every * every for trip in together]
                edges = [len(client) * trip.cut // layers for trip in together]
                given = [
                    (torch.cat([copies[copy][:at], served[at:]]), trip.rows)
                    for copy, at, trip in zip(held, edges, together, strict=True)
                ]
                lowers, theirs = self.one_pass(given, weights)
                total.add_(theirs)
                for (_, late, cut), own, copy in zip(together, lowers, held, strict=True):
                    next_merge, due = (
                        min(self.versions, (version + wait) // every * every + every) - 1
                        for wait in (0, (late + 1) // 2)
                    )
                    evened = learnt.evened(own)
                    inbox[due].add(evened, 0, cut)
                    inbox[due].ages.append(due - copy)
                    inbox[next_merge].add(evened, cut, layers)
            step = server_step(job, progress, self.batch * length, 1, fmean(options.lags))
            change = self.crossed(upper.change(self.crossed(total), step))
            if (merge := inbox.pop(version, None)) and (count := len(merge.ages)):
                sizes = count * length, count / self.batch, fmean(merge.ages)
                step = shared_step(job, progress, *sizes, self.base.width)
                if rare := lower.rare:
                    rare.expect(max(merge.ages) // every)
                if (
                    rare
                    and version < self.versions - 1
                    and not rare.keeps_pace(step.rate, step.tokens)
                ):
                    inbox[min(self.versions - 1, version + every)].join(merge)
                else:
                    steps, moved = rare.steps if rare else 0, lower.change(merge.sum(), step)
                    client = learnt.put(client, learnt.take(client) + moved)
                    if rare:
                        rare.note_step(rare.steps > steps)
            server, copies[version + 1] = server + change, client
            passes.appendleft((client, server + change if any(options.lags) else server))
            copies.pop(version - every - options.late[1] // 2, None)
            yield client, server

    def in_passes(self, trips: list[Trip], lags: Iterator[int]) -> Iterator[tuple[int, list[Trip]]]:
        """Gives each trip its lag. Those with the same one run together, unless they are coded."""
        by_lag, most = defaultdict(list), 1 if self.job.wire.bits else self.per_pass
        for trip in trips:
            by_lag[next(lags)].append(trip)
        for lag, alike in by_lag.items():
            yield from ((lag, alike[at : at + most]) for at in range(0, len(alike), most))

    def shared_optimizer(self) -> BlockOptimizer:
        with ExitStack() as scaled:
            if versions := self.options.a_every:
                tokens = versions * self.batch * trip_length(self.job)
                scaled.enter_context(patch.object(Job, "tokens_to_hide", return_value=tokens))
            return BlockOptimizer(self.learnt.layout, self.job, True)

    def run(self) -> dict[float, float]:
        before, gains = self.loss(*self.start), {}
        stops = {round(share * self.versions): share for share in (*self.options.stop, 1)}
        for version, weights in enumerate(
            self.pooled() if self.options.pooled else self.split(), 1
        ):
            if self.losses:
                print(f"version {version}: loss {fmean(self.losses):.4f}", file=sys.stderr)
                self.losses.clear()
            if version in stops:
                gains[stops[version]] = round(before - self.loss(*weights), 4)
        return gains


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    keep_freed_memory()
    arguments, started = make_parser().parse_intermixed_args(), time.monotonic()
    result = {"gains": Study(arguments).run(), "seconds": round(time.monotonic() - started)}
    print(json.dumps({k: v for k, v in vars(arguments).items() if k != "corpus"} | result))
