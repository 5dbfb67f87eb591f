"""The stream shaper's relay process: an HTTP CONNECT proxy for each of its clients."""

import asyncio
import os
import re
import socket
import sys
import time
from contextlib import closing, suppress

import msgspec
import uvloop

from splitlap.lab.network.links import Line, LinkSettings

# Small, so that bytes wait at the sender, as they do behind a real slow link.
BUFFER_BYTES = 32 * 1024
FORGOTTEN_SECONDS = 120  # both ends have given up long before
CONNECT = re.compile(rb"CONNECT ([\d.]+):(\d{1,5}) HTTP/1\.[01]\r\n")


class Plan(msgspec.Struct):
    links: dict[str, LinkSettings]
    servers: list[str]
    seed: int


class Lane:
    """One direction of a client's link."""

    def __init__(self, link: LinkSettings, seed: str) -> None:
        self.line = Line(link, seed)
        self.open = asyncio.Event()
        self.open.set()


class Flow:
    """One direction of one connection."""

    def __init__(self, lane: Lane, remembered: asyncio.Event) -> None:
        self._lane = lane
        self._remembered = remembered
        self._chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
        self._held_bytes = 0
        self._delivered = asyncio.Event()

    async def take(self, reader: asyncio.StreamReader) -> None:
        line = self._lane.line
        with suppress(OSError):
            while chunk := await reader.read(line.chunk_bytes):
                await self._passable()
                self._chunks.put_nowait((line.send(time.monotonic(), len(chunk)), chunk))
                self._held_bytes += len(chunk)
                await sleep_until(line.ready_at())
                while self._held_bytes > line.window_bytes:
                    self._delivered.clear()
                    await self._delivered.wait()
        self._chunks.put_nowait((line.send(time.monotonic(), 1), b""))

    async def deliver(self, writer: asyncio.StreamWriter) -> None:
        """Returns when the sender's close has arrived."""
        while True:
            arrival, chunk = await self._chunks.get()
            await sleep_until(arrival)
            await self._passable()
            if not chunk:
                return
            # If the receiver is gone, its last words and its close are still on their way back.
            if not writer.is_closing():
                with suppress(OSError):
                    writer.write(chunk)
                    await writer.drain()
            self._held_bytes -= len(chunk)
            self._delivered.set()

    async def _passable(self) -> None:
        await self._lane.open.wait()
        await self._remembered.wait()


class Proxy:
    """One client's link."""

    def __init__(self, name: str, plan: Plan) -> None:
        self._out = Lane(plan.links[name], f"{plan.seed} {name} out")
        self._in = Lane(plan.links[name], f"{plan.seed} {name} in")
        self._servers = plan.servers
        self._remembered = asyncio.Event()
        self._remembered.set()

    async def listen(self) -> int:
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        self._server = await asyncio.start_server(self._serve, sock=listener, limit=BUFFER_BYTES)
        return int(listener.getsockname()[1])

    def obey(self, action: str) -> None:
        if action in ("cut-both", "cut-in"):
            self._in.open.clear()
        if action in ("cut-both", "cut-out"):
            self._out.open.clear()
        if action == "heal":
            self._in.open.set()
            self._out.open.set()
        if action == "forget":
            self._remembered.clear()
            # Else the garbage collector would close those connections, at any time and noisily.
            asyncio.get_running_loop().call_later(FORGOTTEN_SECONDS, self._remembered.set)
            self._remembered = asyncio.Event()
            self._remembered.set()

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        remembered = self._remembered
        with closing(writer), suppress(OSError, EOFError, asyncio.LimitOverrunError):
            target = CONNECT.match(await reader.readuntil(b"\r\n\r\n"))
            if not target or target[1].decode() not in self._servers or int(target[2]) > 65535:
                writer.write(b"HTTP/1.1 403 Not a server of this run\r\n\r\n")
                return
            for lane in (self._out, self._in):  # TCP's handshake
                await lane.open.wait()
                await sleep_until(lane.line.send(time.monotonic(), 1))
            try:
                far_reader, far_writer = await _connect(target[1].decode(), int(target[2]))
            except OSError:
                writer.write(b"HTTP/1.1 502 The server refused the connection\r\n\r\n")
                return
            with closing(far_writer):
                writer.write(b"HTTP/1.1 200 Connected\r\n\r\n")
                up, down = Flow(self._out, remembered), Flow(self._in, remembered)
                takers = [up.take(reader), down.take(far_reader)]
                deliveries = [up.deliver(far_writer), down.deliver(writer)]
                tasks = [asyncio.create_task(work) for work in takers + deliveries]
                await asyncio.wait(tasks[len(takers) :], return_when=asyncio.FIRST_COMPLETED)
                for task in tasks:
                    task.cancel()


async def sleep_until(moment: float) -> None:
    # The loop's timers count whole milliseconds, and may fire early.
    while (left := moment - time.monotonic()) > 0:
        await asyncio.sleep(max(left, 0.001))


async def _connect(host: str, port: int) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    reader, writer = await asyncio.open_connection(host, port, limit=BUFFER_BYTES)
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    return reader, writer


async def _obey_commands() -> None:
    commands = asyncio.StreamReader(limit=2**24)
    protocol = asyncio.StreamReaderProtocol(commands)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    plan = msgspec.json.decode(await commands.readline(), type=Plan)
    proxies = [Proxy(name, plan) for name in plan.links]
    print(*[await proxy.listen() for proxy in proxies], flush=True)
    async for command in commands:
        action, index = command.decode().split()
        proxies[int(index)].obey(action)
        print("done", flush=True)


async def _main(parent: int) -> None:
    obeying = asyncio.create_task(_obey_commands())
    while os.getppid() == parent and not obeying.done():
        await asyncio.wait([obeying], timeout=0.2)
    os._exit(0)  # the open connections need no goodbye


if __name__ == "__main__":
    uvloop.run(_main(int(sys.argv[1])))
