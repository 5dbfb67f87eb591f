"""What a registry is: a small, strongly consistent store of keys and leases."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct


class RegistryUnavailable(Exception):
    """No answer. A write that raised this may or may not have happened."""


class RegistryFull(RegistryUnavailable):
    """It is at its quota. Anyone can still read it and renew a lease, and nobody can write."""


class Entry(Struct, frozen=True):
    value: bytes
    revision: int  # above 0, and never used again for this key


class RegistrySettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An SQLite file's `path`, or etcd's `endpoints`. TLS material is PEM text, so it travels."""

    path: str | None = None
    endpoints: tuple[str, ...] = ()
    prefix: str = "splitlap/"
    ca: str | None = None
    certificate: str | None = None
    key: str | None = None

    def __repr__(self) -> str:
        return f"RegistrySettings({self.path or ', '.join(self.endpoints)})"  # never the key


class Registry(Protocol):
    """Calls block, are safe across threads and forks, and may raise `RegistryUnavailable`.

    Entries are durable. Leases have their own keys, and are seen only through the last three.
    """

    def get(self, key: str) -> Entry | None: ...

    def scan(self, prefix: str, since: int = 0) -> dict[str, Entry]:
        """Reads the entries under `prefix` from revision `since` on, by whole key, at one time."""

    def put(self, key: str, value: bytes) -> None: ...

    def delete(self, key: str) -> None: ...

    def swap(self, key: str, revision: int, value: bytes) -> int | None:
        """Writes only if `key` is at `revision` (0: absent). The new revision, or None if not."""

    def hold(self, key: str, holder: str, ttl: float) -> str:
        """Takes or renews a lease for at least `ttl` seconds. Returns who holds it now."""

    def holders(self, prefix: str) -> dict[str, str]:
        """Reads the holder of each live lease whose key starts with `prefix`, by whole key."""

    def release(self, key: str, holder: str) -> None:
        """Ends the lease if `holder` has it."""

    def try_write(self) -> None:
        """Raises unless it takes writes. It changes nothing that anybody reads."""

    def now(self) -> float:
        """Reads the Unix time on the registry's machine, which all its users have in common."""

    def barred(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        """Lists the revoked certificates of etcd's members, and refuses those in `known` too.

        `learn_endpoints` learns of them. Such a machine could run its old data as an etcd.
        """

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        """Asks etcd for its members, at `known` too, and uses them from now on. Never raises."""
