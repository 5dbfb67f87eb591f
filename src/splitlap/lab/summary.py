"""summary.json: a run's result, from the leader's last status and the nodes' event logs."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from splitlap.job.choices import Choices
from splitlap.operator.monitoring.scorecards import sentences
from splitlap.protocol.answers import Standing
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.scorecard import Scorecards
from splitlap.protocol.status import Ending, LossPoint, Status
from splitlap.storage.events import is_complete, read_events


class OfficeSummary(msgspec.Struct):
    saved: int
    micro_batches: int
    loss_before: float | None  # on its own held-out text
    loss_after: float | None
    answers: Standing | None = None  # if it teaches chats


class Summary(msgspec.Struct, kw_only=True):
    """Counts and times cover every run in the folder, but not the pauses between them."""

    mode: str
    chosen: Choices = {}
    ending: Ending
    is_doubted: bool = False  # its model waits for the operator's check, and is not exported
    notice: str = ""
    started: float  # Unix time of the last run's start
    seconds: float
    start_up_seconds: float | None = None  # from that start to its first update
    tokens_saved: int
    tokens_per_second: float
    loss_before: float | None
    loss_after: float | None
    micro_batches: int
    saved: int
    retired: int = 0
    paused: dict[str, str] = {}  # each office that was last seen to be faulty, and why
    checkpoint: int
    model_checkpoint: int = 0  # the one that is exported, which the losses and scores are of
    version: int
    dropped_stale: int
    refused: int
    max_age_applied: int
    max_merge_age: int = 0  # of a contribution to the shared client block, in merges
    rollbacks: int
    wire_bytes: int
    peak_server_rss_mib: float
    peak_held_bytes: int
    losses: list[LossPoint] = []
    scores: Scorecards = Scorecards()
    offices: dict[str, OfficeSummary] = {}

    @property
    def succeeded(self) -> bool:
        return self.ending in ("complete", "limit", "stopped") and not self.is_doubted

    def describe(self) -> str:
        outcome = {
            "complete": "The job is complete",
            "limit": "The job reached its limit",
            "stopped": "The job was stopped",
            "incomplete": "The job is incomplete",
            "diverged": "The job diverged",
            "failed": "The job failed",
        }[self.ending]
        lines = [
            f"{outcome}: {self.notice}" if self.notice else f"{outcome}.",
            f"Checkpoint {self.checkpoint} has {self.saved:,} of {self.micro_batches:,} "
            f"micro-batches: {self.tokens_saved:,} tokens in {self.seconds:,.0f} s, "
            f"{self.tokens_per_second:,.0f} a second while training.",
        ]
        if 0 < self.model_checkpoint < self.checkpoint:
            lines.append(
                f"The model, with the scores below, is checkpoint {self.model_checkpoint}."
            )
        if self.loss_before is not None and self.loss_after is not None:
            lines.append(
                f"Held-out loss went from {self.loss_before:.3f} to {self.loss_after:.3f}."
            )
        scores = [(each.loss_before, each.loss_after) for each in self.offices.values()]
        fell = [new < old for old, new in scores if old is not None and new is not None]
        if fell:
            lines.append(f"It fell at {sum(fell):,} of the {len(fell):,} offices that scored both.")
        return "\n".join(lines + sentences(self.scores))


class _Tally:
    """What one pass over the logs finds. `starts` are the times at which each run began."""

    def __init__(self, starts: Sequence[float], ended: float) -> None:
        self.ended = ended
        self.starts = starts
        self.last_event = list(starts)
        self.first_update: dict[int, float] = {}
        self.last_update: dict[int, float] = {}
        self.counts: Counter[str] = Counter()
        self.max_age = self.max_merge_age = self.wire_bytes = self.peak_rss = self.peak_held = 0

    def add_node(self, events: Iterable[dict[str, Any]]) -> None:
        wire_so_far = (0, 0)
        for event in events:
            at = event["time"]
            run = max(0, bisect_right(self.starts, at) - 1)
            if self.starts[0] <= at <= self.ended:  # or its clock is skewed
                self._note_time(run, at, is_update=event["event"] == "apply")
            self.peak_held = max(self.peak_held, event.get("peak_held_bytes", 0))
            match event["event"]:
                case "apply":
                    self.max_age = max(self.max_age, event["applied_at"] - event["computed_at"])
                case "fold":
                    self.max_merge_age = max(self.max_merge_age, event["merge"] - 1 - event["base"])
                case "reject" if event["reason"] == "stale":
                    self.counts["stale"] += len(Ranges(tuple(event["seqs"])))
                case "drop":
                    self.counts[event["reason"]] += 1
                case "refuse":
                    self.counts["refused"] += 1
                case "load":
                    # Each process counts from 0, so a smaller count or a new run is a restart.
                    count = event["wire_bytes"]
                    restarted = run != wire_so_far[0] or count < wire_so_far[1]
                    self.wire_bytes += count if restarted else count - wire_so_far[1]
                    wire_so_far = (run, count)
                    self.peak_rss = max(self.peak_rss, event["rss_bytes"])

    def _note_time(self, run: int, at: float, *, is_update: bool) -> None:
        self.last_event[run] = max(self.last_event[run], at)
        if is_update:
            self.first_update[run] = min(self.first_update.get(run, at), at)
            self.last_update[run] = max(self.last_update.get(run, at), at)


def summarise(status: Status, nodes: Path, starts: Sequence[float], ended: float) -> Summary:
    tally = _Tally(starts, ended)
    folders = sorted(filter(Path.is_dir, nodes.iterdir()))
    for folder in folders:
        tally.add_node(read_events(folder))
    ends = [*tally.last_event[:-1], ended]
    training = sum(tally.last_update[run] - first for run, first in tally.first_update.items())
    whole = all(map(is_complete, folders))
    if not whole:  # the first updates may have been rotated away
        training = status.seconds
    rate = status.tokens_saved / training if training else 0
    if status.ending == "diverged":  # its tokens are only the best checkpoint's
        rate = status.tokens_per_second
    first = tally.first_update.get(len(starts) - 1)
    return Summary(
        mode=status.mode,
        chosen=status.chosen,
        ending=status.ending or "failed",
        is_doubted=status.is_doubted,
        notice=status.notice,
        started=starts[-1],
        seconds=sum(end - start for start, end in zip(starts, ends, strict=True)),
        start_up_seconds=first - starts[-1] if first and whole else None,
        tokens_saved=status.tokens_saved,
        tokens_per_second=rate,
        loss_before=status.loss_before,
        loss_after=status.loss_after,
        micro_batches=status.micro_batches,
        saved=status.saved,
        retired=sum(office.retired for office in status.clients),
        paused={office.name: office.fault for office in status.clients if office.fault},
        checkpoint=status.checkpoint,
        model_checkpoint=status.model_checkpoint,
        version=status.version,
        dropped_stale=tally.counts["stale"],
        refused=tally.counts["refused"],
        max_age_applied=tally.max_age,
        max_merge_age=tally.max_merge_age,
        rollbacks=status.rollbacks,
        wire_bytes=tally.wire_bytes,
        peak_server_rss_mib=tally.peak_rss / 2**20,
        peak_held_bytes=tally.peak_held,
        losses=status.losses,
        scores=status.scores,
        offices={
            each.name: OfficeSummary(
                each.saved, each.micro_batches, each.loss_before, each.loss_after, each.answers
            )
            for each in status.clients
        },
    )
