"""An office's way to the servers: finds one that answers, and learns the job from it."""

import asyncio
import logging
import random
from dataclasses import dataclass
from pathlib import Path

import msgspec

from splitlap.client.enrol import enrol, remember_servers, renew_if_due
from splitlap.client.hours import Hours
from splitlap.errors import UserError
from splitlap.protocol import messages as m
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Credentials

FROM_SERVER: msgspec.msgpack.Decoder[m.Message] = msgspec.msgpack.Decoder(m.FromServer)
SILENCE_SECONDS = 10.0
LONGEST_PAUSE_SECONDS = 5.0

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class OfficeOptions:
    invite: Path
    folder: Path
    data: Path | None = None
    model: Path | None = None
    proxy: str | None = None
    max_mbps: float | None = None
    cores: int = 1
    hours: Hours = Hours()  # noqa: RUF009 (it is immutable)


class Dialler:
    def __init__(
        self, options: OfficeOptions, credentials: Credentials, servers: list[str]
    ) -> None:
        self.options, self.credentials, self.servers = options, credentials, servers
        self.name = credentials.identity.name
        self.home = servers[0]  # tried first after a good session, so that the spread is kept
        self.address = self.home
        self._untried = [self.home]
        self._failures = 0

    @classmethod
    async def open(cls, options: OfficeOptions) -> "Dialler":
        return cls(options, *await enrol(options.invite, options.folder, options.proxy))

    def served(self) -> None:
        """Call when a server has taken the office on. Otherwise the next call tries another."""
        self._failures = 0
        self._untried = list(dict.fromkeys([self.address, self.home]))[::-1]

    def redirect(self, address: str) -> None:
        self.home = address
        self._untried = [self.address, address]

    async def connect(self) -> tuple[Channel, m.Settings]:
        """Tries for as long as it takes. Raises `UserError` only if the office is refused."""
        while True:
            try:
                return await self.try_next()
            except ChannelClosed as closed:
                if self._failures == 2 * len(self.servers):
                    _log.warning("No server answers (%s). Trying on.", closed.reason)

    async def try_next(self) -> tuple[Channel, m.Settings]:
        options = self.options
        if not self._untried:
            self._untried = random.sample(self.servers, len(self.servers))
            self._untried.sort(key=lambda address: address != self.address)
        if self._failures:
            rounds = self._failures / len(self.servers)
            await asyncio.sleep(random.uniform(0, min(LONGEST_PAUSE_SECONDS, 0.1 + 0.2 * rounds)))
        self.address = self._untried.pop()
        self._failures += 1
        await renew_if_due(self.credentials, options.folder, options.proxy)
        try:
            channel = await dial(
                self.address,
                self.credentials,
                silence=SILENCE_SECONDS,
                proxy=options.proxy,
                max_mbps=options.max_mbps,
            )
        except ChannelClosed as closed:
            if closed.refused:
                raise UserError(closed.reason) from closed
            raise
        settings = await channel.receive(FROM_SERVER)
        if not isinstance(settings, m.Settings):
            channel.close("expected the job's settings")
            raise ChannelClosed("the server did not send the job's settings")
        if settings.servers and set(settings.servers) != set(self.servers):
            self.servers = settings.servers
            remember_servers(options.folder, settings.servers)
        return channel, settings
