"""Dialling and listening: TCP, then mutual TLS, then the WebSocket handshake, one trip each."""

import asyncio
import errno
import logging
import math
import re
import socket
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from http import HTTPStatus
from importlib.metadata import version
from typing import NamedTuple

from websockets.client import ClientProtocol
from websockets.datastructures import Headers
from websockets.http11 import Request, Response
from websockets.protocol import Protocol
from websockets.server import ServerProtocol
from websockets.uri import WebSocketURI

from splitlap.errors import RunError, UserError
from splitlap.host import allow_most_open_files
from splitlap.protocol.rollout import can_train_beside
from splitlap.service.upgrader import REPORT, last_report
from splitlap.wire.braid import LEAST_RTT, Braid
from splitlap.wire.channel import (
    FRAGMENT_BYTES,
    LARGEST_FRAGMENT_BYTES,
    Channel,
    ChannelClosed,
    Terms,
)
from splitlap.wire.credentials import Credentials, Identity
from splitlap.wire.pipe import Pipe
from splitlap.wire.sockets import bbr_available, host_to_bind, open_socket, split_address
from splitlap.wire.strands import Braids
from splitlap.wire.tls import TlsStream

PROTOCOL_VERSION = 6
TIER_PROTOCOL_VERSION = 8  # between servers, so that they can change without every office
RELEASE = version("splitlap")
HANDSHAKE_SECONDS = 30.0
MAX_HANDSHAKE_BYTES = 32 * 1024  # then reading waits until there is a channel
MAX_HANDSHAKES = 2048  # beyond this many at once, the oldest gives way

_VERSION, _SILENCE, _RATE = "Splitlap-Version", "Splitlap-Silence", "Splitlap-Rate"
_BRAID, _STRAND = "Splitlap-Braid", "Splitlap-Strand"
_RELEASE, _TIMER, _FRAGMENT = "Splitlap-Release", "Splitlap-Timer", "Splitlap-Fragment"
_OTHER_PROTOCOL = "the server speaks protocol"  # every release begins that refusal so
_SIZES = (None, LARGEST_FRAGMENT_BYTES)  # the channel limits whole messages itself


class NoAddressYet(RunError):
    """A resolver or an interface may be late, and a node that exits 2 is not restarted."""


class Caller(NamedTuple):
    address: str
    peer: Identity | None  # TLS does not say whose certificate it has refused
    release: str = ""
    expires_at: float = 0
    path: str = "/"
    timer: str = ""  # what its upgrade timer last reported


Note = Callable[[Caller, str], None]  # with the reason, if it is refused
Handler = Callable[[Channel], Awaitable[None]]
Admit = Callable[[Identity, str, str], Awaitable[None]]  # with its issuer's serial, and the path

log = logging.getLogger(__name__)
_library_log = log.getChild("websockets")
_library_log.setLevel(logging.WARNING)  # at DEBUG it would print the tensors


async def dial(
    address: str,
    credentials: Credentials,
    *,
    silence: float,
    proxy: str | None = None,
    max_mbps: float | None = None,
    path: str = "/",
) -> Channel:
    """Connects to a server of this cluster. Each step may take `silence` seconds."""
    rate = max_mbps * 1e6 / 8 if max_mbps else math.inf
    asked = {} if bbr_available() else {_BRAID: "wanted"}
    opening, terms = await _call(address, credentials, silence, proxy, rate, path, asked)

    async def open_strand() -> TlsStream:
        joining = {_STRAND: opening.braid}
        return (await _call(address, credentials, silence, proxy, rate, path, joining))[0].stream

    if asked and opening.braid and opening.stream.handshake_rtt >= LEAST_RTT:
        opening.require_open()
        Braid(opening.stream, open_strand)
    return opening.channel(terms)


async def dial_pipe(address: str, credentials: Credentials, seconds: float, path: str) -> Pipe:
    """The server must detach its end as soon as it has the channel."""
    opening, terms = await _call(address, credentials, seconds, None, math.inf, path, {})
    return opening.pipe(terms)


