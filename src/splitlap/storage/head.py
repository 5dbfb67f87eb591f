"""The registry's one commit record, and the keys beside it."""

import msgspec
from msgspec import Struct

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.protocol.status import Status
from splitlap.storage.checkpoints import Reference
from splitlap.storage.registry import Registry

HEAD_KEY = "head"
JOB_KEY = "job"
STOP_KEY = "stop"
LEADER_LEASE = "leader"
ALIVE_LEASES = "alive/"

# In a server's folder.
CHECKPOINTS_FOLDER = "checkpoints"
HEAD_FILE = "head.json"  # a copy, for when the registry is not running
STATUS_FILE = "status.json"


class Kept(Struct, frozen=True):
    reference: Reference
    holders: tuple[str, ...]


class Head(Struct, frozen=True, kw_only=True):
    """Every change is a compare-and-swap, so a leader that was replaced can commit nothing."""

    generation: int = 0
    leader: str = ""
    model: str = ""  # the base model's fingerprint
    checkpoints: tuple[Kept, ...] = ()  # oldest first; the last is where a generation starts
    next_checkpoint: int = 1
    rollbacks: int = 0
    running: bool = False  # the generation may have unsaved work
    score_in_seconds: float = 0  # from a regrouping until the next evaluation is due
    final: Status | None = None
    # A restored backup uses generation and checkpoint numbers again, so offices go by this too.
    resumed_at: float = 0


def read_head(registry: Registry) -> tuple[Head, int]:
    """With its revision."""
    entry = registry.get(HEAD_KEY)
    return (msgspec.json.decode(entry.value, type=Head), entry.revision) if entry else (Head(), 0)


def swap_head(registry: Registry, revision: int, head: Head) -> int | None:
    """The new revision, or None if another writer came first. Safe to repeat after a timeout."""
    if new_revision := registry.swap(HEAD_KEY, revision, msgspec.json.encode(head)):
        return new_revision
    entry = registry.get(HEAD_KEY)
    return entry.revision if entry and entry.value == msgspec.json.encode(head) else None


def read_job(registry: Registry) -> Job:
    entry = registry.get(JOB_KEY)
    if entry is None:
        raise UserError(
            "the registry has no job, so it has lost its data. Restore it from a backup."
        )
    return msgspec.json.decode(entry.value, type=Job)
