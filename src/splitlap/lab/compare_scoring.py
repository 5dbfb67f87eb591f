"""Scores saved checkpoints after the timed runs, on one sample of the offices' held-out text."""

import heapq
import math
from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path

import numpy as np
import torch
from torch import Tensor
from tqdm import tqdm

from splitlap.client.snapshot import Snapshot
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.compare_history import Commit, commit_seconds
from splitlap.lab.compare_measures import Point
from splitlap.lab.compare_runs import starts
from splitlap.lab.control import kept_checkpoints, load_checkpoint, read_status
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.model import initial_weights
from splitlap.learning.score import Scorer

TOKENS_A_PASS = 512  # enough to hide a call's overhead


def fair_sample(sizes: Sequence[int], most: int) -> list[tuple[int, int]]:
    """Picks (office, index) pairs: the start of each office's batches, in proportion to size."""

    def spread(office: int, size: int) -> Iterator[tuple[float, int, int]]:
        return (((index + 0.5) / size, office, index) for index in range(size))

    merged = heapq.merge(*(spread(office, size) for office, size in enumerate(sizes)))
    return [(office, index) for _, office, index in islice(merged, most)]


def held_out_sample(job: Job, run: Path, most_tokens: int) -> list[tuple[Tensor, Tensor]]:
    """Batches of token ids and labels, from the snapshots of a run's offices."""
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
    rows = math.ceil(TOKENS_A_PASS / job.train.sequence_length)
    ids, labels = (torch.from_numpy(np.concatenate(part)) for part in zip(*batches, strict=True))
    return list(zip(ids.split(rows), labels.split(rows), strict=True))


class Judge:
    """Gives every checkpoint of both modes the same text, in stock transformers and fp32."""

    def __init__(
        self, model: Path, job: Job, batches: list[tuple[Tensor, Tensor]], *, progress: bool
    ) -> None:
        self._scorer = Scorer(model, job)
        self._batches = batches
        self._progress = progress
        self.tokens = sum(int((labels != NO_LOSS).sum()) for _, labels in batches)
        loss = self._scorer.loss(*initial_weights(model, job), batches)
        self.base = Point(checkpoint=0, version=0, tokens=0, seconds=0, loss=loss)

    def points(self, run: Path, commits: dict[int, Commit], after: int = 0) -> Iterator[Point]:
        """Scores the run's checkpoints with numbers above `after`, oldest first, as asked for."""
        seconds = commit_seconds(commits, starts(run))
        kept = commits.keys() & set(kept_checkpoints(run))
        numbers = [n for n in sorted(kept) if n > after and commits[n].tokens_saved]
        # disable=None shows the bar on a terminal only.
        for number in tqdm(numbers, run.name, leave=False, disable=not self._progress or None):
            commit, saved = commits[number], load_checkpoint(run, number)
            loss = self._scorer.loss(saved.client, saved.server, self._batches)
            finite = loss if math.isfinite(loss) else None
            yield Point(number, commit.version, commit.tokens_saved, seconds[number], finite)
