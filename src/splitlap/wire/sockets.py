"""TCP: addresses, socket options, and the way out through an HTTP proxy."""

import asyncio
import contextlib
import functools
import logging
import secrets
import socket
from typing import Any
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass

from websockets.exceptions import InvalidProxy
from websockets.proxy import Proxy, parse_proxy, prepare_connect_request
from websockets.uri import WebSocketURI

from splitlap.errors import UserError
from splitlap.host import WITHOUT_BBR, limit_unsent, use_bbr

# What the kernel may hold beyond the bytes in flight. The rest waits where it can be counted.
UNSENT_BYTES = 128 * 1024
MAX_PROXY_REPLY = 16 * 1024
NEXT_ADDRESS_SECONDS = 0.25
OWN_ADDRESS_SECONDS = 3.0
OWN_NAME_ADDRESS = "127.0.1.1"
ENVIRONMENT_PROXY = "environment"  # in place of a URL: as https_proxy and no_proxy say

log = logging.getLogger(__name__)


def split_address(address: str) -> tuple[str, int]:
    with contextlib.suppress(ValueError):
        parts = urlsplit(f"//{address}")
        plain = parts.netloc == address and address.isprintable() and not {" ", "@"} & {*address}
        if plain and parts.hostname and parts.port:
            return parts.hostname.encode("idna").decode(), parts.port
    raise UserError(f"{address!r} is not an address. Write HOST:PORT, such as 10.0.0.5:443.")


def check_proxy(url: str) -> Proxy:
    with contextlib.suppress(InvalidProxy, ValueError):
        proxy = parse_proxy(url)
        if proxy.scheme == "http" and " " not in proxy.host:
            return proxy
    # The URL is not repeated, since it may hold a password.
    raise UserError("the proxy's URL is not usable. Write http://[USER:PASSWORD@]HOST:PORT.")


@functools.cache
def bbr_available() -> bool:
    try:
        with socket.socket() as probe:
            use_bbr(probe)
    except (OSError, AttributeError):
        if WITHOUT_BBR:
            log.warning(WITHOUT_BBR)
        return False
    return True


def tune(sock: socket.socket) -> None:
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    limit_unsent(sock, UNSENT_BYTES)
    if bbr_available():
        use_bbr(sock)


async def leads_here(address: str, listen: str) -> bool:
    """Whether a call to `address` reaches this process, if it listens at `listen`."""
    token = secrets.token_bytes(16)

    def answer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(token)
        writer.close()

    with contextlib.suppress(OSError, EOFError):
        host, port = split_address(listen)
        door = await asyncio.start_server(answer, await host_to_bind(host), port)
        with contextlib.closing(door):
            async with asyncio.timeout(OWN_ADDRESS_SECONDS):
                reader, writer = await asyncio.open_connection(*split_address(address))
                with contextlib.closing(writer):
                    return await reader.readexactly(len(token)) == token
    return False


async def host_to_bind(host: str) -> str:
    """Debian maps a machine's own name to an address that no other can reach. That means all."""
    found = await asyncio.get_running_loop().getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    is_own_name = host != OWN_NAME_ADDRESS and OWN_NAME_ADDRESS in {x[-1][0] for x in found}
    return "" if is_own_name else host


def proxy_for(host: str, port: int, proxy_url: str | None) -> Proxy | None:
    if proxy_url == ENVIRONMENT_PROXY:
        proxy_url = None if proxy_bypass(f"{host}:{port}") else getproxies().get("https")
        if proxy_url and "://" not in proxy_url:  # as curl and the hub's client read it
            proxy_url = f"http://{proxy_url}"
    return None if proxy_url is None else check_proxy(proxy_url)


async def open_socket(target: WebSocketURI, proxy_url: str | None) -> socket.socket:
    """A connected socket whose next byte goes to `target`."""
    if (proxy := proxy_for(target.host, target.port, proxy_url)) is None:
        return await _connect(target.host, target.port)
    try:
        sock = await _connect(proxy.host, proxy.port)
    except OSError as error:
        raise ConnectionError(f"the proxy cannot be reached ({error})") from error
    try:
        await _tunnel(sock, prepare_connect_request(proxy, target, None))
    except BaseException:
        sock.close()
        raise
    return sock


async def _connect(host: str, port: int) -> socket.socket:
    """Happy Eyeballs (RFC 8305): an address that is silent does not hold up the next.

    uvloop lacks asyncio's option for it, whose race also leaves tasks behind when it is cancelled.
    """
    loop = asyncio.get_running_loop()

    async def attempt(family: int, address: Any) -> socket.socket:
        sock = socket.socket(family)
        try:
            sock.setblocking(False)
            await loop.sock_connect(sock, address)
        except BaseException:
            sock.close()
            raise
        return sock

    found = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    untried = [(family, address) for family, *_, address in found]
    racing: set[asyncio.Task[socket.socket]] = set()
    error: BaseException | None = None
    try:
        while untried or racing:
            if untried:
                racing.add(asyncio.create_task(attempt(*untried.pop(0))))
            done, _ = await asyncio.wait(
                racing, timeout=NEXT_ADDRESS_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                racing.remove(task)
                if not (error := task.exception()):
                    return task.result()
        raise error or ConnectionError()
    finally:
        for task in racing:
            if not (task.cancel() or task.cancelled() or task.exception()):
                task.result().close()


async def _tunnel(sock: socket.socket, request: bytes) -> None:
    loop = asyncio.get_running_loop()
    await loop.sock_sendall(sock, request)
    reply = b""
    while b"\r\n\r\n" not in reply:  # nothing follows the reply: in TLS the dialler speaks first
        more = await loop.sock_recv(sock, MAX_PROXY_REPLY)
        reply += more
        if not more or len(reply) > MAX_PROXY_REPLY:
            raise ConnectionError("the proxy did not answer in HTTP")
    status = reply.partition(b"\r\n")[0].partition(b" ")[2].decode("latin-1")
    if not status.startswith("2"):
        raise ConnectionError(f"the proxy answered {status[:80]!r}")
