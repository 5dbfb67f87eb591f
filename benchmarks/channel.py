"""What a connection costs a server: splitlap's channel beside the stock `websockets` server.

Both echo the same msgpack messages over the same TLS contexts on uvloop, in a process of their own.
Run: python benchmarks/channel.py
"""

import asyncio
import multiprocessing
import os
from contextlib import suppress

import msgspec
import psutil
import uvloop
from websockets.asyncio.client import connect
from websockets.asyncio.server import serve
from websockets.exceptions import ConnectionClosed

from splitlap.wire.connect import dial, listen
from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials

HOST = "127.0.0.1"
CONNECTIONS, TALKING, WINDOW, ROUNDS, SIZE = 400, 25, 2, 400, 10_000


class Payload(msgspec.Struct):
    data: bytes


DECODER = msgspec.msgpack.Decoder(Payload)
ROOT = Authority.create()
SERVER = SelfIssuedCredentials(ROOT.text, ROOT, Identity("server", "server", "1"))
CLIENT = SelfIssuedCredentials(ROOT.text, ROOT, Identity("client", "client", "2"))


class Ours:
    async def serve(self):
        async def echo(channel):
            while True:
                channel.send(await channel.receive(DECODER))

        self.listener = await listen(HOST, 0, SERVER, echo, lambda _: 30)
        return self.listener.port

    async def dial(self, port):
        return await dial(f"{HOST}:{port}", CLIENT, silence=30)

    async def exchange(self, channel, payload):
        for _ in range(WINDOW):
            channel.send(payload)
        return [await channel.receive(DECODER) for _ in range(WINDOW)]


class Stock:
    async def serve(self):
        async def echo(connection):
            with suppress(ConnectionClosed):
                async for data in connection:
                    await connection.send(msgspec.msgpack.encode(DECODER.decode(data)))

        context = SERVER.context(listening=True)
        self.server = await serve(echo, HOST, 0, ssl=context, compression=None)
        return self.server.sockets[0].getsockname()[1]

    async def dial(self, port):
        context = CLIENT.context(listening=False)
        return await connect(f"wss://{HOST}:{port}", ssl=context, compression=None, proxy=None)

    async def exchange(self, connection, payload):
        for _ in range(WINDOW):
            await connection.send(msgspec.msgpack.encode(payload))
        return [DECODER.decode(await connection.recv()) for _ in range(WINDOW)]


async def run_server(transport, ports):
    ports.put(await transport.serve())
    await asyncio.Event().wait()


async def measure(transport, port, server):
    def cpu():
        return sum(server.cpu_times()[:2])

    async def talk(connection, rounds):
        for _ in range(rounds):
            assert await transport.exchange(connection, payload) == [payload] * WINDOW

    payload, memory, start = Payload(os.urandom(SIZE)), server.memory_info().rss, cpu()
    connections = [await transport.dial(port) for _ in range(CONNECTIONS)]
    handshake = (cpu() - start) / CONNECTIONS
    await asyncio.gather(*(talk(connection, 1) for connection in connections))
    memory, start = (server.memory_info().rss - memory) / CONNECTIONS, cpu()
    await asyncio.gather(*(talk(connection, ROUNDS) for connection in connections[:TALKING]))
    message = (cpu() - start) / (TALKING * ROUNDS * WINDOW * 2)
    print(
        f"{type(transport).__name__:5}  {message * 1e6:.0f} us a message  "
        f"{handshake * 1e3:.1f} ms a handshake  {memory / 1024:.0f} KiB a connection",
        flush=True,
    )


def compete(transport):
    fork = multiprocessing.get_context("fork")
    ports = fork.SimpleQueue()
    server = fork.Process(target=lambda: uvloop.run(run_server(transport, ports)))
    server.start()
    port, watched = ports.get(), psutil.Process(server.pid)
    client = fork.Process(target=lambda: uvloop.run(measure(transport, port, watched)))
    client.start()
    client.join()
    server.kill()
    server.join()


if __name__ == "__main__":
    for _ in range(3):
        compete(Ours())
        compete(Stock())
