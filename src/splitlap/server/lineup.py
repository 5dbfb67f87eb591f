"""Which of the servers that have dialled the leader take part, and why the others sit out."""

import asyncio
import time
from collections.abc import Collection

from splitlap.server.bench import Bench
from splitlap.server.membership import COLLECTIVE_SECONDS
from splitlap.server.peers import SILENCE_SECONDS, Peer
from splitlap.server.reach import left_out
from splitlap.server.watch import Watch

UNMET_BENCH_SECONDS = 30.0
SILENT_BENCH_SECONDS = 60.0
SILENCE_REMEMBERED_SECONDS = 180.0


class Lineup:
    def __init__(self, watch: Watch, links: dict[str, Peer], bench: Bench) -> None:
        self.watch, self.links, self._bench = watch, links, bench
        self._failed_meetings = 0
        self._silent_at: dict[str, float] = {}
        self._cut_off: dict[str, list[str]] = {}  # who sits out, and whom it cannot reach

    async def able_to_meet(self) -> dict[str, str]:
        """The other servers for a generation that began now, with their addresses."""
        asked = {name: peer for name, peer in sorted(self.links.items()) if self._may_join(name)}
        addresses = {name: self.watch.roster.servers[name] for name in asked}
        knocks = [
            peer.knock({other: addresses[other] for other in asked if other != name})
            for name, peer in asked.items()
        ]
        answers = dict(zip(asked, await asyncio.gather(*knocks), strict=True))
        self._cut_off = left_out({name: answer.unreached for name, answer in answers.items()})
        return {
            name: addresses[name]
            for name, peer in asked.items()
            if name not in self._cut_off and self.links.get(name) is peer
        }

    async def could_grow(self, members: Collection[str]) -> bool:
        """Whether a generation that began now would have more servers than these."""
        if not any(map(self._may_join, self.links.keys() - members)):
            self._cut_off = {}
            return False
        return 1 + len(await self.able_to_meet()) > len(members)

    def who_sits_out(self) -> list[str]:
        cut = {name: f"it is cut off from {', '.join(x)}" for name, x in self._cut_off.items()}
        reasons = self._bench.reasons() | cut
        return [f"{name} sits out: {why}." for name, why in reasons.items() if name in self.links]

    def note_meeting(self, members: dict[str, Peer], seconds: float) -> None:
        """A firewall may pass a knock and stop the all-reduce. Then the culprit is a guess."""
        missing = [name for name, peer in members.items() if not peer.ready.is_set()]
        if missing and seconds >= COLLECTIVE_SECONDS:  # a server that died ends it sooner
            self._failed_meetings += 1
            suspect = missing[self._failed_meetings % len(missing)]
            self._bench.add(suspect, "it could not meet the others", UNMET_BENCH_SECONDS)

    def note_silence(self, members: dict[str, Peer]) -> None:
        """At a generation's end. A server that keeps falling silent would undo every checkpoint."""
        now = time.monotonic()
        silent = [
            name
            for name, peer in members.items()
            if peer.ready.is_set() and now - peer.channel.last_progress > SILENCE_SECONDS / 2
        ]
        if 2 * len(silent) > len(members):  # then the fault is more likely this server's
            return
        for name in silent:
            if now - self._silent_at.get(name, float("-inf")) < SILENCE_REMEMBERED_SECONDS:
                self._bench.add(name, "it keeps falling silent", SILENT_BENCH_SECONDS)
            self._silent_at[name] = now + self._bench.seconds_left(name)

    def _may_join(self, name: str) -> bool:
        return name in self.watch.roster.servers and not self._bench.seconds_left(name)