async def _call(
    address: str,
    credentials: Credentials,
    silence: float,
    proxy: str | None,
    rate: float,
    path: str,
    headers: dict[str, str],
) -> tuple["_Opening", Terms]:
    host, port = split_address(address)
    uri = WebSocketURI(True, host, port, path, "")
    websocket = ClientProtocol(uri, max_size=_SIZES, logger=_library_log)
    try:
        stream = TlsStream(credentials.context(listening=False), host)
        opening = _Opening(stream, websocket)
        async with asyncio.timeout(silence):
            sock = await open_socket(uri, proxy)
        await asyncio.get_running_loop().create_connection(lambda: stream, sock=sock)
    except OSError as error:
        raise ChannelClosed(f"cannot reach {address}: {str(error) or 'no answer'}") from error
    try:
        peer = await opening.peer(silence)
        if peer.role != "server":
            raise ChannelClosed(f"{address} is not a server")
        if peer.serial in credentials.revoked:
            raise ChannelClosed(f"the server at {address} has been revoked")
        request = websocket.connect()
        request.headers.update({_VERSION: _version(credentials.identity), _SILENCE: str(silence)})
        request.headers.update({_RATE: str(rate), _RELEASE: RELEASE, _TIMER: last_report()})
        request.headers.update(headers)
        request.headers[_FRAGMENT] = str(LARGEST_FRAGMENT_BYTES)
        websocket.send_request(request)
        opening.write()
        response = await opening.head(silence)
        assert isinstance(response, Response)
        if websocket.handshake_exc is not None:
            text = bytes(response.body[:500]).decode(errors="replace")
            reason = text if text.isprintable() else repr(text)
            if reason.startswith(_OTHER_PROTOCOL):
                raise ChannelClosed(reason, refused=True, release=_release(response.headers))
            raise ChannelClosed(reason, refused=response.status_code == HTTPStatus.FORBIDDEN)
        theirs = _release(response.headers)
        if credentials.identity.role == "server" and _is_outdated_server(peer, theirs):
            raise ChannelClosed(f"the server at {address} has release {theirs}. Upgrade it too")
        peer_silence = _number(response.headers, _SILENCE)
        opening.braid = _secret(response.headers, _BRAID)
        is_office = credentials.identity.role == "client"
        largest = _largest_fragment(response.headers)
        return opening, Terms(peer, path, silence, peer_silence, rate, is_office, "", largest)
    except BaseException:
        stream.close(ChannelClosed("the handshake failed"))
        raise


async def listen(
    host: str,
    port: int,
    credentials: Credentials,
    handler: Handler,
    silence: Callable[[Identity], float],
    admit: Admit | None = None,
    note: Note = lambda caller, refusal: None,
    is_too_old: Callable[[Caller], bool] = lambda caller: False,
) -> "Listener":
    """Runs `handler` for each peer. `admit` turns one away by raising ChannelClosed."""
    listener = Listener(credentials, handler, silence, admit, note, is_too_old)
    await listener.bind(host, port)
    return listener


