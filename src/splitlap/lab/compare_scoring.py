"""Scores saved checkpoints after the timed runs, on one sample of the offices' held-out text."""

import heapq
import math
from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path

import torch

from splitlap.client.snapshot import Snapshot
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.compare_history import Commit, commit_seconds
from splitlap.lab.compare_measures import Point
from splitlap.lab.compare_runs import starts
from splitlap.lab.control import kept_checkpoints, load_checkpoint, read_status
from splitlap.learning.model import initial_weights
from splitlap.learning.score import Scorer


def fair_sample(sizes: Sequence[int], most: int) -> list[tuple[int, int]]:
    """Picks (office, index) pairs: the start of each office's batches, in proportion to size."""

    def spread(office: int, size: int) -> Iterator[tuple[float, int, int]]:
        return (((index + 0.5) / size, office, index) for index in range(size))

    merged = heapq.merge(*(spread(office, size) for office, size in enumerate(sizes)))
    return [(office, index) for _, office, index in islice(merged, most)]


class Judge:
    """Gives every checkpoint of both modes the same text, in stock transformers and fp32."""

    def __init__(self, model: Path, job: Job, run: Path, most_tokens: int) -> None:
        status = read_status(run)
        names = sorted(office.name for office in status.clients) if status else []
        snapshots = [Snapshot.load(run / "nodes" / name) for name in names]
        most = math.ceil(most_tokens / (job.train.sequence_length * job.train.micro_batch))
        picks = fair_sample([snapshot.held_out for snapshot in snapshots], most)
        if not picks:
            raise UserError(
                "no office has enough documents to hold one out, so nothing can be scored. "
                "Give the offices more documents, and compare in a new folder."
            )
        batches = [snapshots[office].held_out_batch(index) for office, index in picks]
        self._batches = [(torch.tensor(ids), torch.tensor(labels)) for ids, labels in batches]
        self.tokens = sum(int((labels >= 0).sum()) for _, labels in batches)
        self._scorer = Scorer(model, job)
        loss = self._scorer.loss(*initial_weights(model, job), self._batches)
        self.base = Point(checkpoint=0, version=0, tokens=0, seconds=0, loss=loss)

    def points(self, run: Path, commits: dict[int, Commit], after: int = 0) -> Iterator[Point]:
        """Scores the run's checkpoints with numbers above `after`, oldest first, as asked for."""
        seconds = commit_seconds(commits, starts(run))
        for number in sorted(commits.keys() & set(kept_checkpoints(run))):
            commit = commits[number]
            if number > after and commit.tokens_saved:
                saved = load_checkpoint(run, number)
                loss = self._scorer.loss(saved.client, saved.server, self._batches)
                finite = loss if math.isfinite(loss) else None
                yield Point(number, commit.version, commit.tokens_saved, seconds[number], finite)
