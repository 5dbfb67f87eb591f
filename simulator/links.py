"""What lies under the servers: the registry, their machines, and the network between them."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from itertools import combinations
from random import Random
from typing import Any

from msgspec import structs

from simulator.scenario import Scenario
from splitlap.lab.plan.clock import Clock, Process
from splitlap.protocol.evaluation import History
from splitlap.protocol.generation import LEASE_SECONDS
from splitlap.protocol.ledger import Record
from splitlap.protocol.tier_messages import Merged

ALIVE_SECONDS = 6.0

Reference = tuple[int, int]  # a checkpoint's number and generation

DISK_BYTES_A_SECOND = 5e8


@dataclass(frozen=True)
class Commit:
    revision: int = 0
    generation: int = 0
    leader: str = ""
    checkpoint: Reference | None = None
    running: bool = False
    ended: bool = False
    gathers: bool = False
    history: History | None = None  # if it is newer than the checkpoint's
    absences: dict[str, float] | None = None  # likewise
    gathered_seconds: float = 0

    def updated(self, record: Record) -> Record:
        history, absences = self.history or record.history, self.absences or record.absent_seconds
        return structs.replace(record, history=history, absent_seconds=absences)


class Registry:
    """The leader's lease, who is alive, and the commit record."""

    def __init__(self, clock: Clock) -> None:
        self.clock, self.commit = clock, Commit()
        self.seen_at: dict[str, float] = {}
        self.unreached_at: dict[tuple[str, str], float] = {}  # by leader and follower
        self._lease = ("", 0.0)

    def unreached_by(self, leader: str) -> list[str]:
        recent = (x for x, at in self.unreached_at.items() if self.clock.now - at < ALIVE_SECONDS)
        return [follower for unreached, follower in recent if unreached == leader]

    @property
    def alive(self) -> list[str]:
        return [x for x, at in self.seen_at.items() if self.clock.now - at < ALIVE_SECONDS]

    @property
    def holder(self) -> str | None:
        return self._lease[0] if self.clock.now < self._lease[1] else None

    def hold(self, server: str) -> str:
        if self.holder in (server, None):
            self._lease = (server, self.clock.now + LEASE_SECONDS)
        return self._lease[0]

    def release(self, holder: str) -> None:
        if self._lease[0] == holder:
            self._lease = ("", 0.0)

    def swap(self, base: Commit, **changes: Any) -> Commit | None:
        if base.revision != self.commit.revision:
            return None
        self.commit = replace(base, revision=base.revision + 1, **changes)
        return self.commit


@dataclass
class Machine:
    """It outlives the processes that run on it. Each fault is known by when it ends."""

    process: Process
    disk: set[Reference] = field(default_factory=set)
    memory: set[Reference] = field(default_factory=set)
    slowdown: float = 1
    download_slowdown: float = 1
    disk_full_until: float = 0
    disk_busy_until: float = 0
    registry_lost_until: float = 0
    sending_until: float = 0
    refuses_calls: bool = False  # as behind a firewall. It can dial out

    @property
    def is_awake(self) -> bool:
        return self.process.alive and self.process.paused_until <= self.process.clock.now

    def disk_seconds(self, size: float) -> float:
        return max(0, self.disk_busy_until - self.process.clock.now) + size / DISK_BYTES_A_SECOND


class Network:
    """A cut holds bytes back and loses none, as TCP does. A server's uplink sends in turn."""

    def __init__(self, scenario: Scenario, clock: Clock, rng: Random) -> None:
        self.scenario, self.clock, self.rng = scenario, clock, rng
        self.checkpoint_bytes_sent = 0
        self._cut_until: dict[frozenset[str], float] = {}
        self._sites = {f"server-{number}": site for number, site in enumerate(scenario.sites)}

    def apart(self, one: str, other: str) -> float:
        """Returns the seconds that distance adds to a message."""
        return 0 if self._sites.get(one) == self._sites.get(other) else self.scenario.site_delay

    def to_registry(self, server: str) -> float:
        """Likewise to a call and its answer."""
        return 2 * self.apart(server, "server-0") + self.scenario.registry_delay

    def cut(self, one: str, other: str, seconds: float) -> None:
        pair = frozenset((one, other))
        self._cut_until[pair] = max(self._cut_until.get(pair, 0), self.clock.now + seconds)

    def seconds_cut(self, servers: Iterable[str]) -> float:
        """Until all of these can reach each other."""
        if not self._cut_until:
            return 0
        ends = (self._cut_until.get(frozenset(pair), 0) for pair in combinations(servers, 2))
        return max(0, max(ends, default=0) - self.clock.now)

    def delay(self) -> float:
        return self.scenario.tier_delay * self.rng.choice([1, 1, 1, 2, 10])

    def send_checkpoint(self, source: Machine, to: Machine) -> float:
        """Returns the seconds until it has arrived."""
        size, now = self.scenario.checkpoint_bytes, self.clock.now
        self.checkpoint_bytes_sent += size
        source.sending_until = max(source.sending_until, now) + size / self.scenario.tier_rate
        return (source.sending_until - now) * to.download_slowdown + 3 * self.delay()


class End:
    """One end of a link between a follower and its leader."""

    peer: "End"

    def __init__(self, name: str, process: Process, network: Network) -> None:
        self.name, self.process, self.network = name, process, network
        self.open = True
        self.heard_at = self._arrives_at = process.clock.now
        self.on_message: Callable[[Any], None] = lambda message: None
        self.on_closed: Callable[[str], None] = lambda reason: None

    def send(self, message: object) -> None:
        if self.open:
            self._carry(self.peer._receive, message)

    def close(self) -> None:
        if self.open:
            self.open = False
            self._carry(self.peer.fail, "the peer closed the connection")

    def fail(self, reason: str) -> None:
        if self.open:
            self.close()
            self.on_closed(reason)

    def listen(self, silence: float) -> None:
        """Stands for the heartbeats. Call it a few times a second."""
        peer, now = self.peer, self.process.clock.now
        awake = peer.open and peer.process.alive and peer.process.paused_until <= now
        if awake and not self.network.seconds_cut((self.name, peer.name)):
            self.heard_at = now
        elif now - max(self.heard_at, self.process.paused_until) > silence:
            self.fail("nothing was heard")

    def _carry(self, action: Callable[[Any], None], argument: object) -> None:
        # Nothing waits for a `Merged`, so it draws nothing from the seed.
        network = self.network
        delay = network.scenario.ledger_delay if isinstance(argument, Merged) else network.delay()
        delay += network.apart(self.name, self.peer.name)
        seconds = self.network.seconds_cut((self.name, self.peer.name)) + delay
        self._arrives_at = max(self._arrives_at, self.process.clock.now + seconds)
        self.peer.process.at(self._arrives_at, action, argument)

    def _receive(self, message: object) -> None:
        if self.open:
            self.on_message(message)
