"""One server process: its door, and the chores that go on across generations."""

import asyncio
import gc
import logging
import socket
import time
from contextlib import suppress
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path
from typing import NoReturn

import psutil
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, Local
from splitlap.learning.model_files import fingerprint, resolve_model
from splitlap.learning.threads import executor, use_cores
from splitlap.protocol import messages as m
from splitlap.protocol.status import ServerLoad
from splitlap.server import peers
from splitlap.server.copies import Copies
from splitlap.server.engine import Engine
from splitlap.server.enrol import ServerIdentity, open_server, serve
from splitlap.server.lanes import Lanes
from splitlap.server.member import FROM_CLIENT
from splitlap.server.poller import first_of
from splitlap.server.tier import Tier
from splitlap.server.watch import Watch
from splitlap.storage.checkpoints import CheckpointStore
from splitlap.storage.contents import WEIGHTS_FILE
from splitlap.storage.events import EventLog
from splitlap.storage.folder import occupy
from splitlap.storage.head import CHECKPOINTS_FOLDER
from splitlap.storage.registry import RegistryUnavailable
from splitlap.wire.channel import PIECE_BYTES, Channel, ChannelClosed
from splitlap.wire.credentials import Identity
from splitlap.wire.probe import PROBE_PATH, answer_probes
from splitlap.wire.sockets import split_address

CLIENT_SILENCE_SECONDS = 10.0
HELLO_WAITS_SECONDS = 8.0  # for a generation; then the office tries another server
MOST_CONNECTIONS_A_PEER = 4
LOAD_EVENT_SECONDS = 5.0

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class ServerOptions:
    invite: Path
    folder: Path
    listen: str | None
    model: Path | None
    lanes: Lanes
    device: str


async def run_server(options: ServerOptions) -> None:
    """Serves until it is cancelled."""
    use_cores(1)
    asyncio.get_running_loop().set_default_executor(executor("chores", 1, threads=8))
    identity = open_server(options.invite)
    _require_private(split_address(identity.address)[0])
    with occupy(options.folder) as log:
        watch = await _first_look(identity, options.folder)
        folder = resolve_model(str(options.model or watch.job.model.name))
        node = Node(watch, log, fingerprint(folder), options.lanes)
        host, port = split_address(options.listen or identity.address)
        listener = await serve(identity, host, port, node.handle, _silence)
        _log.info("%s is listening on %s:%d.", identity.name, host, port)

        async def train() -> None:
            engine = await asyncio.to_thread(
                Engine, folder, node.model, watch.job, options.device, options.lanes
            )
            await engine.load(watch.job)
            gc.freeze()  # a collection would otherwise stop the loop to walk all of torch
            await node.tier.run(engine)

        try:
            await first_of(train(), node.keep_looking(), node.keep_reporting(), node.keep_copies())
        finally:
            listener.close()
            node.log_load()


def _require_private(host: str) -> None:
    try:
        address = ip_address(socket.getaddrinfo(host, None)[0][4][0])
    except OSError as error:
        raise UserError(f"{host} has no address here ({error}). Add it to /etc/hosts.") from error
    if address.is_global:
        raise UserError(
            f"{host} is the public address {address} here, and servers exchange gradient sums "
            "without TLS. Give that name this machine's private address in /etc/hosts."
        )


async def _first_look(identity: ServerIdentity, folder: Path) -> Watch:
    attempt = 0
    while True:
        try:
            return await asyncio.to_thread(Watch, identity, folder)
        except RegistryUnavailable as error:
            if attempt % 60 == 0:
                _log.warning("Waiting for the registry: %s", error)
            attempt += 1
            await asyncio.sleep(1)


def _silence(peer: Identity) -> float:
    return peers.SILENCE_SECONDS if peer.role == "server" else CLIENT_SILENCE_SECONDS


