"""What a run's event logs say about its commits, its updates' ages and its clients' trips."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.protocol.ledger import ROUND_EPOCHS
from splitlap.storage.events import LOG_NAME, read_events

Span = tuple[float, float]


class Trip(msgspec.Struct, frozen=True):
    """One micro-batch at its client, in Unix seconds."""

    forward: Span
    got2: float
    loss: Span
    got4: float
    backward: Span


class Commit(msgspec.Struct, frozen=True):
    time: float
    version: int
    tokens_saved: int
    lacks_lessons: bool = False  # that its run went on to teach


@dataclass
class History:
    commits: dict[int, Commit] = field(default_factory=dict)
    ages: defaultdict[str, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    trips: defaultdict[str, list[Trip]] = field(default_factory=lambda: defaultdict(list))


def read_history(run: Path) -> History:
    history, last_lesson = History(), -1
    for log in sorted(run.glob(f"nodes/*/{LOG_NAME}")):
        for event in read_events(log.parent):
            match event:
                case {"event": "apply", "side": side}:
                    history.ages[side][event["applied_at"] - event["computed_at"]] += 1
                    if side == "server" and event["epoch"] > ROUND_EPOCHS:
                        last_lesson = max(last_lesson, event["applied_at"])
                case {"event": "trip", "trace": trace}:
                    history.trips[log.parent.name].append(msgspec.convert(trace, Trip))
                case {"event": "commit", "checkpoint": number, "tokens_saved": _}:
                    commit = msgspec.convert(event, Commit)
                    known = history.commits.get(number, commit)
                    history.commits[number] = min(known, commit, key=lambda each: each.time)
    for number, commit in history.commits.items():
        history.commits[number] = replace(commit, lacks_lessons=commit.version <= last_lesson)
    return history


def commit_seconds(commits: dict[int, Commit], starts: Sequence[float]) -> dict[int, float]:
    """The wall time to each commit, for a job that was started once or more.

    Each start counts in full, imports and all, up to the last commit before the next start.
    """
    spent = [0.0] * len(starts)
    seconds = {}
    for number, commit in sorted(commits.items()):
        leg = max(bisect_right(starts, commit.time) - 1, 0)
        spent[leg] = commit.time - starts[leg]
        seconds[number] = sum(spent)
    return seconds
