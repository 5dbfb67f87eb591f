"""Who leads, who is a member, and when to regroup: one server's rules, across generations.

    resting -> campaigning -> following ----------------------------------> resting
                           -> gathering -> preparing -> knocking -> leading -> resting

- Whoever holds the registry's lease leads, and the others dial it. The lease only keeps servers
  from competing: the compare-and-swap on the commit record is what fences an old leader. So the
  lease is short, and a follower may free that of a leader whose process is plainly gone.
- Members are those that get through, since a server may reach the registry and not its peers. A
  leader that most servers cannot reach stands down, and follows the next one at once: servers that
  rested in turn would each find themselves alone, for ever.
- A leader that lacks servers for its copies, while one says that it cannot dial it, lets the others
  try. None may do better, and each try gives up unsaved work, so it does so ever less often.
- Any broken link between members ends the generation, and the next starts from the newest
  committed checkpoint. There is no other way to start, so every crash exercises it.
- A change that can wait (a server joins, a slow one sits out, the job's settings change) drains
  the tier and commits first. While nothing can be saved it is put off, or it would stop training.
- Nothing here gives up a download or a load, but the others may go on without its server.

Feed it events, then call `poll` and carry out the effects in order.
"""

from collections.abc import Collection
from math import inf
from statistics import median_low
from typing import Literal

from splitlap.protocol import failover_messages as f
from splitlap.protocol.effects import Core, Effect
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.placement import SLOW_FACTOR
from splitlap.protocol.lineup import TOO_SLOW, Lineup
from splitlap.protocol.replication import COPIES, Replication

LEASE_SECONDS = 3.0
REST_SECONDS = 0.1
ENDED_REST_SECONDS = 1.0
ABSTAIN_SECONDS = 2 * LEASE_SECONDS  # so that another server takes the lease
HEAD_START_SECONDS = 1.0
WARM_GATHER_SECONDS = 1.0  # since the last arrival
COLD_GATHER_SECONDS = 20.0
STEER_SECONDS = 1.0
REGISTRY_SILENCE_SECONDS = 12.0
LONELY_SECONDS = 6.0
SHORT_SECONDS, FIRST_YIELD_GAP_SECONDS, LONGEST_YIELD_GAP_SECONDS = 8.0, 120.0, 3600.0
STUCK_DRAIN_SECONDS = 30.0
TIMING_GAP_SECONDS = 20.0  # while it sits out as too slow
LONGEST_SLOW_SECONDS = 1800.0  # then it is judged by real work again

Phase = Literal[
    "resting", "campaigning", "following", "gathering", "preparing", "knocking", "leading"
]
WITH_LEASE = ("gathering", "preparing", "knocking", "leading")