class Listener:
    port: int
    _server: asyncio.Server

    def __init__(
        self,
        credentials: Credentials,
        handler: Handler,
        silence: Callable[[Identity], float],
        admit: Admit | None,
        note: Note,
        is_too_old: Callable[[Caller], bool],
    ) -> None:
        self._credentials = credentials
        self._handler = handler
        self._silence = silence
        self._admit, self._note, self._is_too_old = admit, note, is_too_old
        self._tasks: set[asyncio.Task[None]] = set()
        self._strangers: dict[TlsStream, None] = {}  # oldest first
        # The other files are for members, checkpoints and the registry.
        self._most_strangers = min(MAX_HANDSHAKES, allow_most_open_files() // 4)
        self._braids = Braids(most_strands=allow_most_open_files() // 4)

    async def bind(self, host: str, port: int) -> None:
        self._credentials.context(listening=True)
        loop = asyncio.get_running_loop()
        try:
            bound = await host_to_bind(host)
            self._server = await loop.create_server(self._accept, bound, port, backlog=4096)
        except OSError as error:
            may_pass = isinstance(error, socket.gaierror) or error.errno == errno.EADDRNOTAVAIL
            raise (NoAddressYet if may_pass else UserError)(
                f"cannot listen on {host}:{port}: {error.strerror}. Stop what is using the port, "
                "or choose an address of this machine with --listen."
            ) from error
        self.port = self._server.sockets[0].getsockname()[1]

    def close(self) -> None:
        """Stops listening, and ends every connection and its handler."""
        self._server.close()
        for stream in self._strangers:
            stream.close(ChannelClosed("the server is stopping"))
        for task in self._tasks:
            task.cancel()

    def _accept(self) -> TlsStream:
        stream = TlsStream(self._credentials.context(listening=True))
        websocket = ServerProtocol(max_size=_SIZES, logger=_library_log)
        if len(self._strangers) >= self._most_strangers:
            oldest = next(iter(self._strangers))
            del self._strangers[oldest]
            oldest.close(ChannelClosed("too many handshakes at once"))
        self._strangers[stream] = None
        task = asyncio.create_task(self._serve(stream, websocket, _Opening(stream, websocket)))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return stream

    async def _serve(
        self, stream: TlsStream, websocket: ServerProtocol, opening: "_Opening"
    ) -> None:
        try:
            with ExitStack() as offers:
                try:
                    channel = await self._answer(stream, websocket, opening, offers)
                finally:
                    self._strangers.pop(stream, None)
                if channel is None:
                    return  # its braid has it now
                await self._handler(channel)
                await channel.finish()
        except ChannelClosed as closed:
            log.debug("connection of %r ended: %s", stream.peer, closed)
        except Exception:
            log.exception("the handler of %r failed", stream.peer)
        finally:
            if not opening.is_strand:
                stream.close(ChannelClosed("the server closed the connection"))

    async def _answer(
        self, stream: TlsStream, websocket: ServerProtocol, opening: "_Opening", offers: ExitStack
    ) -> Channel | None:
        """Returns None for a strand."""
        try:
            peer = await opening.peer(HANDSHAKE_SECONDS)
        except ChannelClosed as closed:
            if closed.by_date and not closed.refused:
                self._note(
                    Caller(stream.address, None), "its certificate or invite is out of date."
                )
            raise
        request = await opening.head(HANDSHAKE_SECONDS)
        assert isinstance(request, Request)
        if secret := _secret(request.headers, _STRAND):
            opening.require_open()
            self._braids.join(secret, stream)
            opening.is_strand = True
            response = websocket.accept(request)
            response.headers[_SILENCE] = str(HANDSHAKE_SECONDS)
            websocket.send_response(response)
            opening.write()
            websocket.parser.close()
            return None
        release = _release(request.headers)
        timer = next(filter(REPORT.fullmatch, request.headers.get_all(_TIMER)), "")
        caller = Caller(stream.address, peer, release, stream.peer_expires_at, request.path, timer)
        try:
            _require_our_version(request.headers, peer)
            if self._is_too_old(caller) or _is_outdated_server(peer, release):
                raise _needs_our_release(f"of release {RELEASE} and this node that of {release}")
            if self._admit:
                await self._admit(peer, stream.peer_issuer, request.path)
            peer_silence, rate = _number(request.headers, _SILENCE), _number(request.headers, _RATE)
            response = websocket.accept(request)
            self._note(caller, "")
        except ChannelClosed as closed:
            if closed.refused:
                self._note(caller, closed.reason)
            status = HTTPStatus.FORBIDDEN if closed.refused else HTTPStatus.SERVICE_UNAVAILABLE
            if closed.release:  # a caller gives up for good at FORBIDDEN
                status = HTTPStatus.UPGRADE_REQUIRED
            response = websocket.reject(status, closed.reason)
        opening.require_open()
        silence = self._silence(peer)
        response.headers.update({_SILENCE: str(silence), _RELEASE: RELEASE})
        if _BRAID in request.headers and peer.role == "client":
            response.headers[_BRAID] = offers.enter_context(self._braids.offering(stream))
        response.headers[_FRAGMENT] = str(LARGEST_FRAGMENT_BYTES)
        websocket.send_response(response)
        opening.write()
        if response.status_code != HTTPStatus.SWITCHING_PROTOCOLS:
            await opening.hang_up()
            raise ChannelClosed(bytes(response.body).decode())
        largest = _largest_fragment(request.headers)
        terms = Terms(peer, request.path, silence, peer_silence, rate, False, release, largest)
        return opening.channel(terms)


class _Opening:
    """A connection that is not a channel yet."""

    def __init__(self, stream: TlsStream, websocket: Protocol) -> None:
        self.stream = stream
        self._websocket = websocket
        self._changed = asyncio.Event()
        self._received = bytearray()
        self.braid, self.is_strand = "", False  # the secret by which strands join it
        stream.on_data = self._on_data
        stream.on_closed = lambda _: self._changed.set()

    async def peer(self, seconds: float) -> Identity:
        await self._until(lambda: self.stream.peer is not None, seconds)
        assert self.stream.peer is not None
        return self.stream.peer

    async def head(self, seconds: float) -> object:
        """The HTTP request or response. It is fed by lines, so that no frame is parsed early."""
        events: list[object] = []

        def parsed() -> bool:
            while self._received and not events:
                size = self._received.find(b"\n") + 1 or len(self._received)
                self._websocket.receive_data(self._received[:size])
                del self._received[:size]
                events.extend(self._websocket.events_received())
                if self._websocket.handshake_exc and not events:
                    raise ChannelClosed("the peer does not speak WebSocket")
            return bool(events)

        await self._until(parsed, seconds)
        return events[0]

    def write(self) -> None:
        self.stream.write(b"".join(self._websocket.data_to_send()))

    async def hang_up(self) -> None:
        """Lets the peer read a refusal and close first."""
        await self._until(lambda: self.stream.closed is not None, 5)

    def require_open(self) -> None:
        if closed := self.stream.closed:
            raise ChannelClosed(closed.reason, refused=closed.refused, by_date=closed.by_date)

    def channel(self, terms: Terms) -> Channel:
        if self.stream.closed is None:
            self.stream.transport.resume_reading()
        return Channel(self.stream, self._websocket, terms, bytes(self._received))

    def pipe(self, terms: Terms) -> Pipe:
        self.require_open()
        return Pipe(self.stream, terms.peer, bytes(self._received))

    def _on_data(self, data: bytes | memoryview) -> None:
        self._received += data
        if self._received and self.stream.bytes_received > MAX_HANDSHAKE_BYTES:
            self.stream.transport.pause_reading()
        self._changed.set()

    async def _until(self, ready: Callable[[], bool], seconds: float) -> None:
        try:
            async with asyncio.timeout(seconds):
                while not ready():
                    self.require_open()
                    self._changed.clear()
                    await self._changed.wait()
        except TimeoutError:
            raise ChannelClosed(f"no answer to the handshake in {seconds:g} s") from None


def _version(dialler: Identity) -> str:
    return str(TIER_PROTOCOL_VERSION if dialler.role == "server" else PROTOCOL_VERSION)


def _release(headers: Headers) -> str:
    said = ",".join(headers.get_all(_RELEASE)) or "0.1.0"  # which did not say
    return said if re.fullmatch(r"\d[\w.+!-]{0,39}", said) else "unknown"


def _is_outdated_server(peer: Identity, release: str) -> bool:
    return peer.role == "server" and not can_train_beside(release)


def _secret(headers: Headers, name: str) -> str:
    said = "".join(headers.get_all(name))
    return said if re.fullmatch("[0-9a-f]{32}", said) else ""


def _require_our_version(headers: Headers, dialler: Identity) -> None:
    ours, theirs = _version(dialler), ",".join(headers.get_all(_VERSION))
    if theirs != ours:
        raise _needs_our_release(f"{ours} and this node {theirs[:20]!r}")


def _needs_our_release(difference: str) -> ChannelClosed:
    return ChannelClosed(
        f"{_OTHER_PROTOCOL} {difference}. Install the same release of splitlap here, "
        f"which is {RELEASE}. Nothing saved is lost.",
        refused=True,
        release=RELEASE,
    )


def _largest_fragment(headers: Headers) -> float:
    """Release 0.4.0 does not say."""
    said = _number(headers, _FRAGMENT) if _FRAGMENT in headers else 0
    return min(max(FRAGMENT_BYTES, said), LARGEST_FRAGMENT_BYTES)


def _number(headers: Headers, name: str) -> float:
    """A duration or rate. The floor keeps a peer from making us spin."""
    try:
        return max(0.25, float(headers[name]))
    except (LookupError, ValueError):
        raise ChannelClosed(f"the handshake has no valid {name}") from None
