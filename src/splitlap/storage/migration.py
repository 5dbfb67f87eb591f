"""Reads the operator's orders as releases 0.1.0 and 0.2.0 stored them.

They kept a stop, an approval and each dismissal in a key of its own, and dated a `resume` by the
clock. That date becomes its serial number, and whatever still stood comes just after it. Reading
writes nothing. Once a commit has been written with its orders, the old keys count no more.
"""

from collections.abc import Iterable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.lifecycle.state import Commit, Reference
from splitlap.storage.interface import Registry

_STOP, _APPROVED, _DISMISSED = "stop", "approved", "dismissed/"


class _OldCommit(Struct):
    orders: Orders | None = None
    resume_asked_at: float = 0


class OldCopy(Struct):
    """What those releases had in a folder's `registry.json`, and in each of its other jobs."""

    commit: _OldCommit
    dismissed: frozenset[str] = frozenset()
    other_jobs: tuple["OldCopy", ...] = ()


def from_keys(commit: Commit, stored: bytes, keys: Registry) -> Commit:
    """Gives a commit the orders in its job's keys, unless it was `stored` with its own."""
    old = msgspec.json.decode(stored, type=_OldCommit)
    if old.orders is not None:
        return commit
    approved = keys.get(_APPROVED)
    digest = msgspec.json.decode(approved.value, type=Reference).digest if approved else ""
    dismissed = (key.removeprefix(_DISMISSED) for key in keys.scan(_DISMISSED))
    return _with_orders(commit, old, dismissed, keys.get(_STOP) is not None, digest)


def from_copy(commit: Commit, old: OldCopy) -> Commit:
    """The same for a folder's copy, which had neither a stop nor an approval."""
    return _with_orders(commit, old.commit, old.dismissed) if old.commit.orders is None else commit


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