class Failover(Core):
    def __init__(self, name: str, model: str, view: f.View, now: float) -> None:
        super().__init__()
        self.name, self.model, self.view, self.now = name, model, view, now
        self.phase: Phase = "resting"
        self.lineup, self.replication = Lineup(), Replication()
        self.leader: Leader | None = None  # its rules within the generation, once all have met
        self._due_at = now  # the end of a rest, or the next renewal of the lease
        self._stands_from = now
        self._is_member = self._was_member = False
        # As a follower.
        self._followed = self._lost_leader = ""
        self._followed_in = 0  # the registry's generation when it dialled
        self._unmet: list[str] = []  # why its last meetings failed
        self._usual_seconds: float | None = None  # of the others, while this one is too slow
        self._slow_since = self._time_at = 0.0
        # As the leader.
        self._members: list[str] = []
        self._gone: list[str] = []  # the last leader, and members that fell silent: not waited for
        self._heard_at: dict[str, float] = {}
        self._gather_until = self._warm_until = self._steer_at = self._accompanied_at = 0.0
        self._knocking = self._draining = False
        self._unreached_by: set[str] = set()
        self._short_since, self._yields_from, self._yield_gap = inf, now, FIRST_YIELD_GAP_SECONDS

    @property
    def notice(self) -> str:
        parts = [*self.lineup.notices(self.now), self.replication.notice(self.now)]
        if self._short_since < inf:
            parts.append(f"{', '.join(sorted(self._unreached_by))} cannot reach {self.name}.")
        return " ".join(filter(None, parts))

    # Events.

    def elected(self, holder: str | None, now: float) -> None:
        """`holder` has the lease. None: the registry did not say."""
        self.now = now
        if self.phase in WITH_LEASE:
            self._due_at = now + LEASE_SECONDS / 4
            if holder not in (None, self.name):
                self.end("another server has become the leader", now)
        elif self.phase == "campaigning":
            if holder is None or (holder == self.name and now < self._stands_from):
                self.end(self.view.obstacle, now)
            elif holder == self.name:
                self._take_lead()
            else:
                self._follow(holder)

    def end(self, reason: str, now: float) -> None:
        """Something that this generation, or the try at one, depends on has failed."""
        self.now = now
        if self.phase == "resting":
            return
        self.emit(f.End(reason, self._is_member))
        self._note_save()
        silent = self.lineup.note_silence(self._heard_at, now)
        for server in list(self.lineup.linked):
            self.lineup.remove(server)
        self.replication.end()
        if self._is_member:
            self._lost_leader = self._followed
        if self.phase != "campaigning":
            self._gone, self._followed = [self._followed, *silent], ""
            if self._usual_seconds is not None:
                self._stands_from = now + ABSTAIN_SECONDS
            elif now < self._yields_from:  # those that have not tried come first
                self._stands_from = max(self._stands_from, now + HEAD_START_SECONDS)
        self.phase, self.leader, self._members, self._heard_at = "resting", None, [], {}
        self._is_member = self._knocking = self._draining = False
        self._unreached_by, self._short_since = set(), inf
        self._due_at = now + (ENDED_REST_SECONDS if self.view.ended else REST_SECONDS)

    def met(self) -> None:
        """This server and the other members have connected, and it takes offices."""
        self._was_member, self._unmet = True, []

    def could_not_meet(self, reason: str, now: float) -> None:
        self._unmet.append(reason)
        self.end(reason, now)

    # A follower's events.

    def invited(self) -> None:
        self._is_member = self.phase == "following"

    def turned_away(self, reason: str, now: float) -> None:
        """Nothing listens at the leader's address."""
        if self.phase == "following" and self._followed == self._lost_leader:
            self._lost_leader = ""  # only once, in case it was a firewall's doing
            self.emit(f.Release(self._followed))
        self.end(reason, now)

    def too_slow(self, usual_seconds: float, now: float) -> None:
        self._usual_seconds, self._slow_since = usual_seconds, now
        self._time_at = now + TIMING_GAP_SECONDS

    def timed(self, seconds: float, now: float) -> None:
        """For one micro-batch. Asking back untested would cost the tier two regroupings a try."""
        usual = self._usual_seconds
        if usual is not None and not self._is_member:
            self._time_at = now + TIMING_GAP_SECONDS
            if seconds < SLOW_FACTOR * usual or now - self._slow_since > LONGEST_SLOW_SECONDS:
                self._usual_seconds = None
                self.end("", now)

    # A leader's events.

    def joined(self, server: str, join: f.Join, now: float) -> bool:
        """False if the link is to be closed. Report the loss of its earlier link first."""
        if self.phase not in WITH_LEASE or join.model != self.model:
            return False
        self.lineup.add(server, join, now)
        if join.was_member:  # each notices a silent server at its own time
            self._warm_until = now + WARM_GATHER_SECONDS
        return True

    def heard(self, server: str, message: object, now: float) -> None:
        """Any message from a server that has joined, or a `Stored` of this one's own."""
        if isinstance(message, f.Knocked):
            self.lineup.knocked(server, message, self.phase == "leading", now)
        elif isinstance(message, f.Stored):
            self.replication.stored(server, message.checkpoint, message.problem, now)
        elif server in self._members:
            self._heard_at[server] = now

    def unreached_by(self, servers: Collection[str]) -> None:
        self._unreached_by = set(servers)

    def lost(self, server: str, reason: str, now: float) -> None:
        self.lineup.remove(server)
        self.replication.lost(server)
        if server in self._members:
            self.end(f"{server}: {reason}", now)

    def prepared(self) -> None:
        if self.phase == "preparing":
            self.phase = "knocking"
            self._knock()

    def leads(self, leader: Leader, now: float) -> None:
        if self.phase == "leading":
            self.leader, self._steer_at, self._accompanied_at = leader, now, now

    def replicate(self, checkpoint: int, now: float) -> None:
        """The answer is `Replicated`, after which it may be committed."""
        if self.phase == "leading":
            self.replication.begin(checkpoint, now)

    def finished(self, ended: bool, now: float) -> None:
        """All is committed, and the job has `ended` or regroups."""
        self.now = now
        if not ended and self._usual_seconds is not None and len(self._members) > 1:
            self._stand_down(TOO_SLOW)
        else:
            if ended:  # or a prompt resume would follow a leader that is no more
                self.emit(f.Release(self.name))
            self.end("", now)

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self.now = now
        if self.phase == "resting" and now >= self._due_at:
            self.phase = "campaigning"
            self.emit(f.Campaign(stands=now >= self._stands_from))
        if self.phase == "following":
            self._keep_following()
        if self.phase in WITH_LEASE:
            self._keep_lease()
        if self.phase == "gathering":
            self._gather()
        if self._knocking and (others := self.lineup.able_to_meet(now, self._members)) is not None:
            self._knocking = False
            self._line_up([self.name, *others])
        if self.leader is not None and self.replication.checkpoint is not None:
            self._replicate(self.leader)
        if self.leader is not None and now >= self._steer_at:
            self._steer(self.leader)
        return self.take_effects()

    def _follow(self, leader: str) -> None:
        self.phase, self._followed, self._followed_in = "following", leader, self.view.generation
        self._time_at = min(self._time_at, self.now + TIMING_GAP_SECONDS)
        slow = self._usual_seconds is not None
        unmet = self._unmet[-1] if len(self._unmet) > 1 else ""  # once may be another's death
        self.emit(f.Follow(leader, f.Join(self.model, self._was_member, slow, unmet)))

    def _keep_following(self) -> None:
        view = self.view
        if view.generation != self._followed_in and view.leader != self._followed:
            self.end("another server has become the leader", self.now)
        elif self._is_cut_off:  # it would go on serving offices that have been revoked
            self.end(view.obstacle, self.now)
        elif self._usual_seconds is not None and not self._is_member and self.now >= self._time_at:
            self._time_at = inf
            self.emit(f.TimePasses())

    def _take_lead(self) -> None:
        self.phase, self._due_at = "gathering", self.now + LEASE_SECONDS / 4
        self._usual_seconds = None  # it is judged afresh
        self._gather_until = self.now + COLD_GATHER_SECONDS
        self._warm_until = self.now + WARM_GATHER_SECONDS if self._was_member else inf

    @property
    def _is_cut_off(self) -> bool:
        return bool(self.view.obstacle) and self.now - self.view.seen_at > REGISTRY_SILENCE_SECONDS

    @property
    def _cannot_commit(self) -> bool:
        """Its small renewals of the lease may still get through."""
        since = self.view.unwritten_since
        return since is not None and self.now - since > REGISTRY_SILENCE_SECONDS

    @property
    def _is_short(self) -> bool:
        """Of servers that could store a copy."""
        too_few = 1 + len(self.lineup.linked) < min(COPIES, len(self.view.servers))
        return too_few or self.replication.stuck_since < inf

    def _keep_lease(self) -> None:
        # Perhaps only this server has lost the registry, and another could save.
        if self._is_cut_off:
            self.end(self.view.obstacle, self.now)
        elif self._cannot_commit and self.lineup.linked:
            self._stand_down("this server cannot write to the registry")
        elif self.now >= self._due_at:
            self._due_at = inf
            self.emit(f.Renew(inquires=self._is_short))

    def _gather(self) -> None:
        excused = {self.name, *self._gone, *self.lineup.excluded(self.now)}
        awaited = set(self.view.servers) - excused - self.lineup.linked
        outnumbered = 2 * (1 + len(self.lineup.linked)) < self.view.alive
        if (awaited or outnumbered) and self.now < min(self._gather_until, self._warm_until):
            return
        if outnumbered:
            self._stand_down("most servers are up but cannot reach this one")
        else:
            self.phase = "preparing"
            self.emit(f.Prepare())

    def _knock(self) -> None:
        servers = self.lineup.eligible(self.view.servers, self.now)
        self.lineup.expect_knocks(servers, self.now)
        self._knocking = True
        for server in servers:
            self.emit(f.AskToKnock(server, tuple(x for x in servers if x != server)))

    def _line_up(self, able: list[str]) -> None:
        if self.phase == "knocking":
            self.phase, self._members, self._is_member = "leading", able, True
            self.emit(f.Open(able))
        elif self.leader is not None and len(able) > len(self._members):
            self._regroup(self.leader)

    def _replicate(self, leader: Leader) -> None:
        def preference(server: str) -> tuple[bool, bool, bool, str]:
            member = server in self._members  # which needs no download
            slow = member and leader.placement.is_slow(server, self.now)
            return not member, slow, server != self.name, server

        copies, servers = self.replication, sorted({self.name, *self.lineup.linked}, key=preference)
        for server in copies.whom_to_ask(servers, len(self.view.servers), self.now):
            self.emit(f.AskToStore(server))
        if copies.is_done:
            self.emit(f.Replicated(tuple(copies.holders)))
            copies.end()

    def _steer(self, leader: Leader) -> None:
        view, now, lineup = self.view, self.now, self.lineup
        self._steer_at = now + STEER_SECONDS
        self._note_save()
        leader.set_roster(view.clients, view.dismissed)
        if view.stop_requested:
            leader.request("stopped")
        if laggards := leader.laggards:
            self._leave_out(laggards, leader)
        if laggards or view.job != leader.job:
            self._regroup(leader)
        newcomers = set(lineup.eligible(view.servers, now)) - set(self._members)
        if newcomers and not (self._knocking or self._draining):
            self._knock()
        if lineup.linked or leader.directory.owners or view.alive == 1:
            self._accompanied_at = now
        stuck = now - self.replication.stuck_since > STUCK_DRAIN_SECONDS
        self._unreached_by = (self._unreached_by - lineup.linked) & {*view.servers}
        is_cause = self._is_short and self._unreached_by
        self._short_since = min(self._short_since, now) if is_cause else inf
        yields = lineup.linked and now >= max(self._short_since + SHORT_SECONDS, self._yields_from)
        if now - self._accompanied_at > LONELY_SECONDS:
            self._stand_down("no server or office can reach this one")
        elif yields:
            self._yields_from = now + self._yield_gap
            self._yield_gap = min(2 * self._yield_gap, LONGEST_YIELD_GAP_SECONDS)
            self._stand_down("a server that is needed for the copies cannot reach this one")
        elif self._draining and stuck and not view.stop_requested:
            self.end("the checkpoint before a regrouping cannot be saved", now)

    def _note_save(self) -> None:
        if self.leader is not None and self.leader.cadence.took_seconds:
            self.lineup.save_seconds = self.leader.cadence.took_seconds

    def _leave_out(self, laggards: list[str], leader: Leader) -> None:
        paces = (each.load.seconds_per_micro_batch for each in leader.placement.reports.values())
        usual = median_low(list(filter(None, paces)) or [inf])
        for server in laggards:
            if server == self.name:
                self.too_slow(usual, self.now)
            elif server not in self.lineup.slow:
                self.lineup.slow.add(server)
                self.emit(f.Tell(server, f.TooSlow(usual)))

    def _regroup(self, leader: Leader) -> None:
        if self.replication.stuck_since == inf:
            self._draining = True
            leader.request("regroup")

    def _stand_down(self, reason: str) -> None:
        self.log("resign", reason=reason)
        self.emit(f.Release(self.name))
        self.end(reason, self.now)
        self._stands_from = self.now + ABSTAIN_SECONDS
