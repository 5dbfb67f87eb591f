"""Reads a run's folder. Neither this nor any check imports splitlap."""

import json
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from benchmarks.record.features import OFFICES, SERVERS

ADDED_FROM, MOST_ADDED = 2**48, 2**30  # the numbers of text that a reread adds
ROUNDS_FROM, MOST_IN_ROUND, ROUND_EPOCHS = 2**49, 2**37, 1_000_000
SHOWN = 3  # cases of each broken promise


@dataclass
class Findings:
    broken: dict[str, list[tuple]] = field(default_factory=dict)
    counts: Counter[str] = field(default_factory=Counter)  # what the run has exercised

    def require(self, holds: object, otherwise: str, *details: object) -> None:
        if not holds:
            self.broken.setdefault(otherwise, []).append(details)

    def note_most(self, name: str, value: float) -> None:
        self.counts[name] = max(self.counts[name], round(value, 4))

    def report(self) -> str:
        lines = [", ".join(f"{name}: {x}" for name, x in sorted(self.counts.items()) if x)]
        for what, cases in self.broken.items():
            lines.append(f"BROKEN ({len(cases)}) {what}")
            lines += [f"    {case}" for case in cases[:SHOWN]]
        return "\n".join(lines if self.broken else [*lines, "Every promise held."])


@dataclass
class Record:
    path: Path
    offices: dict[str, list[dict]]  # their taps
    servers: list[dict]  # their taps, together
    events: list[dict]  # the servers' own logs, from lost disks too
    notes: list[dict]
    checkpoint: Path  # the last
    final: dict  # its record

    def __post_init__(self) -> None:
        self.end = self.notes_of("end")[-1]
        self.accounts = self.final["accounts"]
        self.starts = {row["generation"]: row for row in self.tapped("Start")}
        order = sorted(self.starts)
        following = [*(self.starts[each] for each in order[1:]), self.final]
        self.ends = {  # what lives on of each: a rollback can undo work that was handed on
            each: min(following[at:], key=lambda row: row["version"])
            for at, each in enumerate(order)
        }

    def scores(self) -> Iterator[tuple[tuple[int, int], dict, dict]]:
        """Yields each held-out loss that an office reported, after its block and its text."""
        for tap in self.offices.values():
            text, orders = None, {}
            for row in tap:
                if row["kind"] == "HeldOut":
                    text = row["text"]
                elif row["kind"] == "Evaluate":
                    orders[row["link"], row["fields"]["number"]] = tuple(row["fields"]["block"])
                elif row["kind"] == "Score" and text and row["fields"]["tokens"]:
                    yield orders[row["link"], row["fields"]["number"]], text, row["fields"]

    def servers_files(self) -> list[Path]:
        """Lists what servers and the registry wrote, with lost disks and pruned sums."""
        folders = "s?.state", "etcd.state", "lost/s?.*", "lost/etcd.*", "seen", "backup", "cluster"
        return [x for folder in folders for x in self.path.glob(f"{folder}/**/*") if x.is_file()]

    def tapped(self, kind: str) -> list[dict]:
        return [row for row in self.servers if row["kind"] == kind]

    def logged(self, *kinds: str) -> list[dict]:
        return [event for event in self.events if event["event"] in kinds]

    def notes_of(self, *kinds: str) -> list[dict]:
        return [note for note in self.notes if note["kind"] in kinds]

    def seq_of(self, event: dict) -> int:
        size = self.accounts[event["client"]]["per_epoch"]
        epoch, index = event["epoch"], event["index"]
        if epoch > ROUND_EPOCHS:
            return ROUNDS_FROM + (epoch - ROUND_EPOCHS) * MOST_IN_ROUND + index
        if index < size:
            return epoch * size + index
        return ADDED_FROM + epoch * MOST_ADDED + index - size


def numbers(edges: list) -> set[int]:
    """Expands ranges, as a message or a checkpoint has them."""
    edges = edges[0] if edges and isinstance(edges[0], list) else edges
    return {
        x for first, end in zip(edges[::2], edges[1::2], strict=True) for x in range(first, end)
    }


def saved_in(account: dict) -> set[int]:
    return numbers(account["server_set"]) & numbers(account["client_set"])


def rows(path: Path) -> Iterator[dict]:
    for line in path.read_bytes().splitlines():
        with suppress(ValueError):  # a kill may cut one short
            yield json.loads(line)


def _of_servers(path: Path, *patterns: str) -> list[dict]:
    """A restored disk repeats the lines that it had."""
    distinct = {
        (node, json.dumps(row)): row | {"node": node}
        for node in SERVERS
        for pattern in patterns
        for file in path.glob(pattern.format(node))
        for row in rows(file)
    }
    return sorted(distinct.values(), key=lambda row: row["time"])


def load(path: Path) -> Record:
    notes = list(rows(path / "notes.jsonl"))
    events = _of_servers(path, "{}.state/events.jsonl", "lost/{}.*/events.jsonl")
    # A diverged job's status names its best checkpoint, and not its last.
    told = next(note for note in notes if note["kind"] == "end")["status"]["checkpoint"]
    last = max([told, *(x["checkpoint"] for x in events if x["event"] == "commit")])
    copies = list(path.glob(f"s*.state/checkpoints/{last:08}-*"))
    names = Counter(copy.name for copy in copies)
    checkpoint = max(copies, key=lambda copy: names[copy.name])
    return Record(
        path,
        {office: list(rows(path / "tap" / f"{office}.jsonl")) for office in OFFICES},
        _of_servers(path, "tap/{}.jsonl"),
        events,
        notes,
        checkpoint,
        json.loads((checkpoint / "record.json").read_text()),
    )
