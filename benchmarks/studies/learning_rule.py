"""What a job's recipe gains from its tokens, in one process. Prints one JSON line.

It runs the product's layers, codec and optimizers with no network. Offices hold skewed stretches of
the corpus, and each is late by its own number of versions: half before a trip, as the age of its
copy of the shared block, and half after. Their provisional steps are left out. For speed the head
has only the corpus's 8,192 commonest tokens, so compare these gains only with each other.
"""

import argparse
import gzip
import json
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor

from benchmarks.bench import trip_length
from splitlap.job import Job, Model, with_settings
from splitlap.learning.base import Base
from splitlap.learning.head import Head
from splitlap.learning.layout import Layout, Learnt
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step, shared_step
from splitlap.learning.precision import layer_dtype
from splitlap.learning.stack import Stack, Stem
from splitlap.learning.threads import keep_freed_memory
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
    add("--pooled", action="store_true", help="the servers' rule for every tensor")
    add("--stop", type=float, nargs="*", default=(), help="also score at these shares of the job")
    add("--held-out", type=int, default=32768, help="tokens")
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


class Study:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.job = job = with_settings(
            Job(model=Model(name="EleutherAI/pythia-14m")), options.settings
        )
        folder, length = resolve_model(job.model.name), trip_length(job)
        tokens = read_tokens(options.corpus, folder)
        held_out, self.text = (each.unfold(0, length + 1, length) for each in tokens)
        count = options.held_out // length
        self.held_out = held_out[:: len(held_out) // count][:count]
        self.base = base = Base(folder, job)
        counts = tokens[1].bincount(minlength=base.config.vocab_size)
        common = counts.topk(min(ROWS, len(counts))).indices
        self.row_of = torch.full_like(counts, -1).index_put((common,), torch.arange(len(common)))
        bias = None if base.head.bias is None else base.stored(base.head, "bias")[common]
        self.head = Head(base.stored(base.head, "weight")[common], bias, CPU, True)
        self.draft, self.stem, self.layouts = self.head.draft(), Stem(base), base.layouts()
        cut, depth = job.model.cut, len(base.layers)
        dtype = layer_dtype(base, self.stem, depth, CPU)
        self.lower = Stack(base, self.stem, range(cut), self.layouts[0], dtype, CPU)
        self.upper = Stack(base, self.stem, range(cut, depth), self.layouts[1], dtype, CPU, True)
        self.start, self.codec = initial_weights(folder, job), Codec(job, base.width, job.seed)
        self.learnt, self.batch = Learnt(self.layouts[0], job), job.train.batch or 1
        self.versions, self.per_pass = options.trips // self.batch, max(1, PASS_TOKENS // length)

    def batches(self) -> Iterator[dict[int, Tensor]]:
        """Each version's rows, by their lateness. An office's trips are spread over the job."""
        torch.manual_seed(self.job.seed)
        shares = torch.arange(1, self.options.offices + 1) ** -0.7
        shares /= shares.sum()
        text = self.text.roll(int(torch.randint(len(self.text), ())), 0)
        (least, most), plan = self.options.late, []
        for office, own in enumerate(text.tensor_split((shares.cumsum(0)[:-1] * len(text)).long())):
            rows = own[torch.randperm(len(own))][: int(self.options.trips * shares[office]) + 1]
            late, phase = least + (5 * office + 4) % (most - least + 1), float(torch.rand(()))
            plan += [((index + phase) / len(rows), late, row) for index, row in enumerate(rows)]
        plan.sort(key=lambda trip: trip[0])
        for version in range(self.versions):
            groups = defaultdict(list)
            for _, late, row in plan[version * self.batch :][: self.batch]:
                groups[late].append(row)
            yield {late: torch.stack(rows) for late, rows in groups.items()}

    def coded(self, kind: int, tensor: Tensor) -> Tensor:
        if not self.job.wire.bits:
            return tensor.detach()
        return self.codec.decode(kind, self.codec.encode(kind, tensor)).view_as(tensor)

    def gradients(self, client: Tensor, server: Tensor, rows: Tensor) -> tuple[Tensor, Tensor]:
        """Summed over the tokens. With `wire.bits` the tensors are coded, drafted and refreshed."""
        labels = self.row_of[rows[:, 1:]].flatten()
        tape = self.lower.trace(client, self.stem.embed(rows[:, :-1]))
        graph = self.upper.trace(server, self.coded(1, tape.outputs).requires_grad_())
        output = graph.outputs.detach().flatten(0, 1)
        if self.job.wire.bits:
            sent = self.coded(output_kind(True), output)
            answer = self.coded(3, self.draft.gradient(sent, labels.clamp_min(0)))
            answer += self.head.expected(output)[0] - self.draft.expected(sent)[0]
        else:
            answer = self.head.gradient(output, labels.clamp_min(0))
        upper, back = graph.backward((answer * (labels >= 0)[:, None]).view_as(tape.outputs), True)
        assert upper is not None and back is not None
        lower = tape.backward(self.coded(4, back), True)[0]
        assert lower is not None
        return lower, upper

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
        for version, groups in enumerate(self.batches()):
            parts = torch.cat(list(groups.values())).split(self.per_pass)
            total = sum(torch.cat(self.gradients(client, server, x)[:learning]) for x in parts)
            assert isinstance(total, Tensor)
            change = optimizer.change(total, server_step(job, version / self.versions, tokens, 1))
            client = client + change[: len(client)]
            server = server + change[len(client) :] if learning == 2 else server
            yield client, server

    def split(self) -> Iterator[tuple[Tensor, Tensor]]:
        (client, server), job, learnt = self.start, self.job, self.learnt
        length, every = trip_length(job), job.train.merge_every or 1
        upper, lower = (
            BlockOptimizer(self.layouts[1], job),
            BlockOptimizer(learnt.layout, job, True),
        )
        copies, inbox = {0: client}, defaultdict(list)
        for version, groups in enumerate(self.batches()):
            total, progress = torch.zeros_like(server), version / self.versions
            for late, group in groups.items():
                held = max(0, version - late // 2) // every * every
                due = min(self.versions, (version + (late + 1) // 2) // every * every + every) - 1
                for rows in group.split(1):
                    own, theirs = self.gradients(copies[held], server, rows)
                    total += theirs
                    inbox[due].append((learnt.evened(own), 1, due - held))
            server = server + upper.change(
                total, server_step(job, progress, self.batch * length, 1)
            )
            if version in inbox:
                summed, count, ages = map(sum, zip(*inbox.pop(version), strict=True))
                merge = count * length, count / self.batch, ages / count
                step = shared_step(job, progress, *merge, self.base.width)
                change = lower.change(torch.as_tensor(summed), step)
                client = learnt.put(client, learnt.take(client) + change)
            copies[version + 1] = client
            copies.pop(version - every - self.options.late[1], None)
            yield client, server

    def run(self) -> dict[float, float]:
        before, gains = self.loss(*self.start), {}
        stops = {round(share * self.versions): share for share in (*self.options.stop, 1)}
        for version, weights in enumerate(
            self.pooled() if self.options.pooled else self.split(), 1
        ):
            if version in stops:
                gains[stops[version]] = round(before - self.loss(*weights), 4)
        return gains


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    keep_freed_memory()
    arguments, started = make_parser().parse_intermixed_args(), time.monotonic()
    result = {"gains": Study(arguments).run(), "seconds": round(time.monotonic() - started)}
    print(json.dumps({k: v for k, v in vars(arguments).items() if k != "corpus"} | result))
