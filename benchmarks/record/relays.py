"""Relays on loopback, which delay, stall or break the links to a server or the registry."""

import asyncio
import os
import re
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import randint

HOST = "127.0.0.1"
_reserved: list[socket.socket] = []


def free_port() -> int:
    """Returns a port below the ephemeral ones, which stays reserved while its node is down."""
    while True:
        holder = socket.socket()
        try:
            holder.bind((HOST, randint(20000, 29999)))
        except OSError:
            holder.close()
            continue
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        _reserved.append(holder)
        return holder.getsockname()[1]


class Relays:
    """A link stalls, as a cut cable does, while `cut` has one of its ends, or both as a pair."""

    def __init__(self, pids: Callable[[], dict[int, str]]) -> None:
        self.cut: set[frozenset[str]] = set()
        self.delays: dict[str, float] = {}  # each way, by the node that dials
        self._pids = pids
        self._links: dict[tuple[asyncio.StreamWriter, ...], frozenset[str]] = {}
        self._loop = asyncio.new_event_loop()
        self._loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def in_front_of(self, node: str, port: int) -> int:
        front = free_port()
        server = asyncio.start_server(
            lambda *ends: self._serve(node, port, *ends), HOST, front, reuse_address=True
        )
        asyncio.run_coroutine_threadsafe(server, self._loop).result()
        return front

    def reset(self, chooses: Callable[[frozenset[str]], bool]) -> None:
        for writers, ends in list(self._links.items()):
            for writer in writers if chooses(ends) else ():
                self._loop.call_soon_threadsafe(writer.transport.abort)

    def _dialler(self, writer: asyncio.StreamWriter) -> str:
        """Finds the node that has the other end of this connection."""
        ends = (f"0100007F:{writer.get_extra_info(x)[1]:04X}" for x in ("peername", "sockname"))
        found = re.search(
            " ".join(ends) + r"(?: +\S+){6} +(\d+)", Path("/proc/net/tcp").read_text()
        )
        for pid, node in self._pids().items() if found else ():
            for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
                with suppress(OSError):
                    if os.readlink(descriptor) == f"socket:[{found[1]}]":
                        return node
        return "operator"

    async def _while_cut(self, ends: frozenset[str]) -> None:
        while any(each <= ends for each in list(self.cut)):
            await asyncio.sleep(0.05)

    async def _serve(
        self, node: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        dialler = await asyncio.to_thread(self._dialler, writer)
        ends, delay = frozenset((dialler, node)), self.delays.get(dialler, 0)
        await self._while_cut(ends)
        try:
            far_reader, far_writer = await asyncio.open_connection(HOST, port)
        except OSError:
            writer.transport.abort()
            return
        self._links[writer, far_writer] = ends
        await asyncio.gather(
            self._carry(reader, far_writer, ends, delay),
            self._carry(far_reader, writer, ends, delay),
        )
        del self._links[writer, far_writer]

    async def _carry(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        ends: frozenset[str],
        delay: float,
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(64)

        async def take() -> None:
            with suppress(OSError):
                while data := await reader.read(2**18):
                    await queue.put((self._loop.time() + delay, data))
            await queue.put((0, b""))

        taking = asyncio.create_task(take())
        with suppress(OSError):
            while True:
                due, data = await queue.get()
                await asyncio.sleep(due - self._loop.time())
                await self._while_cut(ends)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        taking.cancel()
        writer.close()
