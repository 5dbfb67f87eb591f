"""Keeps a server's clients up to date with the shared client block.

A client is sent only what it lacks, and only when it is about to compute: the news of each merge
that it has missed, or the whole block if that is shorter. So a slow link or an idle office never
has a queue of blocks, however often they are merged.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from splitlap.protocol import messages as m
from splitlap.protocol.effects import Core
from splitlap.protocol.ledger import BlockId, Record
from splitlap.protocol.shard.effects import ToClient
from splitlap.protocol.shard.session import Base, Session


class Feed:
    def __init__(self, core: Core, generation: int, start: Record, payload: bytes) -> None:
        self.core, self.generation = core, generation
        self.newest = self.saved = self.at_barrier = m.Block(start.block, payload, True, keep=True)
        self.base = Base(start.merges, start.version)
        self.news: dict[BlockId, m.Block] = {}  # by the block that each applies to, oldest first
        self._has_logged_whole = True  # the generation that made it has

    def go_on(self, saved: m.Block, news: Mapping[BlockId, m.Block]) -> None:
        """Notes that the start is a salvage, later than `saved`, to which `news` lead."""
        self.saved, self.newest = saved, replace(self.newest, keep=False)
        self.news = {before: each for before, each in news.items() if each.id <= self.newest.id}
        self._has_logged_whole = False

    def add(self, whole: bytes, news: bytes, version: int, barrier: bool) -> None:
        self.base = Base(self.base.merges + 1, version)
        block = (self.generation, self.base.merges)
        self.news[self.newest.id] = change = m.Block(block, news, False, barrier)
        self.core.log_block("share", change)
        self.newest, self._has_logged_whole = m.Block(block, whole, True, barrier), False
        if barrier:
            self.at_barrier = self.newest
            self._log_whole()
        while self.news and sum(len(each.payload) for each in self.news.values()) > len(whole):
            del self.news[next(iter(self.news))]

    def hand_out_barrier(self, sessions: Iterable[Session]) -> None:
        """Sends these clients a checkpoint's block at once.

        The next generation will have no news, so a client that lacks this needs it whole.
        """
        for session in sessions if self.newest.keep else ():
            if session.block in self.news:
                self.catch_up(session)

    def committed(self) -> None:
        self.saved = self.at_barrier

    def best_of(self, hello: m.Hello) -> BlockId | None:
        """Picks the client's block from which the way to the newest is shortest."""
        known = [self.newest.id, *reversed(self.news)]
        return next((each for each in known if each == hello.block or each in hello.kept), None)

    def catch_up(self, session: Session) -> None:
        while session.block != self.newest.id:
            block = (session.block and self.news.get(session.block)) or self.newest
            if block.whole:
                self._log_whole()
            session.block = block.id
            if block.keep:
                session.kept.append(block.id)
            self.core.emit(ToClient(session.link, block))

    def _log_whole(self) -> None:
        """Logs the digest of a block that is sent or saved. Hashing all would take too long."""
        if not self._has_logged_whole:
            self._has_logged_whole = True
            self.core.log_block("share", self.newest)
