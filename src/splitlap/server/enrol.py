"""A server's access control: its own credentials, who is let in, and certificates for offices."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from threading import Event

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.protocol.rollout import FORMATS_BEFORE, NEWEST_FORMATS, has_formats
from splitlap.server import peers
from splitlap.server.guests import Guests, is_guest
from splitlap.server.vouching import fetch_voucher, vouch
from splitlap.server.waves import Waves
from splitlap.storage.commit import has_cluster, read_ahead, read_commit
from splitlap.storage.registry import Registry, RegistrySettings, RegistryUnavailable, open_registry
from splitlap.storage.roster import Roster
from splitlap.storage.sightings import Sightings
from splitlap.text import printable
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import HANDSHAKE_SECONDS, RELEASE, Caller, Handler, Listener, listen
from splitlap.wire.credentials import (
    Authority,
    Identity,
    SelfIssuedCredentials,
    fingerprint,
    public_key,
)
from splitlap.wire.invite import ENROL_PATH, CertificateReply, CertificateRequest, read_invite
from splitlap.wire.revocation import SERVERS_BYTES, SERVERS_PATH, VOUCHER_PATH, Revocation, Servers

_REQUEST = msgspec.msgpack.Decoder(CertificateRequest)
_SERVERS = msgspec.msgpack.Decoder(Servers)
NO_REGISTRY = "the server cannot reach its registry just now"
REPEAT_SECONDS = 600  # before the same refusal is logged again
MOST_REMEMBERED = 4096

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class ServerIdentity:
    name: str
    address: str
    credentials: SelfIssuedCredentials
    registry: Registry
    roster: Roster
    sightings: Sightings
    waves: Waves
    first_peers: tuple[str, ...] = ()  # the addresses in its invite
    upgraded: Event = field(default_factory=Event)  # once it has heard of `Rollout.is_upgraded`
    current: Event = field(default_factory=Event)  # likewise of `Rollout.is_current`
    overheard: dict[str, peers.TellKnown] = field(default_factory=dict)  # by the caller's serial
    # For what callers need of the registry, so that no save waits behind a crowd of them.
    door: Executor = field(default_factory=lambda: ThreadPoolExecutor(8, "door"))
    _logged: dict[str, float] = field(default_factory=dict)

    async def ask_peer(self, address: str, endpoints: bool = False) -> peers.TellKnown:
        """Asks another server what it knows of the roster. Silence gives an empty answer."""
        return await peers.ask_known(address, self.credentials, endpoints)

    async def ask_endpoints(self) -> list[str]:
        answers = await asyncio.gather(*(self.ask_peer(at, True) for at in self.first_peers))
        return self.heard_endpoints(answers)

    def turns_away(self, release: str) -> bool:
        """Tells whether a node of that release lacks formats that the cluster uses."""
        in_use = {FORMATS_BEFORE: self.upgraded, NEWEST_FORMATS: self.current}
        return any(x.is_set() and not has_formats(release, of) for of, x in in_use.items())

    def heard_endpoints(self, answers: Iterable[peers.TellKnown] = ()) -> list[str]:
        """Lists etcd's members as those servers and any callers name them, unless revoked.

        One that does not know this invite goes by an etcd that the cluster has left.
        """

        def knows_us(told: peers.TellKnown) -> bool:
            invites = {each.serial for each in told.members}
            invites |= {x.serial for each in told.members for x in each.revocations}
            return self.credentials.identity.serial in invites

        told = {each.serial: each for each in answers} | self.overheard
        told = {
            x: each if knows_us(each) else replace(each, endpoints=()) for x, each in told.items()
        }
        return peers.believed_endpoints(told, self.roster.remember(()).values(), self.credentials)

    def take_revocations(self, told: Iterable[Revocation]) -> None:
        """From another node, which passes on a certificate's only once it has barred that."""
        words, root = list(told), self.credentials.root
        self.roster.take_revocations(words, root)
        barred = {"", *self.registry.barred()}
        news = (x for x in words if x.certificate not in barred and x.is_signed_by(root))
        self.registry.barred([each.certificate for each in news])

    def heard_revocations(self) -> list[Revocation]:
        """Without that of a member of etcd that it still needs."""
        spared = {each.certificate for each in self.roster.heard} - {"", *self.registry.barred()}
        return [each for each in self.roster.heard if each.certificate not in spared]

    def all_revocations(self) -> list[Revocation]:
        return sorted({*self.roster.last_read().revocations, *self.heard_revocations()})

    async def has_its_address(self) -> bool:
        return (await self.ask_peer(self.address)).process == self.sightings.process

    def note_start(self) -> None:
        self.sightings.own = {
            "release": RELEASE,
            "address": self.address,
            "serial": self.credentials.identity.serial,
            "enrolled_at": time.time(),
            "enrolled_from": self.address,
            "ailment": "",
        }
        self.sightings.note(self.name, event="starting", process=self.sightings.process)

    def note_caller(self, caller: Caller, refusal: str) -> None:
        peer, box = caller.peer, {"release": caller.release, "timer": caller.timer}
        if caller.path == SERVERS_PATH:  # which an ended invite may ask for too
            is_office = peer and peer.role == "client" and self.roster.vouches_for(peer)
            if peer and is_office and self.waves.is_open:
                self.sightings.note(peer.name, **box)
            return
        if peer and (peer.role in ("client", "invite") or (refusal and peer.role == "server")):
            self.sightings.note(peer.name, address=caller.address, **box)
        if refusal:
            self.note_refusal(peer, caller.address, refusal)
        elif peer and peer.role == "client":
            self.sightings.note(peer.name, serial=peer.serial, expires_at=caller.expires_at)

    def note_refusal(self, peer: Identity | None, address: str, reason: str) -> None:
        if peer and peer.role != "operator":
            self.sightings.note(peer.name, event="refused", reason=reason)
        line = f"Refused {peer.name if peer else 'a node'} at {address}: {reason}"
        if time.monotonic() > self._logged.get(line, 0):
            if len(self._logged) >= MOST_REMEMBERED:
                self._logged.clear()
            self._logged[line] = time.monotonic() + REPEAT_SECONDS
            _log.warning("%s", printable(line))


