"""What the servers last saw of each office and server: one registry entry each, across all jobs.

Every sentence in them is a server's own, so they cannot hold an office's text or the name of a
file. No date in them ends the wait for an office, since every clock may be wrong.
"""

import threading
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec
from msgspec.structs import replace

from splitlap.protocol.status import Sighting
from splitlap.storage.commit import ALIVE_LEASES
from splitlap.storage.registry import Registry
from splitlap.storage.roster import Member
from splitlap.storage.sqlite import SqliteRegistry
from splitlap.wire.credentials import INVITE_LIFETIME

_FOLDER, _PLACE = "seen/", "place"
OFFICE_SECONDS, OWN_SECONDS = 60, 10  # between writes that only say "still there"
MOST_A_SECOND = 10  # of those, in the whole tier
WRITERS = 4  # a write to etcd is mostly waiting

_decode = msgspec.json.Decoder(Sighting).decode


def read_sightings(registry: Registry) -> dict[str, Sighting]:
    entries = registry.scan(_FOLDER).items()
    return {key.removeprefix(_FOLDER): _decode(entry.value) for key, entry in entries}


def has_run(registry: Registry, server: str) -> bool:
    return registry.get(_FOLDER + server) is not None


def note_place(registry: Registry) -> None:
    """For a server that starts. Only SQLite can be copied with the operator's machine."""
    if isinstance(registry, SqliteRegistry):
        registry.put(_PLACE, registry.place.encode())


def may_be_a_clone(registry: Registry) -> bool:
    """Whether the last server started on another file than this one, or before this boot."""
    if isinstance(registry, SqliteRegistry) and (entry := registry.get(_PLACE)):
        return entry.value != registry.place.encode()
    return False


def live_clocks(registry: Registry) -> dict[str, float]:
    """Reads the time that each server that is up last stamped on itself."""
    names = [key.removeprefix(ALIVE_LEASES) for key in registry.holders(ALIVE_LEASES)]
    entries = {name: registry.get(_FOLDER + name) for name in names}
    return {name: _decode(entry.value).at for name, entry in entries.items() if entry}


def expiry(office: Member, seen: Sighting | None) -> float | None:
    """Returns when its invite ends, or else its certificate. None if that is not known."""
    if not office.key:
        return office.invited_at + INVITE_LIFETIME.total_seconds() if office.invited_at else None
    return seen.expires_at if seen and seen.serial == office.serial else None


def age(seen: Sighting, clocks: Mapping[str, float], now: float) -> float:
    """Goes by the clock that stamped it, or by the earliest if that server is down."""
    return clocks.get(seen.by, min(clocks.values(), default=now)) - seen.at


class Sightings:
    """One server's, until they are written."""

    def __init__(self, registry: Registry, name: str) -> None:
        self._registry, self._name = registry, name
        self.process = f"{name}/{time.time():.3f}"
        self.own: dict[str, Any] = {}  # in each write of its own entry, which a registry may lose
        self.offices = 0  # in the roster
        self._unwritten: dict[str, dict[str, Any]] = {}
        self._written_at: dict[str, float] = {}
        self._lock = threading.Lock()

    def note(self, name: str, **fields: Any) -> None:
        """Returns at once. With no fields, it only says that the node is still there."""
        if not fields and time.monotonic() < self._written_at.get(name, 0) + self._gap(name):
            return
        with self._lock:
            self._unwritten[name] = self._unwritten.get(name, {}) | fields | {"at": time.time()}

    def write(self) -> None:
        """Stores the notes, or raises `RegistryUnavailable`. The rest stay for the next call."""
        with self._lock:
            unwritten = dict(self._unwritten)
        with ThreadPoolExecutor(WRITERS) as writers:
            list(writers.map(self._store, unwritten.keys(), unwritten.values()))

    def _store(self, name: str, fields: dict[str, Any]) -> None:
        if self._write(name, fields):
            self._written_at[name] = time.monotonic()
            with self._lock:
                if self._unwritten.get(name) is fields:
                    del self._unwritten[name]

    def _gap(self, name: str) -> float:
        return (
            OWN_SECONDS if name == self._name else max(OFFICE_SECONDS, self.offices / MOST_A_SECOND)
        )

    def _write(self, name: str, fields: dict[str, Any]) -> bool:
        entry = self._registry.get(_FOLDER + name)
        old = _decode(entry.value) if entry else Sighting()
        new = replace(old, **(self.own if name == self._name else {}) | fields, by=self._name)
        if fields.get("event") == "left" and new.process != self.process:
            return True  # it has come to another server since
        if new.serial == old.serial and not new.event and old.event == "came":
            new = replace(new, event="came")  # word of its enrolment elsewhere has come later
        if new.serial == old.serial and old.enrolled_at:
            new = replace(new, enrolled_at=old.enrolled_at, enrolled_from=old.enrolled_from)
        if new == replace(old, at=new.at, by=new.by) and abs(new.at - old.at) < self._gap(name):
            return True
        revision = entry.revision if entry else 0
        return self._registry.swap(_FOLDER + name, revision, msgspec.json.encode(new)) is not None
