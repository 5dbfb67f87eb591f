"""The lease that names a generation's members, while they could train without the registry.

Its leader renews it, and any member frees it once the generation is over. Calls block, and may
raise `RegistryUnavailable`.
"""

import hashlib
from collections.abc import Iterable

import msgspec

from splitlap.protocol.outage import MEMBERS_LEASE_SECONDS
from splitlap.storage.registry import Registry

_FOLDER = "members/"


class MembersLease:
    def __init__(
        self, registry: Registry, job: str, generation: int, members: Iterable[str]
    ) -> None:
        names = msgspec.json.encode(list(members))
        self._registry, self._names = registry, names.decode()
        # A recovery may use a generation's number again.
        self._key = f"{_FOLDER}{job}/{generation}/{hashlib.sha256(names).hexdigest()[:16]}"

    def hold(self) -> None:
        self._registry.hold(self._key, self._names, MEMBERS_LEASE_SECONDS)

    def release(self) -> None:
        self._registry.release(self._key, self._names)


def leased_members(registry: Registry) -> set[str]:
    """Returns the servers that may be training, in any generation."""
    leases = registry.holders(_FOLDER).values()
    return {name for names in leases for name in msgspec.json.decode(names, type=list[str])}
