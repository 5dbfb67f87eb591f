"""Small clusters and real loopback connections for the channel and enrolment tests."""

import asyncio
import functools
import secrets
from contextlib import asynccontextmanager, suppress
from datetime import timedelta
from unittest.mock import patch

import msgspec
import uvloop

from splitlap.wire import credentials as credentials_module
from splitlap.wire.connect import dial, listen
from splitlap.wire.credentials import Authority, Credentials, Identity, key_to_text, new_key

HOST = "127.0.0.1"
HANG_SECONDS = 280  # just short of pytest's own limit
ROOT = Authority.create()


class Note(msgspec.Struct):
    data: bytes = b""
    numbers: list[int] = []


NOTE = msgspec.msgpack.Decoder(Note)


def on_both_loops(test):
    @functools.wraps(test)
    def run(*args, **kwargs):
        for runner in (asyncio.run, uvloop.run):
            runner(_strictly(test(*args, **kwargs)))

    return run


def on_uvloop(test):
    @functools.wraps(test)
    def run(*args, **kwargs):
        uvloop.run(_strictly(test(*args, **kwargs)))

    return run


async def _strictly(coroutine):
    """Fails a test that hangs, or in which a callback raised."""
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    await asyncio.wait_for(coroutine, HANG_SECONDS)
    assert not errors


def identity(role, name="node"):
    return Identity(role, name, secrets.token_hex(16))


def credentials_for(who, authority=ROOT, root=ROOT):
    key = new_key()
    return Credentials(root.text, key_to_text(key), authority.issue(who, key.public_key()))


SERVER = credentials_for(identity("server", "server-0"))
CLIENT = credentials_for(identity("client", "office"))


def shift_clock(monkeypatch, days):
    """Moves the clock that issues and renews certificates. TLS still checks by the real one."""
    real = credentials_module.datetime.now(credentials_module.UTC)
    monkeypatch.setattr(credentials_module, "now", lambda: real + timedelta(days=days))


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


@asynccontextmanager
async def listening(credentials=SERVER, silence=30.0):
    """Yields the address, and a queue of the channels that were accepted."""
    accepted = asyncio.Queue()

    async def hold(channel):
        accepted.put_nowait(channel)
        await asyncio.Event().wait()

    listener = await listen(HOST, 0, credentials, hold, lambda _: silence)
    try:
        yield f"{HOST}:{listener.port}", accepted
    finally:
        listener.close()


@asynccontextmanager
async def pair(silence=30.0, **options):
    """Yields the dialling end and the listening end."""
    async with listening(silence=silence) as (address, accepted):
        # A short silence is for the channel. On a busy machine the handshake would not fit in it.
        with patch.object(asyncio, "timeout", lambda _: asyncio.timeout_at(None)):
            near = await dial(address, CLIENT, silence=silence, **options)
        try:
            yield near, await accepted.get()
        finally:
            near.close()


class Proxy:
    """An HTTP CONNECT proxy that can be slow or go mute, and keeps what it carried."""

    def __init__(self, bytes_per_second=None, status="200 OK"):
        self.bytes_per_second = bytes_per_second
        self.status = status
        self.mute = False
        self.requests = []
        self.carried = bytearray()

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._serve, HOST, 0)
        self.url = f"http://{HOST}:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self._server.close()

    async def _serve(self, reader, writer):
        self.requests.append(await reader.readuntil(b"\r\n\r\n"))
        port = int(self.requests[-1].split()[1].rpartition(b":")[2])
        far_reader, far_writer = await asyncio.open_connection(HOST, port)
        writer.write(f"HTTP/1.1 {self.status}\r\n\r\n".encode())
        with suppress(asyncio.CancelledError):
            await asyncio.gather(self._carry(reader, far_writer), self._carry(far_reader, writer))

    async def _carry(self, reader, writer):
        with suppress(OSError, RuntimeError):
            while data := await reader.read(1400):
                if self.bytes_per_second:
                    await asyncio.sleep(len(data) / self.bytes_per_second)
                if not self.mute:
                    self.carried += data
                    writer.write(data)
        if not self.mute:
            writer.close()
