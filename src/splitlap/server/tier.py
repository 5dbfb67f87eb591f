"""Forms generations, one after another. The holder of the lease presides, and the others follow.

Any broken link between members ends the generation.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import NoReturn

from splitlap.server.collective import CollectiveError
from splitlap.server.copies import Copies
from splitlap.server.engine import Engine
from splitlap.server.following import Following
from splitlap.server.membership import Membership
from splitlap.server.notices import Notices
from splitlap.server.peers import Join, Peer
from splitlap.server.presiding import Presiding
from splitlap.server.watch import GenerationOver, Watch
from splitlap.storage.events import EventLog
from splitlap.storage.head import STATUS_FILE
from splitlap.storage.registry import RegistryUnavailable
from splitlap.wire.channel import Channel, ChannelClosed

_log = logging.getLogger(__name__)


class Tier:
    def __init__(
        self, watch: Watch, copies: Copies, log: EventLog, track: Callable[[Channel], None]
    ) -> None:
        self.watch, self.copies, self.log, self._track = watch, copies, log, track
        self.membership = Membership(watch, log)
        self.notices = Notices(watch)
        self.links: dict[str, Peer] = {}  # the leader's to all the others, or the one to the leader
        self._presiding: Presiding | None = None  # until the model is loaded

    async def run(self, engine: Engine) -> NoReturn:
        watch, membership = self.watch, self.membership
        parts = (watch, engine, self.copies, membership, self.links)
        following = Following(*parts, self._track)
        presiding = self._presiding = Presiding(*parts, self.notices)
        followed = ""
        while True:
            pause, predecessor, followed = 0.1, followed, ""
            try:
                await watch.look()
                if (final := watch.head.final) is not None:
                    watch.publish(STATUS_FILE, final)
                    pause = 1
                elif (leader := await watch.campaign()) == watch.server.name:
                    await presiding.run(predecessor)
                else:
                    followed = leader
                    await following.run(leader)
            except (GenerationOver, CollectiveError, ChannelClosed, RegistryUnavailable) as error:
                if membership.begun:
                    self.log.write("regroup", watch.head.generation, reason=str(error))
                    _log.info("The generation is over: %s.", str(error).rstrip("."))
                elif isinstance(error, ChannelClosed) and error.refused:
                    self.notices.say(str(error))
                elif watch.obstacle:
                    self.notices.say(watch.obstacle)
            finally:
                self._clear_away()
            await asyncio.sleep(max(pause, presiding.rest_until - time.monotonic()))

    async def welcome(self, channel: Channel, join: Join) -> None:
        """Serves another server that has dialled this one as its leader."""
        if self._presiding is not None:
            await self._presiding.welcome(channel, join)

    def _clear_away(self) -> None:
        self.membership.begun = False
        self.notices.status = None
        for peer in self.links.values():
            peer.channel.close("the generation is over")
        self.links.clear()
