"""The registry's one commit record, and the keys beside it."""

from collections.abc import Sequence
from functools import lru_cache

import msgspec

from splitlap.errors import UserError
from splitlap.job import FIRST_JOB, Job
from splitlap.protocol.lifecycle.state import Commit as Commit
from splitlap.protocol.lifecycle.state import Kept as Kept
from splitlap.protocol.lifecycle.state import Reference
from splitlap.protocol.lifecycle.state import Restore as Restore
from splitlap.protocol.lifecycle.state import Verdict as Verdict
from splitlap.protocol.lifecycle.state import restore_mark as restore_mark
from splitlap.protocol.lifecycle.witness import Ahead as Ahead
from splitlap.protocol.lifecycle.witness import still_ahead
from splitlap.storage import migration
from splitlap.storage.interface import Entry, Registry, RegistryUnavailable

OWNER_KEY = "cluster"  # its id
HEAD_KEY = "head"
JOB_KEY = "job"
CLUSTER_KEYS = OWNER_KEY, JOB_KEY  # only `init` and `recover` make them, and 0.1.0 only the second
JOBS = "jobs"  # in the registry, and in a node's folder
ENDED_KEYS = "ended/"  # the last commit of each job that the cluster has moved on from
LEADER_LEASE = "leader"
ALIVE_LEASES = "alive/"
CLAIM_LEASES = "claim/"  # of a waiting server that has its address, while another has its name
AHEAD_LEASES = "ahead/"
UNREACHED_LEASES = "unreached/"  # a leader's name, and that of a server that cannot reach it
LOADING_LEASES = "loading/"
WANTS_LEASES = "wants/"  # the digest of what a server lacks, and its name

RECOVER = "Rebuild it with `splitlap recover CLUSTER --from FOLDER...`"
UNWRITABLE = "Nothing is being saved: the registry cannot be written ({})."

# In a server's folder.
CHECKPOINTS_FOLDER = "checkpoints"
HEAD_FILE = "head.json"  # a copy, for when the registry is not running
STATUS_FILE = "status.json"


class RegistryLost(UserError):
    """The registry answers, but has nothing of this cluster."""


class JobRegistry:
    """The registry as one job sees it. The commit record and the leases are the cluster's."""

    def __init__(self, shared: Registry, job: str, current: bool = True) -> None:
        self.shared, self.job, self.current = shared, job, current
        self._prefix = "" if job == FIRST_JOB else f"{JOBS}/{job}/"

    def get(self, key: str) -> Entry | None:
        return self.shared.get(self._key(key))

    def scan(self, prefix: str, since: int = 0) -> dict[str, Entry]:
        found = self.shared.scan(self._prefix + prefix, since)
        return {key.removeprefix(self._prefix): entry for key, entry in found.items()}

    def put(self, key: str, value: bytes) -> None:
        self.shared.put(self._key(key), value)

    def delete(self, key: str) -> None:
        self.shared.delete(self._key(key))

    def swap(self, key: str, revision: int, value: bytes) -> int | None:
        return self.shared.swap(self._key(key), revision, value)

    def hold(self, key: str, holder: str, ttl: float) -> str:
        return self.shared.hold(key, holder, ttl)

    def holders(self, prefix: str) -> dict[str, str]:
        return self.shared.holders(prefix)

    def release(self, key: str, holder: str) -> None:
        self.shared.release(key, holder)

    def try_write(self) -> None:
        self.shared.try_write()

    def now(self) -> float:
        return self.shared.now()

    def barred(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return self.shared.barred(known)

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return self.shared.learn_endpoints(known)

    def _key(self, key: str) -> str:
        if key == HEAD_KEY:
            return key if self.current else ENDED_KEYS + self.job
        return self._prefix + key


def left_by(cluster: str) -> bytes:
    """Names the owner of a registry that the cluster has moved away from. No server follows it."""
    return f"left by {cluster}".encode()


def has_cluster(registry: Registry) -> bool:
    """Tells whether it answers and is not empty, as a wiped machine at etcd's address would be."""
    try:
        return any(map(registry.get, CLUSTER_KEYS))
    except RegistryUnavailable:
        return False


def read_reports(registry: Registry) -> dict[str, Ahead]:
    """Reads the commit that each waiting server has published. Those may outlive a recovery."""
    return {
        key.removeprefix(AHEAD_LEASES): msgspec.json.decode(text, type=Ahead)
        for key, text in registry.holders(AHEAD_LEASES).items()
    }


def read_ahead(registry: Registry, commit: Commit) -> dict[str, Ahead]:
    """Reads what the servers that have seen more than `commit` have published."""
    reports = read_reports(registry)
    return still_ahead(reports, commit, read_ended(registry)) if reports else {}


def read_ended(registry: Registry) -> dict[str, Commit]:
    """Reads the last commit of each job that the cluster has moved on from, by its id."""
    found = (_decode(registry, x.value) for x in registry.scan(ENDED_KEYS).values())
    return {commit.job: commit for commit in found}


def read_commit(registry: Registry) -> tuple[Commit, int]:
    """Reads the commit record, with its revision."""
    return CommitReader(registry).read()


class CommitReader:
    """Polls the commit record, and decodes it only when it has changed."""

    def __init__(self, registry: Registry) -> None:
        self.registry = registry
        self._last = b"", Commit()

    def read(self) -> tuple[Commit, int]:
        entry, (stored, commit) = self.registry.get(HEAD_KEY) or Entry(b"{}", 0), self._last
        if entry.value != stored:
            commit = _decode(self.registry, entry.value)
            if migration.has_orders(entry.value):  # or other keys have them, and may change
                self._last = entry.value, commit
        return commit, entry.revision


def _decode(registry: Registry, stored: bytes) -> Commit:
    shared = registry.shared if isinstance(registry, JobRegistry) else registry
    return migration.from_keys(stored, lambda job: JobRegistry(shared, job))


def swap_commit(registry: Registry, revision: int, commit: Commit) -> int | None:
    """Returns the new revision, or None if another writer came first. Safe to repeat."""
    if new_revision := registry.swap(HEAD_KEY, revision, msgspec.json.encode(commit)):
        return new_revision
    entry = registry.get(HEAD_KEY)
    return entry.revision if entry and entry.value == msgspec.json.encode(commit) else None


def is_approved(registry: JobRegistry, reference: Reference) -> bool:
    """Reads whether offices may fetch this checkpoint, of the current job or an earlier one."""
    commit = read_commit(registry)[0]
    if commit.job != registry.job:
        commit = read_commit(JobRegistry(registry.shared, registry.job, current=False))[0]
    return commit.orders.approves(reference.digest)


def read_job(registry: Registry) -> Job:
    return read_job_entry(registry)[0]


def read_job_entry(registry: Registry) -> tuple[Job, int]:
    """Reads the job's settings, with their revision."""
    entry = registry.get(JOB_KEY)
    if entry is None:
        raise RegistryLost(f"the registry has no job, so it has lost its data. {RECOVER}.")
    return _decode_job(entry.value), entry.revision


@lru_cache(maxsize=1)  # a server asks each second, and it may list a cut for every office
def _decode_job(stored: bytes) -> Job:
    return msgspec.json.decode(stored, type=Job)