class Node:
    def __init__(self, watch: Watch, log: EventLog, model: str, lanes: Lanes) -> None:
        self.watch, self.log, self.model, self._lanes = watch, log, model, lanes
        self._lanes_memory = 0
        store = CheckpointStore(watch.folder / CHECKPOINTS_FOLDER)
        self.copies = Copies(watch.server.name, store, self._write_event)
        self.tier = Tier(watch, self.copies, log, self._track)
        self.membership = self.tier.membership
        self._channels: dict[Channel, float] = {}  # with the time at which each was let in
        self._client_bytes = 0  # of connections that have closed
        self._load = ServerLoad()

    async def handle(self, channel: Channel) -> None:
        theirs = [each for each in self._channels if each.peer == channel.peer and not each.closed]
        for oldest in theirs[: max(0, len(theirs) + 1 - MOST_CONNECTIONS_A_PEER)]:
            oldest.close("too many connections")
        self._track(channel)
        with suppress(ChannelClosed):
            if channel.peer.role == "client":
                await (answer_probes if channel.path == PROBE_PATH else self._serve_office)(channel)
                return
            match await channel.receive(peers.DECODER):
                case peers.Join() as join if channel.peer.role == "server":
                    await self.tier.welcome(channel, join)
                case peers.Get() as request:
                    await peers.send_files(channel, await self.copies.serve(request))
                case peers.AskStatus():
                    channel.send(peers.TellStatus(self.tier.notices.status))

    async def _serve_office(self, channel: Channel) -> None:
        job, servers = self.watch.job, list(self.watch.roster.servers.values())
        # An office is never told a path to read.
        name = "" if Path(job.model.name).is_absolute() else job.model.name
        told = replace(job, model=replace(job.model, name=name), local=Local())
        channel.send(m.Settings(told, self.model, servers, self.watch.head.resumed_at))
        match await channel.receive(FROM_CLIENT):
            case m.Hello() as hello:
                await self._take_on(channel, hello, job)
            case m.Fetch():
                await self._send_weights(channel)
            case m.Leave():
                with suppress(RegistryUnavailable):
                    await asyncio.to_thread(self.watch.server.roster.leave, channel.peer.name)
                    self._channels.pop(channel, None)  # so that the answer is not cut off
                    channel.send(m.Refused("this office has left the job."))

    async def _take_on(self, channel: Channel, hello: m.Hello, job: Job) -> None:
        """With no answer, the office tries another server."""
        came_early = self.membership.member is None
        with suppress(TimeoutError):
            await asyncio.wait_for(self.membership.wait(), HELLO_WAITS_SECONDS)
        member, final = self.membership.member, self.watch.head.final
        if member is None:
            if final is not None and final.ending:
                channel.send(m.Ended(final.ending))
        elif came_early and hello.home in self.membership.other_addresses:
            # After an outage, the offices wait at whichever servers were first to listen.
            channel.send(m.Redirect(hello.home))
        elif member.job == job:
            await member.serve(channel, hello)

    async def _send_weights(self, channel: Channel) -> None:
        head = self.watch.head
        if head.final is None or not head.checkpoints:
            channel.send(
                m.Refused("the job has no finished model yet. Try again when it has ended.")
            )
        elif files := await self.copies.lend(head.checkpoints[-1].reference, ()):
            number, data = head.checkpoints[-1].reference.number, files[WEIGHTS_FILE]
            for start in range(0, len(data) + 1, PIECE_BYTES):  # a short piece marks the end
                await channel.send_and_wait(m.Weights(number, data[start : start + PIECE_BYTES]))

    async def keep_looking(self) -> NoReturn:
        """Follows the registry, and ends the connections of anyone who has been revoked."""
        while True:
            await asyncio.sleep(1)
            began = time.monotonic()
            with suppress(RegistryUnavailable):
                await self.watch.look()
                self.membership.announce()
                roster = self.watch.roster
                if not roster.allows(self.watch.server.credentials.identity):
                    raise UserError(
                        "this server was revoked or invited again. Use its newest invite."
                    )
                for channel, since in self._channels.items():
                    if since < began and not roster.allows(channel.peer):
                        channel.close("no longer a member")

    async def keep_reporting(self) -> NoReturn:
        logged_at = 0.0
        while True:
            await asyncio.sleep(1)
            for channel in [each for each in self._channels if each.closed]:
                del self._channels[channel]
                self._client_bytes += _client_traffic(channel)
            if self.membership.member is not None:
                self._load = self.membership.member.report(self._wire_bytes(), self._memory())
            if time.monotonic() - logged_at > LOAD_EVENT_SECONDS and self.watch.head.final is None:
                logged_at = time.monotonic()
                self._lanes_memory = await asyncio.to_thread(lambda: self._lanes.own_memory)
                self.log_load()

    async def keep_copies(self) -> NoReturn:
        while True:
            await asyncio.sleep(2)
            await self.copies.tend(self.watch.head.checkpoints, list(self.tier.links.values()))

    def log_load(self) -> None:
        self._write_event(
            "load",
            wire_bytes=self._wire_bytes(),
            rss_bytes=self._memory(),
            held_bytes=self._load.held_bytes,
            peak_held_bytes=self._load.peak_held_bytes,
            busy_share=round(self._load.busy_share, 3),
            seconds_per_micro_batch=round(self._load.seconds_per_micro_batch, 6),
        )

    def _memory(self) -> int:
        return int(psutil.Process().memory_info().rss) + self._lanes_memory

    def _wire_bytes(self) -> int:
        return self._client_bytes + sum(map(_client_traffic, self._channels))

    def _track(self, channel: Channel) -> None:
        self._channels[channel] = time.monotonic()

    def _write_event(self, event: str, **fields: object) -> None:
        self.log.write(event, self.watch.head.generation, **fields)
        self.log.flush()


def _client_traffic(channel: Channel) -> int:
    return channel.bytes_sent + channel.bytes_received if channel.peer.role == "client" else 0
