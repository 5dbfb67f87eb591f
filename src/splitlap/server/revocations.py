"""The root key's revocations that a server has heard of, whether or not the registry has them.

They end invites, and bar the certificates of etcd's members. None can be forged, so a server takes
them from anyone, keeps them in its folder, and passes them on. It asks the other servers and each
of etcd's members for theirs before it believes any etcd, which may be a revoked machine's.
"""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from splitlap.server import peers
from splitlap.server.enrol import ServerIdentity
from splitlap.storage.etcd import REVOKED_KEYS, EtcdRegistry
from splitlap.storage.files import encode_sealed, read_sealed, write_file
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.registry_copy import read_copy
from splitlap.storage.roster import Roster, RosterView
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.revocation import SERVERS_PATH, Revocation, trade_revocations

FILE = "revocations.json"


class _Kept(msgspec.Struct):
    revocations: list[Revocation]


class RevocationFile:
    """Calls block. A folder that cannot be used costs only this copy."""

    def __init__(self, server: ServerIdentity, folder: Path) -> None:
        self._server, self._path = server, folder / FILE
        self._written: list[Revocation] = []
        with suppress(OSError, ValueError):
            self._written = read_sealed(self._path, _Kept).revocations
        server.take_revocations(self._written)

    def keep(self) -> None:
        if (known := self._server.heard_revocations()) != self._written:
            with suppress(OSError):
                write_file(self._path, encode_sealed(_Kept(known)))
                self._written = known


def learn_certificates(server: ServerIdentity) -> None:
    """Takes the registry's signed ones, to pass on. It decides by itself when to bar them."""
    for entry in server.registry.scan(REVOKED_KEYS).values():
        with suppress(msgspec.DecodeError):
            word = msgspec.json.decode(entry.value, type=Revocation)
            server.roster.take_revocations([word], server.credentials.root)


def ask_members(server: ServerIdentity, known: Sequence[str]) -> None:
    """For a server that starts. Blocks, and raises `RegistryUnavailable`."""

    def signed(entry: bytes) -> str:
        with suppress(msgspec.DecodeError):
            word = msgspec.json.decode(entry, type=Revocation)
            return word.certificate if word.is_signed_by(server.credentials.root) else ""
        return ""

    if isinstance(server.registry, EtcdRegistry):
        server.registry.survey(known, signed)


async def ask_peers(server: ServerIdentity, folder: Path) -> None:
    """For a server that starts. Those that are down or silent tell it later."""
    known = await asyncio.to_thread(_addresses, server, folder)
    await trade_with(server, {*known} - {server.address}, peers.PROBE_SECONDS)


async def trade_with(server: ServerIdentity, addresses: Iterable[str], seconds: float) -> None:
    """On the one path that is open to any invite: each side's roster may lack the other's."""

    async def trade(address: str) -> None:
        with suppress(ChannelClosed, TimeoutError):
            async with asyncio.timeout(seconds):
                link = await peers.reach(address, "", server.credentials, SERVERS_PATH)
                with closing(link):
                    answer = await trade_revocations(link, server.all_revocations())
                server.take_revocations(answer.revocations)

    await asyncio.gather(*map(trade, addresses))


def _addresses(server: ServerIdentity, folder: Path) -> Iterable[str]:
    """Any etcd may add to them, since a wrong address can only be silent."""
    known = [*server.first_peers]
    with suppress(OSError, ValueError):
        known += RosterView(copy.members).servers.values() if (copy := read_copy(folder)) else ()
    with suppress(RegistryUnavailable):
        known += Roster(server.registry).servers().values()  # its own roster must not take them
    return known
