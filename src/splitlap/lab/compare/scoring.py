"""Scores saved checkpoints after the timed runs, on one sample of the offices' held-out text."""

import heapq
import math
from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path

import torch
from torch import Tensor
from torch.nn.utils.rnn import pad_sequence
from tqdm import tqdm

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.compare.estimate import Sums, estimate_loss, mean_loss
from splitlap.lab.compare.history import Commit, commit_seconds
from splitlap.lab.compare.measures import Point, target_loss
from splitlap.lab.compare.runs import offices, starts
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.model import initial_weights
from splitlap.learning.score import Scorer
from splitlap.operator.checkpoints import kept_checkpoints, load_checkpoint
from splitlap.records.dataset import Snapshot


def fair_sample(sizes: Sequence[int], most: int) -> list[tuple[int, int]]:
    """Picks (office, index) pairs: the start of each office's batches, in proportion to size."""

    def spread(office: int, size: int) -> Iterator[tuple[float, int, int]]:
        return (((index + 0.5) / size, office, index) for index in range(size))

    merged = heapq.merge(*(spread(office, size) for office, size in enumerate(sizes)))
    return [(office, index) for _, office, index in islice(merged, most)]


def held_out_sample(job: Job, run: Path, most_tokens: int) -> tuple[Tensor, ...]:
    """Token ids, labels and where chats open, from a run's offices, in a shuffled order."""
    snapshots = [Snapshot.load(run / "nodes" / name) for name in offices(run)]
    most = math.ceil(most_tokens / (job.train.length * job.train.micro_batch))
    picks = fair_sample([snapshot.held_out for snapshot in snapshots], most)
    if not picks:
        raise UserError(
            "no office has enough documents to hold one out, so nothing can be scored. "
            "Give the offices more documents, and compare in a new folder."
        )
    picked = [(snapshots[office], index) for office, index in picks]
    batches = [(*text.held_out_batch(at), text.held_out_opens(at)) for text, at in picked]
    ids, labels, opens = (
        pad_sequence([torch.from_numpy(row) for batch in part for row in batch], True, fill)
        for part, fill in zip(zip(*batches, strict=True), (0, NO_LOSS, False), strict=True)
    )
    order = torch.randperm(len(ids), generator=torch.Generator().manual_seed(0))
    order = order[(labels[order] != NO_LOSS).any(1)]
    return ids[order], labels[order], opens[order]


class Judge:
    """Gives every checkpoint the same text, in stock transformers and fp32.

    Checkpoint `last` of `reference` sets the quality. A run's last checkpoint reads all the text,
    and an earlier one only until it is clear on which side of that quality it lies.
    """

    def __init__(
        self,
        model: Path,
        job: Job,
        sample: tuple[Tensor, ...],
        reference: Path,
        last: int | None = None,
    ) -> None:
        self._model, self._shape = model, (job.model.cut, job.model.rank)
        self._scorer = Scorer(model, job)
        self._ids, self._labels, self._opens = sample
        self._counts = (self._labels != NO_LOSS).sum(1).numpy()
        self.tokens = int(self._counts.sum())
        start = Path(job.model.start_from) if job.model.start_from else None
        self._scorer.use(*initial_weights(model, job, start))
        self._reference = self._sums(slice(None))
        self.base = Point(0, 0, 0, 0, self._mean(self._reference))
        if last := max(kept_checkpoints(reference), default=0) if last is None else last:
            self._use(reference, last)
            self._reference = self._sums(slice(None))
        self.target = target_loss(self.base.loss, self._mean(self._reference))

    def points(
        self, run: Path, commits: dict[int, Commit], beyond_tokens: int = 0, progress: bool = False
    ) -> Iterator[Point]:
        """Scores the run's checkpoints, oldest first, as they are asked for."""
        seconds = commit_seconds(commits, starts(run))
        kept = commits.keys() & set(kept_checkpoints(run))
        numbers = [n for n in sorted(kept) if commits[n].tokens_saved > beyond_tokens]
        # disable=None shows the bar on a terminal only.
        for number in tqdm(numbers, run.name, leave=False, disable=not progress or None):
            self._use(run, number)
            if number == numbers[-1]:
                loss, error = self._mean(self._sums(slice(None))), 0.0
            else:
                loss, error = estimate_loss(self._sums, self._reference, self._counts, self.target)
            commit = commits[number]
            place = number, commit.version, commit.tokens_saved, seconds[number]
            yield Point(*place, loss, error, commit.lacks_lessons)

    def _use(self, run: Path, number: int) -> None:
        saved = load_checkpoint(run, number)
        if (shape := (saved.job.model.cut, saved.job.model.rank)) != self._shape:
            del self._scorer  # its memory is needed for the new one
            self._scorer, self._shape = Scorer(self._model, saved.job), shape
        self._scorer.use(saved.client, saved.server)

    def _sums(self, part: slice) -> Sums:
        return self._scorer.sums(self._ids[part], self._labels[part], self._opens[part]).numpy()

    def _mean(self, sums: Sums) -> float | None:
        return mean_loss(sums, self._counts)
