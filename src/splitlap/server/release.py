"""Ends an office's session and keeps its connection, by the rules of `protocol/regrouping.py`."""

import asyncio

import msgspec

from splitlap.protocol import messages as m
from splitlap.protocol.regrouping import ANSWER_SECONDS
from splitlap.wire.channel import DEFAULT_LIMIT, Channel


class Release:
    def __init__(self, channel: Channel) -> None:
        self._channel, loop = channel, asyncio.get_running_loop()
        channel.send(m.Regroup())
        self._timer = loop.call_later(ANSWER_SECONDS, channel.close, "the servers are regrouping")

    async def skip_to_answer(self, decoder: msgspec.msgpack.Decoder[m.Message]) -> None:
        """Discards the old session's messages. Raises `ChannelClosed`."""
        while not isinstance(await self._channel.receive(decoder), m.Regroup):
            pass
        self._timer.cancel()
        self._channel.limit = DEFAULT_LIMIT
