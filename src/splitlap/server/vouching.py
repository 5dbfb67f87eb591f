"""Gets another server's word for this one, for an office that can reach no other."""

import asyncio
import random
from asyncio.staggered import staggered_race
from collections.abc import Callable, Coroutine, Mapping
from contextlib import closing, suppress
from functools import partial
from typing import Any

import msgspec

from splitlap.server import peers
from splitlap.wire.channel import Channel
from splitlap.wire.connect import HANDSHAKE_SECONDS
from splitlap.wire.credentials import SelfIssuedCredentials
from splitlap.wire.revocation import VOUCHER_PATH, Challenge, Voucher, ask_voucher

ASK_NEXT_SECONDS = 0.25
_CHALLENGE = msgspec.msgpack.Decoder(Challenge)


async def vouch(
    channel: Channel,
    credentials: SelfIssuedCredentials,
    objection: Callable[[], Coroutine[Any, Any, str | None]],
) -> None:
    """Signs for the server that calls. The registry is read only once the challenge has come."""
    challenge = await channel.receive(_CHALLENGE)
    if not await objection():
        channel.send(Voucher.signed(credentials.authority, channel.peer.serial, challenge))


async def fetch_voucher(
    channel: Channel, credentials: SelfIssuedCredentials, servers: Mapping[str, str]
) -> None:
    """Passes an office's challenge on, and the first answer back. With none, it hangs up."""

    async def ask(name: str) -> Voucher:
        with closing(await peers.reach(servers[name], name, credentials, VOUCHER_PATH)) as link:
            return await ask_voucher(link, challenge)

    tries = [partial(ask, name) for name in servers if name != credentials.identity.name]
    random.shuffle(tries)
    with suppress(TimeoutError):
        async with asyncio.timeout(HANDSHAKE_SECONDS):
            challenge = await channel.receive(_CHALLENGE)
            if voucher := (await staggered_race(tries, ASK_NEXT_SECONDS))[0]:
                channel.send(voucher)
