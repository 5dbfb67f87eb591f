"""Fills each version's batch from all the servers, and says when it may close.

In asynchronous mode a micro-batch takes its slot just before its backward pass, so batches are
exact and the pass runs on the version that it joins. In synchronous mode it takes its slot with its
credit.

A gradient is exact only if its version waits for it. So a slow server gets a few slots at a time,
which it fills while the others work. Those that it had before it slowed are not waited for.

Where gradients may lag (see `shard/pipeline.py`), a slot is good for the open version or one of the
next `max_lag`. A version then waits only for the trips that are due, and batches are exact only on
average.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from heapq import heappop, heappush
from operator import attrgetter

from splitlap.protocol.tier_messages import FEWEST_CONTRIBUTORS, Holding, Tally

SHORTEST = 0.5  # of a batch: no loss of learning was seen with batches that vary by half


class Batching:
    def __init__(self, servers: list[str], max_lag: int = 0, is_round: bool = False) -> None:
        self.tallies = {server: Tally() for server in servers}
        self.closing: set[str] = set()  # servers that have not yet answered the last Close
        self.max_lag, self.is_round = max_lag, is_round
        self.anchors = Counter[str]()  # the passes that were dealt for the open version
        self._counted = 0  # of the gradients in closed versions, those that are not in excess
        self._most_excess = 0
        self._granted = dict.fromkeys(servers, 0)
        self._rationed: set[str] = set()  # servers that were slow when they last got slots
        self._passed_over: list[str] = []  # they wanted slots in the last version, and had none

    def total(self, count: str) -> int:
        return sum(map(attrgetter(count), self.tallies.values()))

    def note_tally(self, server: str, tally: Tally) -> None:
        self.tallies[server] = tally

    def note_closed(self, server: str) -> None:
        self.closing.discard(server)

    def grant(
        self, batch: int, slow: Collection[str], paces: Mapping[str, float], hurry: bool = False
    ) -> Counter[str]:
        """Gives each free slot to the server that would finish it first, since all wait for it.

        In a `hurry` to close the version, a slow server gets none.
        """
        excess = min(self._excess, self.max_lag * batch)  # which may have shrunk since the close
        free = batch * (1 + self.max_lag) - excess - self.total("done") - self._unfinished(slow)
        if self.total("merging") and not self.max_lag:
            free = 0  # or the first server to finish a merge would take every slot
        queue: list[tuple[tuple[float, ...], str, int, int]] = []
        longest = max((x for server, x in paces.items() if server not in slow), default=0)
        grants: Counter[str] = Counter()
        # Expiring trips take slots unasked, and may leave none in any version.
        owed = [server for server in self._passed_over if server in slow]
        for server in self.tallies if free > 0 else owed:
            tally, coming = self.tallies[server], self._in_transit(server)
            if (ask := tally.slots_wanted - coming) <= 0:
                continue
            if server not in slow:
                held = tally.scheduled + coming
                heappush(
                    queue, (self._place(server, held, paces[server], longest), server, held, ask)
                )
            elif (free > 0 or server in owed) and not (hurry or tally.scheduled or coming):
                # What it can do while the others do the rest, and at least one, or it never ends.
                share = free / sum(paces[server] / pace for pace in paces.values())
                grants[server] = min(ask, max(1, int(share)))
                self._granted[server] += grants[server]
                self._rationed.add(server)
                self._passed_over = [each for each in self._passed_over if each != server]
                free -= grants[server]
        while queue and free > 0:
            _, server, held, ask = heappop(queue)
            free -= 1
            grants[server] += 1
            self._granted[server] += 1
            self._rationed.discard(server)
            if ask > 1:
                place = self._place(server, held + 1, paces[server], longest)
                heappush(queue, (place, server, held + 1, ask - 1))
        return grants

    def _place(self, server: str, held: int, pace: float, longest: float) -> tuple[float, ...]:
        """Orders the claims to a slot, for a server with `held` of them. The least is first.

        A round has about one pass for each server, anchors included, and lasts as long as the
        slowest's. Within that time they take turns, or only the quick ones' offices would teach.
        """
        if not self.is_round:
            return (held + 1) * pace, self._granted[server]
        tally = self.tallies[server]
        passes = held + max(tally.expiring, self.anchors[server]) + 1
        return max(passes * pace, longest), passes, -(tally.most_left or 0), self._granted[server]

    def is_full(self, batch: int, slow: Collection[str]) -> bool:
        holding = any(tally.expiring for s, tally in self.tallies.items() if s not in slow)
        holding = holding or self.total("insisting") > 0
        awaited = (
            self._due(slow) + self.total("stepping") if self.max_lag else self._unfinished(slow)
        )
        return self.total("done") >= max(SHORTEST * batch, batch - self._excess) and not (
            holding or awaited
        )

    def awaits_a_link(self, slow: Collection[str]) -> bool:
        return any(tally.outlasting for s, tally in self.tallies.items() if s not in slow)

    def close(self, batch: int) -> None:
        joined = self.total("done_before") + self.total("done")
        self._most_excess = self.max_lag * batch
        self._counted = max(min(joined, self._counted + batch), joined - self._most_excess)
        self.closing = set(self.tallies)
        self._passed_over = [
            x for x, own in self.tallies.items() if own.slots_wanted and not own.done
        ]

    def is_idle(self, admitting: bool) -> bool:
        """Tells whether no more work can reach the open version."""
        return not self._unfinished(()) and not any(
            tally.open_trips
            or tally.unheard
            or tally.admitting != admitting
            or (admitting and (tally.waiting_clients or tally.slots_wanted))
            for tally in self.tallies.values()
        )

    def is_merging(self) -> bool:
        """Tells whether a merge is still running beside the steps."""
        return bool(self.max_lag and self.total("merging"))

    def is_merge_ready(self) -> bool:
        return not self.is_merging() and self.has_mixed_merge()

    def oldest_unmerged(self) -> int:
        return max(tally.oldest for tally in self.tallies.values())

    def has_mixed_merge(self) -> bool:
        """Tells whether the open merge has enough offices.

        Every office sees a merge, so none covers only a few while others could join it.
        One that has moved may have contributed through several servers.
        """
        named = [name for tally in self.tallies.values() for name in tally.few_contributors]
        contributors = self.total("contributors") - len(named) + len(set(named))
        enough = contributors >= FEWEST_CONTRIBUTORS or not self.total("could_contribute")
        return enough and contributors > 0

    def holding(self, is_idle: bool, is_over: bool = False) -> Holding:
        """Says how to take the merge that closes now. A barrier cannot wait for more offices."""
        if is_idle:
            return "last" if is_over else "idle"
        is_unmixed = self.total("could_contribute") and not self.has_mixed_merge()
        return "unmixed" if is_unmixed else "usual"

    def _in_transit(self, server: str) -> int:
        return self._granted[server] - self.tallies[server].slots_received

    @property
    def _excess(self) -> int:
        """Gradients beyond their batches in closed versions, which the next ones make up for."""
        return self.max_lag and min(self.total("done_before") - self._counted, self._most_excess)

    def _due(self, slow: Collection[str]) -> int:
        awaited = (x for server, x in self.tallies.items() if self._awaits(server, slow))
        return sum(tally.due for tally in awaited)

    def _awaits(self, server: str, slow: Collection[str]) -> bool:
        return server not in slow or server in self._rationed

    def _unfinished(self, slow: Collection[str]) -> int:
        return sum(
            tally.scheduled + self._in_transit(server)
            for server, tally in self.tallies.items()
            if self._awaits(server, slow)
        )
