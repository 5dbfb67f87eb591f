"""A server's door: its own credentials, who is let in, and certificates for offices."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.storage.registry import Registry, RegistrySettings, RegistryUnavailable, open_registry
from splitlap.storage.roster import Roster
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import HANDSHAKE_SECONDS, Handler, Listener, listen
from splitlap.wire.credentials import (
    Authority,
    Identity,
    SelfIssuedCredentials,
    fingerprint,
    public_key,
)
from splitlap.wire.invite import ENROL_PATH, CertificateReply, CertificateRequest, read_invite

_REQUEST = msgspec.msgpack.Decoder(CertificateRequest)
_NO_REGISTRY = "the server cannot reach its registry just now"


@dataclass(frozen=True)
class ServerIdentity:
    name: str
    address: str
    credentials: SelfIssuedCredentials
    registry: Registry
    roster: Roster


def open_server(invite_path: Path) -> ServerIdentity:
    """The invite is all that a server needs, so it can start again with an empty disk."""
    invite = read_invite(invite_path, "server")
    authority = Authority.load(invite.key, invite.chain)
    identity = Identity("server", invite.name, invite.serial)
    credentials = SelfIssuedCredentials(invite.root, authority, identity)
    registry = open_registry(msgspec.convert(invite.registry, RegistrySettings))
    roster = Roster(registry)
    with contextlib.suppress(RegistryUnavailable):  # after a power cut, etcd may come up last
        if objection := roster.objection(identity):
            raise UserError(objection)
    return ServerIdentity(invite.name, invite.address, credentials, registry, roster)


async def serve(
    server: ServerIdentity,
    host: str,
    port: int,
    handler: Handler,
    silence: Callable[[Identity], float],
) -> Listener:
    """Listens. `handler` sees only members of the roster, and never an enrolment or a renewal."""

    async def admit(peer: Identity) -> None:
        if await _objection(server.roster, server.credentials.identity):
            raise ChannelClosed("this server is no longer part of the cluster")
        if objection := await _objection(server.roster, peer):
            raise ChannelClosed(objection, refused=True)

    async def dispatch(channel: Channel) -> None:
        if channel.peer.role == "invite" or channel.path == ENROL_PATH:
            await _serve_enrolment(channel, server)
        else:
            await handler(channel)

    def patience(peer: Identity) -> float:
        return HANDSHAKE_SECONDS if peer.role == "invite" else silence(peer)

    return await listen(host, port, server.credentials, dispatch, patience, admit)


async def _objection(roster: Roster, identity: Identity) -> str | None:
    """Nobody is refused on the word of an old view, and known peers need no registry."""
    if roster.vouches_for(identity):
        return None
    try:
        return await asyncio.to_thread(roster.objection, identity)
    except RegistryUnavailable as error:
        raise ChannelClosed(_NO_REGISTRY) from error


async def _serve_enrolment(channel: Channel, server: ServerIdentity) -> None:
    """A renewal is an enrolment of the key that has already enrolled."""
    try:
        async with asyncio.timeout(HANDSHAKE_SECONDS):
            request = await channel.receive(_REQUEST)
        channel.send(await asyncio.to_thread(_certify, server, channel.peer, request))
    except RegistryUnavailable:
        channel.close(_NO_REGISTRY)
    except (TimeoutError, ValueError):
        channel.close("expected a public key to certify")


def _certify(
    server: ServerIdentity, peer: Identity, request: CertificateRequest
) -> CertificateReply:
    if peer.role not in ("invite", "client"):
        return CertificateReply(refusal="only an office can ask for a certificate.")
    key = public_key(request.public_key)
    if refusal := server.roster.claim(peer, fingerprint(key)):
        return CertificateReply(refusal=refusal)
    chain = server.credentials.authority.issue(replace(peer, role="client"), key)
    return CertificateReply(chain, list(server.roster.servers().values()))