def open_server(invite_path: Path) -> ServerIdentity:
    """Opens a server's identity from its invite alone, so that it can start with an empty disk."""
    invite = read_invite(invite_path, "server")
    authority = Authority.load(invite.key, invite.chain)
    identity = Identity("server", invite.name, invite.serial)
    credentials = SelfIssuedCredentials(invite.root, authority, identity)
    registry = open_registry(msgspec.convert(invite.registry, RegistrySettings))
    roster = Roster(registry)
    with contextlib.suppress(RegistryUnavailable):  # after a power cut, etcd may come up last
        # Any other objection may come from an outdated registry, so `Watch` judges those.
        if objection := Roster(registry).ending(identity):  # which may not be the real one's
            raise UserError(objection)
    sightings, waves = Sightings(registry, invite.name), Waves(registry, roster)
    first_peers = tuple(invite.servers)
    return ServerIdentity(
        invite.name, invite.address, credentials, registry, roster, sightings, waves, first_peers
    )


async def serve(
    server: ServerIdentity,
    host: str,
    port: int,
    handler: Handler,
    silence: Callable[[Identity], float],
) -> Listener:
    """Listens. `handler` sees only members of the roster, and never an enrolment or a renewal."""
    guests = Guests()

    async def admit(peer: Identity, issuer: str, path: str) -> None:
        if await _objection(server, server.credentials.identity):
            raise ChannelClosed("this server is no longer part of the cluster")
        # An office that only a revoked server has enrolled must be able to learn of that.
        if path != SERVERS_PATH and (objection := await _objection(server, peer, issuer)):
            raise ChannelClosed(objection, refused=True)
        if is_guest(peer, path):
            guests.require_room()

    async def dispatch(channel: Channel) -> None:
        if is_guest(channel.peer, channel.path):
            guests.add(channel)
        if channel.path == SERVERS_PATH:
            roster, release = server.roster.last_read(), server.waves.release_for(channel.peer.name)
            channel.send(Servers(list(roster.servers.values()), server.all_revocations(), release))
            await _take_forgotten(channel, server)
        elif channel.path == VOUCHER_PATH and channel.peer.role == "client":
            await fetch_voucher(channel, server.credentials, server.roster.last_read().servers)
        elif channel.path == VOUCHER_PATH and channel.peer.role == "server":
            await vouch(channel, server.credentials, partial(_objection_now, server, channel.peer))
        elif channel.path == peers.PROBE_PATH and channel.peer.role == "server":
            await peers.answer_probe(channel)
        elif channel.path == peers.KNOWN_PATH and channel.peer.role in ("server", "operator"):
            await _tell_known(channel, server)
        elif channel.peer.role == "invite" or channel.path == ENROL_PATH:
            await _serve_enrolment(channel, server)
        else:
            await handler(channel)
            if channel.path == peers.NEWS_PATH and channel.peer.role == "operator":
                channel.send(peers.TellKnown([], ()))  # it has acted on the news

    def patience(peer: Identity) -> float:
        return HANDSHAKE_SECONDS if peer.role == "invite" else silence(peer)

    def is_too_old(caller: Caller) -> bool:
        return server.turns_away(caller.release)

    return await listen(
        host, port, server.credentials, dispatch, patience, admit, server.note_caller, is_too_old
    )


