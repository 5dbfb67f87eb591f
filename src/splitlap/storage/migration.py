"""Turns what releases 0.1.0 and 0.2.0 stored into today's form, as it is read. It writes nothing.

Both had no table of scores, but a copy of a checkpoint's scores for each part that it played.

Both kept a stop, an approval and each dismissal in a key of its own, and dated a `resume` by the
clock. That date becomes its serial number, and whatever still stood comes just after it. Once a
commit has been written with its orders, the old keys count no more.

Release 0.1.0 had one optimizer, with flat moments, and merged only at checkpoints.
"""

import zlib
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.ledger import BlockId, Record
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.lifecycle.state import Commit, Reference
from splitlap.protocol.scores import Candidate, Scores
from splitlap.protocol.status import LossPoint
from splitlap.storage.interface import Registry

_STOP, _APPROVED, _DISMISSED = "stop", "approved", "dismissed/"
PACKED = b"\0zlib:"  # begins a large value of release 0.2.0 in etcd
AT_CHECKPOINT = -1  # in the place of a block's generation, if its checkpoint's number names it

T = TypeVar("T")


class _OldHistory(Struct):
    """The fields that the table has replaced."""

    first: Scores
    latest: Scores = {}
    best: Scores = {}
    latest_checkpoint: int = -1
    best_checkpoint: int = 0
    best_saved: int = 0
    best_tokens: int = 0
    best_steps: dict[str, int] = {}
    best_added: int = 0
    best_lacks: tuple[str, ...] = ()
    rival: Candidate | None = None
    held: tuple[Candidate, ...] = ()
    points: tuple[LossPoint, ...] = ()


class _OldCommit(Struct):
    orders: Orders | None = None
    resume_asked_at: float = 0


class _OldCopy(Struct):
    """A folder's `registry.json`, or one of its other jobs."""

    commit: dict[str, Any]
    dismissed: frozenset[str] = frozenset()
    other_jobs: tuple[dict[str, Any], ...] = ()


def read_record(stored: bytes) -> Record:
    fields = _with_table(msgspec.json.decode(stored, type=dict))
    return msgspec.convert(fields, Record, str_keys=True)


def from_fields(fields: dict[str, Any]) -> Commit:
    """Reads a bare commit, such as a `head.json`."""
    fields = fields | {"verdict": _with_table(fields.get("verdict"))}
    return msgspec.convert(fields, Commit, str_keys=True)


def has_orders(stored: bytes) -> bool:
    return msgspec.json.decode(stored, type=_OldCommit).orders is not None


def from_keys(stored: bytes, keys_of: Callable[[str], Registry]) -> Commit:
    """Reads the registry's commit, with the orders in its job's keys unless it has its own."""
    old = msgspec.json.decode(stored, type=_OldCommit)
    if old.orders is not None:
        return msgspec.json.decode(stored, type=Commit)
    commit = from_fields(msgspec.json.decode(stored))
    keys = keys_of(commit.job)
    approved = keys.get(_APPROVED)
    digest = msgspec.json.decode(approved.value, type=Reference).digest if approved else ""
    dismissed = (key.removeprefix(_DISMISSED) for key in keys.scan(_DISMISSED))
    return _with_orders(commit, old, dismissed, keys.get(_STOP) is not None, digest)


def from_copy(fields: dict[str, Any]) -> dict[str, Any]:
    """Reads the commits in a folder's copy, which had neither a stop nor an approval."""
    copy = msgspec.convert(fields, _OldCopy)
    commit, old = from_fields(copy.commit), msgspec.convert(copy.commit, _OldCommit)
    if old.orders is None:
        commit = _with_orders(commit, old, copy.dismissed)
    return fields | {"commit": commit, "other_jobs": [*map(from_copy, copy.other_jobs)]}


def from_etcd(value: bytes) -> bytes:
    return zlib.decompress(value.removeprefix(PACKED)) if value.startswith(PACKED) else value


def from_moments(state: dict[str, T], split: Callable[[T], dict[str, T]]) -> dict[str, T]:
    """Reads an optimizer's state, giving each tensor of the block its part of a flat moment."""
    flat = state.keys() & {"momentum", "variance"}
    named = dict(state) if flat else state
    for key in flat:
        named |= {f"{name}/{key}": part for name, part in split(named.pop(key)).items()}
    return named


def from_block_event(event: Mapping[str, Any]) -> tuple[BlockId, int]:
    """Reads the id of the shared block that a log's line names, and the generation that made it."""
    if "checkpoint" in event:
        return (AT_CHECKPOINT, event["checkpoint"]), event["generation"]
    return (event["made_in"], event["merges"]), event["made_in"]


def _with_table(fields: Any) -> Any:
    """Rewrites the `history` of a record or a verdict, if it has an old one."""
    match fields:
        case {"history": {"first": _} as history}:
            return {**fields, "history": history | _table(msgspec.convert(history, _OldHistory))}
    return fields


def _table(old: _OldHistory) -> dict[str, Any]:
    figures = old.best_tokens, 0, old.best_saved, old.best_steps
    rows = [
        Candidate(old.points[0].checkpoint if old.points else 0, scores=old.first),
        Candidate(old.latest_checkpoint, scores=old.latest) if old.latest else None,
        Candidate(old.best_checkpoint, *figures, old.best, old.best_added),
        old.rival,
        *old.held,
    ]
    table: dict[int, Candidate] = {}
    for row in filter(None, rows):
        lacks = old.best_lacks if row.number == old.best_checkpoint else ()
        earlier = table.get(row.number, row).scores
        table[row.number] = replace(row, lacks=lacks).joined_by(earlier | row.scores)
    held, rival = [each.number for each in old.held], old.rival and old.rival.number
    return {"table": {str(n): row for n, row in table.items()}, "held": held, "rival": rival}


def _with_orders(
    commit: Commit, old: _OldCommit, dismissed: Iterable[str], stop: bool = False, digest: str = ""
) -> Commit:
    resume = round(1000 * old.resume_asked_at)
    orders = Orders(
        stop=resume + 1 if stop else 0,
        resume=resume,
        settings=resume,
        approval=(resume + 1 if digest else 0, digest),
        dismissals=dict.fromkeys(sorted(dismissed), resume + 1),
        recall=resume,
    )
    return replace(commit, orders=orders)
