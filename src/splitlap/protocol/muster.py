"""Which of the servers that have no link to the leader are still to be waited for.

Every generation's end closes all links, and a distant server needs seconds to dial again. So a
missing link shows nothing. A server is given up only when

- it has no lease in the registry, and could have had one;
- it has left, or has yet to load the model; or
- it has stayed away for the silence that counts as a death.

It then stays given up until it is heard of. One whose door refuses calls has most likely died, so
no gathering waits for it. But a firewall does the same, so a save that needs its site still does.

See journal/waiting-for-live-servers.md.
"""

from collections.abc import Collection, Iterable
from math import inf

from splitlap.protocol.failover_messages import SILENCE_SECONDS, View
from splitlap.protocol.outage import has_registry


class Muster:
    def __init__(self) -> None:
        self.loading: set[str] = set()
        self.shut: set[str] = set()
        self._until: dict[str, float] = {}
        self._blind_at = -inf  # when this server last lacked the registry

    def follow(self, view: View, now: float) -> None:
        if not has_registry(view, now):
            self._blind_at = now

    def arrived(self, server: str) -> None:
        self._until.pop(server, None)
        self.loading.discard(server)
        self.shut.discard(server)

    def missing_since(self, servers: Iterable[str], at: float) -> None:
        for server in servers:
            self._until[server] = min(self._until.get(server, inf), at + SILENCE_SECONDS)

    def give_up(self, servers: Iterable[str]) -> None:
        self.missing_since(servers, -inf)

    def forget(self) -> None:
        """For a follower, which does not see who comes and goes."""
        self._until.clear()
        self.shut.clear()

    def not_given_up(self, servers: Iterable[str], now: float) -> set[str]:
        return {server for server in servers if now < self._until.get(server, inf)}

    def able(self, view: View) -> set[str]:
        """Returns those that hold a lease, and could dial a leader."""
        return {*view.alive} - self.loading

    def may_come(self, view: View, here: Collection[str], now: float) -> set[str]:
        """Returns those that are not given up, even if their doors are shut."""
        # After an outage, each server renews its lease at its own time.
        may_be_up = {*view.servers} if now - self._blind_at < SILENCE_SECONDS else self.able(view)
        return self.not_given_up(may_be_up.intersection(view.servers).difference(here), now)