async def _take_forgotten(channel: Channel, server: ServerIdentity) -> None:
    """Takes the revocations that the caller has kept, and this server's roster lacks."""
    channel.limit = SERVERS_BYTES
    with contextlib.suppress(ChannelClosed, TimeoutError):
        async with asyncio.timeout(HANDSHAKE_SECONDS):
            told = (await channel.receive(_SERVERS)).revocations
        await asyncio.wrap_future(server.door.submit(server.take_revocations, told))


async def _tell_known(channel: Channel, server: ServerIdentity) -> None:
    endpoints: tuple[str, ...] = ()
    question, sees_mark = await channel.receive(peers.DECODER), None
    if question == peers.AskKnown(endpoints=True):
        endpoints = await asyncio.wrap_future(server.door.submit(server.registry.learn_endpoints))
    elif isinstance(question, peers.AskKnown) and question.mark:
        with contextlib.suppress(RegistryUnavailable):
            looking = server.door.submit(server.registry.holders, question.mark)
            sees_mark = bool(await asyncio.wrap_future(looking))
    members = list(server.roster.last_read().members.values())
    known = peers.TellKnown(members, endpoints, server.sightings.process, sees_mark=sees_mark)
    channel.send(replace(known, revocations=server.heard_revocations()))


async def _objection(server: ServerIdentity, identity: Identity, issuer: str = "") -> str | None:
    """Says why a peer is refused, never from an old view. Known peers need no registry."""
    if server.roster.vouches_for(identity):
        return None
    return await _objection_now(server, identity, issuer)


async def _objection_now(
    server: ServerIdentity, identity: Identity, issuer: str = ""
) -> str | None:
    roster = server.roster

    def by_the_registry() -> str | None:
        if identity.role == "client":
            roster.restore_key(identity, issuer)
        objection = roster.objection(identity)
        if objection and not roster.ending(identity) and _awaits_recovery(server.registry):
            raise ChannelClosed(NO_REGISTRY)  # it may have forgotten this invite
        return objection

    try:
        return await asyncio.wrap_future(server.door.submit(by_the_registry))
    except RegistryUnavailable as error:
        raise ChannelClosed(NO_REGISTRY) from error


def _awaits_recovery(registry: Registry) -> bool:
    return not has_cluster(registry) or bool(read_ahead(registry, read_commit(registry)[0]))


async def _serve_enrolment(channel: Channel, server: ServerIdentity) -> None:
    """Issues an office's certificate. A renewal enrols the key that has already enrolled."""
    try:
        async with asyncio.timeout(HANDSHAKE_SECONDS):
            request = await channel.receive(_REQUEST)
        peer = channel.peer
        reply = await asyncio.wrap_future(server.door.submit(_certify, server, peer, request))
        channel.send(reply)
        if reply.refusal:
            server.note_refusal(peer, channel.address, reply.refusal)
        elif peer.role == "invite":
            where = {"enrolled_at": time.time(), "enrolled_from": channel.address}
            server.sightings.note(peer.name, serial=peer.serial, expires_at=None, event="", **where)
    except RegistryUnavailable:
        channel.close(NO_REGISTRY)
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
