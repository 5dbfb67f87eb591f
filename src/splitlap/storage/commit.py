"""The registry's one commit record, and the keys beside it."""

from collections.abc import Iterable

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.protocol.lifecycle.state import Commit as Commit
from splitlap.protocol.lifecycle.state import Kept as Kept
from splitlap.protocol.lifecycle.state import Reference
from splitlap.protocol.lifecycle.state import Restore as Restore
from splitlap.protocol.lifecycle.state import Verdict as Verdict
from splitlap.protocol.lifecycle.state import restore_mark as restore_mark
from splitlap.protocol.lifecycle.witness import Ahead as Ahead
from splitlap.protocol.lifecycle.witness import still_ahead
from splitlap.storage.registry import Registry, RegistryUnavailable

OWNER_KEY = "cluster"  # its id
HEAD_KEY = "head"
JOB_KEY = "job"
STOP_KEY = "stop"
APPROVED_KEY = "approved"  # the checkpoint that may be fetched, if the job needs approval
DISMISSED_KEYS = "dismissed/"
ENDED_KEYS = "ended/"  # the last commit of each job that the cluster has moved on from
LEADER_LEASE = "leader"
ALIVE_LEASES = "alive/"
CLAIM_LEASES = "claim/"  # of a waiting server that has its address, while another has its name
AHEAD_LEASES = "ahead/"
UNREACHED_LEASES = "unreached/"  # a leader's name, and that of a server that cannot reach it
WANTS_LEASES = "wants/"  # the digest of what a server lacks, and its name

RECOVER = "Rebuild it with `splitlap recover CLUSTER --from FOLDER...`"
UNWRITABLE = "Nothing is being saved: the registry cannot be written ({})."

# In a server's folder.
CHECKPOINTS_FOLDER = "checkpoints"
HEAD_FILE = "head.json"  # a copy, for when the registry is not running
STATUS_FILE = "status.json"


class RegistryLost(UserError):
    """It answers, but has nothing of this cluster."""


def has_cluster(registry: Registry) -> bool:
    """False if it is out of reach, or empty: a wiped machine may answer at etcd's old address."""
    try:
        return bool(registry.get(OWNER_KEY) or registry.get(JOB_KEY))  # 0.1.0 named no owner
    except RegistryUnavailable:
        return False


def read_words(registry: Registry) -> dict[str, Ahead]:
    """By server. A lease outlives the recovery that it asked for by some seconds."""
    return {
        key.removeprefix(AHEAD_LEASES): msgspec.json.decode(text, type=Ahead)
        for key, text in registry.holders(AHEAD_LEASES).items()
    }


def read_ahead(registry: Registry, commit: Commit) -> dict[str, Ahead]:
    """The words of those that have seen more than `commit`."""
    words = read_words(registry)
    return still_ahead(words, commit, read_ended(registry)) if words else {}


def read_ended(registry: Registry) -> dict[str, Commit]:
    """Reads the last commit of each job that the cluster has moved on from, by its id."""
    found = (msgspec.json.decode(x.value, type=Commit) for x in registry.scan(ENDED_KEYS).values())
    return {commit.job: commit for commit in found}


def read_commit(registry: Registry) -> tuple[Commit, int]:
    """With its revision."""
    entry = registry.get(HEAD_KEY)
    return (
        (msgspec.json.decode(entry.value, type=Commit), entry.revision) if entry else (Commit(), 0)
    )


def swap_commit(registry: Registry, revision: int, commit: Commit) -> int | None:
    """The new revision, or None if another writer came first. Safe to repeat after a timeout."""
    if new_revision := registry.swap(HEAD_KEY, revision, msgspec.json.encode(commit)):
        return new_revision
    entry = registry.get(HEAD_KEY)
    return entry.revision if entry and entry.value == msgspec.json.encode(commit) else None


def read_dismissed(registry: Registry) -> frozenset[str]:
    """The offices that this job does not wait for."""
    return frozenset(key.removeprefix(DISMISSED_KEYS) for key in registry.scan(DISMISSED_KEYS))


def add_dismissed(registry: Registry, names: Iterable[str]) -> None:
    for name in names:
        registry.put(DISMISSED_KEYS + name, b"dismissed")


def clear_dismissed(registry: Registry, but: frozenset[str] = frozenset()) -> None:
    for name in read_dismissed(registry) - but:
        registry.delete(DISMISSED_KEYS + name)


def ask_to_stop(registry: Registry, at: float) -> None:
    registry.put(STOP_KEY, b"stop %f" % at)


def stop_asked_at(registry: Registry) -> float:
    """0 if there is no stop, or release 0.1.0 wrote it."""
    entry = registry.get(STOP_KEY)
    return float(entry.value.removeprefix(b"stop") or 0) if entry else 0


def is_approved(registry: Registry, reference: Reference) -> bool:
    entry = registry.get(APPROVED_KEY)
    return entry is not None and msgspec.json.decode(entry.value, type=Reference) == reference


def read_job(registry: Registry) -> Job:
    return read_job_entry(registry)[0]


def read_job_entry(registry: Registry) -> tuple[Job, int]:
    """With its revision."""
    entry = registry.get(JOB_KEY)
    if entry is None:
        raise RegistryLost(f"the registry has no job, so it has lost its data. {RECOVER}.")
    return msgspec.json.decode(entry.value, type=Job), entry.revision
