"""Which of the servers that have dialled the leader take part, and why the others sit out.

- Two followers may each reach the leader and not each other. So they probe each other,
  and as few as possible sit out until no broken link is left.
- A server answers a probe only when it has the newest checkpoint. So a newcomer fetches that while
  the others train, and they regroup for it only if that was quick: they will wait for one more
  download, and its link will carry as much at every save. Even then they do not wait for long.
- A slow server sits out until it says that it is quick again.
- Only taking part can show that a server can meet the others. Each try may cost a rollback, so
  each of its terms out is twice the last.
- So it is with a newcomer that misses the regrouping which was made for it.
- A server on probation sits out, but never more than half of them: then the fault is not theirs.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from math import inf

from splitlap.protocol.failover_messages import SILENCE_SECONDS, Join, Probed
from splitlap.protocol.probation import MOST_DOUBLINGS, SILENT, Probation

UNMET_TERM_SECONDS = 30.0
QUICK_FETCH_SECONDS, QUICK_FETCH_SAVES = 5.0, 3  # whichever is longer
FETCH_TERM_SECONDS = 30.0
LONGEST_PROBE_SECONDS = SILENCE_SECONDS + 2
FETCHING = "it is still fetching a checkpoint"
LEAVING = "it is leaving"
MISSED = (
    f"it took over {SILENCE_SECONDS:.0f} s to come to a regrouping. Check its links to the other "
    "servers and to the registry"
)
NO_REGISTRY = "it cannot reach the registry"
TOO_SLOW = "it is so slow that every step waited for it"


class Lineup:
    def __init__(self) -> None:
        self.linked: set[str] = set()
        self.slow: set[str] = set()
        self.leaving: set[str] = set()
        self.without_registry: set[str] = set()
        self.probation = Probation()
        self.save_seconds = 0.0  # of the last one, in which the members exchanged about as much
        self._terms: dict[str, tuple[float, str]] = {}  # until when, and why
        self._former: set[str] = set()  # members of an earlier generation
        self._times: Counter[str] = Counter()
        self._probes: dict[str, Collection[str] | None] = {}  # whom each could not reach
        self._probed_at = self._most_awaited_at = 0.0
        self._cut_off: dict[str, list[str]] = {}

    def add(self, server: str, join: Join, now: float) -> None:
        self.linked.add(server)
        self.probation.merge(join.health, now)
        self.probation.note_process(server, join.process, now)
        self._former = self._former | {server} if join.was_member else self._former - {server}
        self.slow = self.slow | {server} if join.too_slow else self.slow - {server}
        if join.is_leaving:
            self.leaving.add(server)
        if self._is_fetching(server):  # the answer was lost with its last link
            self._terms[server] = (now + FETCH_TERM_SECONDS, FETCHING)
        if join.could_not_meet:
            self._exclude(server, join.could_not_meet, now)

    def remove(self, server: str) -> None:
        self.linked.discard(server)
        self.leaving.discard(server)
        self.without_registry.discard(server)
        self._probes.pop(server, None)
        self._cut_off.pop(server, None)

    @property
    def unbroken(self) -> set[str]:
        """Those that are here, and have not restarted since they were members."""
        return self.linked & self._former

    def excluded(self, now: float) -> dict[str, str]:
        """Returns the servers that sit out, with the reasons."""
        terms = {server: why for server, (until, why) in self._terms.items() if now < until}
        return terms | dict.fromkeys(self.slow, TOO_SLOW) | self.must_go(now)

    def must_go(self, now: float) -> dict[str, str]:
        """Returns those whom the tier is to regroup without at once, with the reasons."""
        out = self.probation.out(now)
        for spared in [each for each in out if each in self.linked][(1 + len(self.linked)) // 2 :]:
            del out[spared]
        cut_off = dict.fromkeys(self.without_registry, NO_REGISTRY)
        return out | cut_off | dict.fromkeys(self.leaving, LEAVING)

    def eligible(self, roster: Collection[str], now: float) -> list[str]:
        return sorted(self.linked.intersection(roster) - self.excluded(now).keys())

    def staying_for_work(self, roster: Collection[str]) -> list[str]:
        """Returns those that are leaving, and may hold the last generation's unsaved work."""
        return sorted((self.leaving & self.unbroken).intersection(roster))

    def note_missed(self, newcomers: Collection[str], now: float) -> None:
        for server in newcomers:
            self._exclude(server, MISSED, now)

    def notices(self, now: float) -> list[str]:
        cut = {name: f"it is cut off from {', '.join(x)}" for name, x in self._cut_off.items()}
        reasons = sorted((self.excluded(now) | cut).items())
        late = self._awaited if now - self._probed_at > LONGEST_PROBE_SECONDS else []
        named = self.linked | self.probation.out(now).keys()  # between two crashes too
        return [f"{name} sits out: {why}." for name, why in reasons if name in named] + [
            f"{name} is fetching a checkpoint." for name in late
        ]

    # One round of probes.

    def expect_probes(self, servers: list[str], now: float) -> None:
        self._probes = dict.fromkeys(servers)
        self._probed_at = self._most_awaited_at = now

    def probed(self, server: str, answer: Probed, training: bool, now: float) -> None:
        if self._is_fetching(server):
            del self._terms[server]
        if training and answer.fetch_seconds > self._quick_seconds:
            why = f"it took {answer.fetch_seconds:.0f} s to fetch a checkpoint. Check its link"
            self._terms[server] = (now + FETCH_TERM_SECONDS, why)
            self._probes.pop(server, None)
        elif server in self._probes:
            self._probes[server] = answer.unreached

    def able_to_meet(self, now: float, members: Collection[str] = ()) -> list[str] | None:
        """Returns the followers that all reach each other.

        It is None until all who were asked have answered, are gone, or are far behind most.
        """
        if awaited := self._awaited:
            if 2 * len(awaited) > len(self._probes) + 1:  # as when all have restarted
                self._most_awaited_at = now
            usual = max(self._quick_seconds, self._most_awaited_at - self._probed_at)
            if now - self._probed_at < 2 * usual:
                return None
        for server in awaited:
            del self._probes[server]
            self._terms[server] = (inf, FETCHING)
        asked = self._probes.keys()
        unreached = {name: asked & (x or ()) for name, x in self._probes.items()}
        self._cut_off = left_out(unreached, members, self._former)
        return [server for server in asked if server not in self._cut_off]

    def note_silence(self, followers: Mapping[str, float], now: float) -> list[str]:
        """Gives a strike to those that fell silent, by when each was last heard. Returns them."""
        silent = [name for name, at in followers.items() if now - at > SILENCE_SECONDS / 2]
        if 2 * len(silent) > len(followers):  # then the fault is more likely this server's
            return []
        for server in silent:
            self.probation.strike(server, SILENT, now)
        return silent

    @property
    def _awaited(self) -> list[str]:
        return [server for server, unreached in self._probes.items() if unreached is None]

    @property
    def _quick_seconds(self) -> float:
        return max(QUICK_FETCH_SECONDS, QUICK_FETCH_SAVES * self.save_seconds)

    def _is_fetching(self, server: str) -> bool:
        return self._terms.get(server) == (inf, FETCHING)

    def _exclude(self, server: str, why: str, now: float) -> None:
        if server not in self._terms or now >= self._terms[server][0]:
            seconds = UNMET_TERM_SECONDS * 2 ** min(self._times[server], MOST_DOUBLINGS)
            self._terms[server] = (now + seconds, why)
            self._times[server] += 1


def left_out(
    unreached: Mapping[str, Collection[str]],
    members: Collection[str] = (),
    former: Collection[str] = (),
) -> dict[str, list[str]]:
    """Picks servers without which no link is broken, each with those that it is cut from.

    On a tie a member stays, then one that others reach, then one that has taken part before.
    """
    closed = Counter(name for names in unreached.values() for name in names)
    broken = {frozenset((one, other)) for one in unreached for other in unreached[one]}
    out = {}
    while broken:
        counts = Counter(name for link in broken for name in link)
        worst = max(
            counts, key=lambda x: (counts[x], x not in members, closed[x], x not in former, x)
        )
        out[worst] = sorted(name for link in broken if worst in link for name in link - {worst})
        broken = {link for link in broken if worst not in link}
    return out
