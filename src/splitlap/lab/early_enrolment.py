"""Enrols a run's offices over their own links, before there are nodes. It needs no torch."""

import asyncio
import threading
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from splitlap.client.enrol import enrol
from splitlap.lab.network import enter
from splitlap.server.enrol import open_server, serve
from splitlap.wire.connect import HANDSHAKE_SECONDS
from splitlap.wire.sockets import split_address

AT_ONCE = 128  # with more, few would be through when this is cut short


class Invited(msgspec.Struct):
    invite: str
    namespace: str | None
    proxy: str | None = None


class Enrolment(msgspec.Struct):
    servers: list[Invited]
    offices: dict[str, Invited]  # by folder


def enrol_offices(words: list[str]) -> int:
    """A thread for each node, since a namespace is a thread's."""
    enrolment = msgspec.json.decode(words[0], type=Enrolment)
    for server in enrolment.servers:
        threading.Thread(target=_run_as, args=[server, _answer(server)], daemon=True).start()
    with ThreadPoolExecutor(AT_ONCE) as threads:
        for folder, office in enrolment.offices.items():
            threads.submit(_run_as, office, enrol(Path(office.invite), Path(folder), office.proxy))
    return 0


def _run_as(node: Invited, work: Coroutine[Any, Any, Any]) -> None:
    enter(node.namespace)
    uvloop.run(work)


async def _answer(server: Invited) -> None:
    """A server's door with nothing behind it."""
    identity = open_server(Path(server.invite))
    host, port = split_address(identity.address)
    await serve(identity, host, port, lambda _: asyncio.sleep(0), lambda _: HANDSHAKE_SECONDS)
    await asyncio.Event().wait()
