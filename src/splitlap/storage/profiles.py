"""The registry's record of a job's offices and servers, from which it is resolved."""

from contextlib import suppress

import msgspec
from msgspec.structs import replace

from splitlap.job import Job
from splitlap.planning.profiles import OfficeProfile, Speed
from splitlap.planning.sizing import Sizing, value_of
from splitlap.storage.commit import JOB_KEY, read_commit
from splitlap.storage.registry import Registry, RegistryUnavailable

_OFFICES, _SERVERS, _RESOLVED = "profiles/clients/", "profiles/servers/", "resolved"
_SIZING = "profiles/sizing"


def note_office(registry: Registry, name: str, profile: OfficeProfile) -> None:
    registry.put(_OFFICES + name, msgspec.json.encode(replace(profile, name=name)))


def note_server(registry: Registry, name: str, speed: Speed) -> None:
    registry.put(_SERVERS + name, msgspec.json.encode(speed))


def read_offices(registry: Registry) -> dict[str, OfficeProfile]:
    return {
        key.removeprefix(_OFFICES): msgspec.json.decode(entry.value, type=OfficeProfile)
        for key, entry in registry.scan(_OFFICES).items()
    }


def read_servers(registry: Registry) -> dict[str, Speed]:
    return {
        key.removeprefix(_SERVERS): msgspec.json.decode(entry.value, type=Speed)
        for key, entry in registry.scan(_SERVERS).items()
    }


def is_resolved(registry: Registry) -> bool:
    """Tells whether the job's unset keys are filled in. Any job that has begun keeps its own."""
    return registry.get(_RESOLVED) is not None or read_commit(registry)[0].has_begun


def read_sizing(registry: Registry) -> Sizing | None:
    entry = registry.get(_SIZING)
    return msgspec.json.decode(entry.value, type=Sizing) if entry else None


def restore_sizing(registry: Registry, kept: Sizing | None) -> Sizing | None:
    """Returns the newer of the registry's and a folder's, and has the registry keep that."""
    entry = registry.get(_SIZING)
    stored = msgspec.json.decode(entry.value, type=Sizing) if entry else None
    if kept is None or (stored and stored.per_epoch >= kept.per_epoch):
        return stored
    with suppress(RegistryUnavailable):  # it may only be read, and the next look tries again
        registry.swap(_SIZING, entry.revision if entry else 0, msgspec.json.encode(kept))
    return kept


def pin_pace(registry: Registry, asked: Job) -> None:
    """Keeps the keys that `asked` sets from being derived again, whatever their values."""
    if sizing := read_sizing(registry):
        left = {key: x for key, x in sizing.derived.items() if value_of(asked, key) is None}
        if left != sizing.derived:
            registry.put(_SIZING, msgspec.json.encode(replace(sizing, derived=left)))


def store_resolved(
    registry: Registry, job: Job, resolved: Job, sizing: Sizing | None = None
) -> bool:
    """Stores the resolved job unless the job has changed, and tells whether it did."""
    entry = registry.get(JOB_KEY)
    if entry is None or msgspec.json.decode(entry.value, type=Job) != job:
        return False
    if registry.swap(JOB_KEY, entry.revision, msgspec.json.encode(resolved)) is None:
        return False
    if sizing:
        registry.put(_SIZING, msgspec.json.encode(sizing))
    registry.put(_RESOLVED, b"")
    return True
