"""Who leads, who is a member, and when to regroup: one server's rules, across generations.

    resting -> campaigning -> following ---------------------------------> resting
                           -> gathering -> preparing -> probing -> leading -> resting

- Whoever holds the registry's lease leads, and the others dial it. The lease only keeps servers
  from competing: the compare-and-swap on the commit record is what fences an old leader. So the
  lease is short, and a follower may free that of a leader whose process is plainly gone.
- A new leader waits for every server that may be up, until one deadline (`muster.py`).
- Members are those that get through, since a server may reach the registry and not its peers. A
  leader that most servers cannot reach stands down, and follows the next one at once: servers that
  rested in turn would each find themselves alone, for ever.
- A leader that lacks servers for its copies, while one says that it cannot dial it, lets the others
  try. None may do better, and each try gives up unsaved work, so it does so ever less often.
- Any broken link between members ends the generation, and the next starts from the newest
  committed checkpoint. There is no other way to start, so every crash exercises it. If they can,
  the survivors first commit their last whole merge as that checkpoint (`salvage.py`).
- A change that can wait (a server joins, leaves or sits out, the job's settings change) drains
  the tier and commits first. While nothing can be saved it is put off, even once the drain has
  begun, or it would stop training. A large job's save is dear, so where no server is going away
  it hands its last merge on in memory instead.
- Between two generations, unsaved work is only in the last members' memory. So one that is told
  to stop then stays for the next generation, if that goes on from such work.
- After a planned stop, newcomers wait for as long as they would need to repay a regrouping. So in
  a rolling restart, one regrouping lets one server go and takes the last one back. They wait as
  long after a start without servers that were still loading, so that those join together.
- Nothing here gives up a download or a load, but the others may go on without its server.

Feed it events, then call `poll` and carry out the effects in order.
"""

from collections.abc import Collection
from itertools import groupby
from math import inf
from statistics import median_low
from typing import Literal

from splitlap.protocol import failover_messages as f
from splitlap.protocol.effects import Core, Effect
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.placement import SLOW_FACTOR, can_be_judged
from splitlap.protocol.lineup import TOO_SLOW, Lineup
from splitlap.protocol.muster import Muster
from splitlap.protocol.outage import (
    CUT_OFF_DRAIN_SECONDS,
    OLD_VIEW,
    REGISTRY_SILENCE_SECONDS,
    Outage,
    has_registry,
    knows_roster,
    needs_witness,
    seconds_to_ride,
)
from splitlap.protocol.probation import Stalls
from splitlap.protocol.replication import COPIES, Replication, spread
from splitlap.protocol.salvage import WITNESSES, choose
from splitlap.protocol.status import ServerLoad

LEASE_SECONDS = 3.0
REST_SECONDS = 0.1
ENDED_REST_SECONDS = 1.0
ABSTAIN_SECONDS = 2 * LEASE_SECONDS  # so that another server takes the lease
HEAD_START_SECONDS = 1.0
COLD_GATHER_SECONDS = 20.0  # for servers that may yet be started
SALVAGE_SECONDS, SALVAGE_SAVES = 5.0, 3  # for its copies: the sum of the two
STEER_SECONDS = 1.0
RIVAL_SECONDS = REGISTRY_SILENCE_SECONDS + COLD_GATHER_SECONDS  # to stand down, after an outage
LONELY_SECONDS = 6.0
SHORT_SECONDS, FIRST_YIELD_GAP_SECONDS, LONGEST_YIELD_GAP_SECONDS = 8.0, 120.0, 3600.0
STUCK_DRAIN_SECONDS = 30.0
LEAVE_SECONDS = 80.0  # systemd kills a service 90 s after it has asked it to stop
STUCK_LEAVE_SECONDS = 10.0  # for a server that is restarting to show itself
AWAY_SECONDS = 30.0  # after it has left, for its revocation to arrive
REGROUP_SECONDS = 5.0  # about what one costs the whole tier
QUICK_SAVE_SECONDS = 1.0  # a regrouping may as well commit first, which keeps the moments exact
SAVED_BYTES_A_SECOND = 100e6  # a gigabit, or a common disk
LONGEST_JOIN_GAP_SECONDS = 30.0
TIMING_GAP_SECONDS = 20.0  # while it sits out as too slow
LONGEST_SLOW_SECONDS = 1800.0  # then it is judged by real work again

Phase = Literal[
    "resting", "campaigning", "following", "gathering", "preparing", "probing", "leading"
]
WITH_LEASE = ("gathering", "preparing", "probing", "leading")


class Failover(Core):
    def __init__(self, name: str, model: str, view: f.View, now: float) -> None:
        super().__init__()
        self.name, self.model, self.view, self.now = name, model, view, now
        self.phase: Phase = "resting"
        self.lineup, self.replication, self.muster = Lineup(), Replication(), Muster()
        self.probation, self.outage = self.lineup.probation, Outage()
        self.checkpoint_bytes = 0  # the shell sets it, like `model` and `view`
        self._process = self._heartbeat_at = now
        self.leader: Leader | None = None  # its rules within the generation, once all have met
        self._due_at = now  # the end of a rest, or the next renewal of the lease
        self._stands_from = now
        self._elected_in = 0  # the registry's generation at the last election
        self._is_member = self._was_member = False
        self._member_of = 0  # the last such generation
        self._is_needed = False  # though it is no member: for the copies, or for its unsaved work
        self._leave_by = inf
        self._leavers: set[str] = set()  # that were to go at the last generation's end
        self._departure_at = -inf  # when another server last said that it was leaving, or was late
        # As a follower.
        self._followed = self._lost_leader = ""
        self._leader_heard_at = -inf
        self._unmet: list[str] = []  # why its last meetings failed
        self._usual_seconds: float | None = None  # of the others, while this one is too slow
        self._slow_since = self._time_at = 0.0
        self._has_recovered = False  # by its last work since it was told, in this generation
        # As the leader.
        self._members: list[str] = []
        self._newcomers: set[str] = set()  # for whom it has regrouped
        self._heard_at: dict[str, float] = {}
        self._gather_until = self._knock_at = self._steer_at = self._accompanied_at = 0.0
        self._began_upgraded = self._began_current = True  # the generation that this server leads
        self._probing = self._draining = False
        self._is_cold = True  # none who are here were members, so the others may yet be started
        self._was_orderly = False  # the end of the last generation, which this server led
        self._offers: dict[str, f.Offer | f.Veto | None] = {}
        self._uncopied: f.Offer | None = None  # a salvage whose copies all are waiting for
        self._given_up: tuple[int, str] | None = None  # the last one that got none in time
        self._copying_since = now
        self._stalls = Stalls(name, now)
        self._unreached_by: set[str] = set()
        self._short_since, self._yields_from, self._yield_gap = inf, now, FIRST_YIELD_GAP_SECONDS

    @property
    def notice(self) -> str:
        usual = max(self._save_seconds, self.lineup.save_seconds)
        parts = [*self.lineup.notices(self.now), self.replication.notice(self.now, usual)]
        if self.leader is not None:
            parts.append(self.replication.site_notice(self.view.sites, self._together))
        if self._rides_outage:
            seconds = seconds_to_ride(self.view, self.now) + REGISTRY_SILENCE_SECONDS
            parts.append(f"Unsaved work is kept without the registry for {seconds:.0f} s more.")
        if self._short_since < inf:
            parts.append(f"{', '.join(sorted(self._unreached_by))} cannot reach {self.name}.")
        return " ".join(filter(None, parts))

    @property
    def is_kept_out(self) -> bool:
        """Whether it has sat out since it started, so that an office would wait here in vain."""
        is_new = self.phase == "following" and not (self._is_member or self._was_member)
        return is_new and bool(self._unfitness)

    # Events.

    def elected(self, holder: str | None, now: float) -> None:
        """Takes an election's result: who holds the lease, or None if the registry was silent."""
        self.now = now
        if self.phase in WITH_LEASE:
            self._due_at = now + LEASE_SECONDS / 4
            # A newcomer may be first to a lease that lapsed in an outage, and then stands down.
            can_save = self.leader and self.view.leader == self.name and not self._is_short
            is_passing = can_save and now - self.outage.shared_at < RIVAL_SECONDS
            if holder not in (None, self.name) and not is_passing:
                self.end("another server has become the leader", now)
        elif self.phase == "campaigning":
            self._elected_in = self.view.generation
            self._is_needed = self._may_hold_work and not self._is_cut_off
            if holder is None or (holder == self.name and now < self._stands_from):
                self.end(self.view.obstacle, now)
            elif holder == self.name:
                self._take_lead()
            else:
                self._follow(holder)

    def end(self, reason: str, now: float) -> None:
        """Ends this generation, or the try at one. `reason` is empty if nothing has failed."""
        self.now = now
        if self.phase == "resting":
            return
        self.emit(f.End(reason, self._is_member))
        if self._has_recovered:
            self._usual_seconds, self._has_recovered = None, False
        self._note_save()
        self._note_absences(has_failed=bool(reason))
        if self.view.ended:
            self.probation.forget_processes()
        for server in list(self.lineup.linked):
            self.lineup.remove(server)
        self.replication.end()
        self.outage.in_touch.clear()
        if self._is_member:
            self._lost_leader, self._member_of = self._followed, self._elected_in + 1
            self._is_needed = True  # until the registry shows that its work is saved
        if self.phase != "campaigning":
            self._followed = ""
            if self._unfitness:
                self._stands_from = now + ABSTAIN_SECONDS
            elif now < self._yields_from or self._is_leaving:  # the others come first
                self._stands_from = max(self._stands_from, now + HEAD_START_SECONDS)
        self.phase, self.leader, self._members, self._heard_at = "resting", None, [], {}
        self._is_member = self._probing = self._draining = False
        self._offers, self._unreached_by, self._short_since = {}, set(), inf
        self._due_at = now + (ENDED_REST_SECONDS if self.view.ended else REST_SECONDS)

    def leave(self, now: float) -> None:
        """Begins a planned stop. The answer is `Left`, once the tier has saved its work."""
        self._leave_by = min(self._leave_by, now + LEAVE_SECONDS)
        if self.phase == "following":
            self.emit(f.Tell(self._followed, f.Leaving()))
        self.probation.excuse(self.name, now)
        self._heartbeat_at = now

    def met(self) -> None:
        """Notes that this server has connected to the other members, and takes offices."""
        self._was_member, self._unmet = True, []

    def could_not_meet(self, reason: str, now: float) -> None:
        self._unmet.append(reason)
        self.end(reason, now)

    # A follower's events.

    def invited(self) -> None:
        self._is_member = self.phase == "following"

    def turned_away(self, reason: str, now: float) -> None:
        """Ends the try at following a leader that refuses connections, and may free its lease."""
        self.muster.shut.add(self._followed)
        if self.phase == "following" and self._followed == self._lost_leader:
            self._lost_leader = ""  # only once, in case it was a firewall's doing
            self.emit(f.Release(self._followed))
        self.end(reason, now)

    def leader_heartbeat(self, heartbeat: f.LeaderHeartbeat, now: float) -> None:
        self.probation.merge(heartbeat.health, now)
        self.muster.forget()
        self._leader_heard_at = now
        self._is_needed = heartbeat.needs_spares or (
            heartbeat.has_yet_to_begin and self._may_hold_work
        )
        self._leavers, self._newcomers = {self._followed} if heartbeat.is_leaving else set(), set()
        del self._unmet[:-1]  # the leader has been told, and only a new failure earns another term
        if heartbeat.is_leaving:
            self._departure_at = now
        if heartbeat.rides_outage:
            self.outage.shared_at = now

    def too_slow(self, usual_seconds: float, now: float) -> None:
        self._usual_seconds, self._slow_since = usual_seconds, now
        self._time_at = now + TIMING_GAP_SECONDS

    def reported(self, load: ServerLoad) -> None:
        """Takes this server's own. It may work on for long before the tier regroups without it."""
        if self._usual_seconds is not None and can_be_judged(load):
            self._has_recovered = load.seconds_per_micro_batch < SLOW_FACTOR * self._usual_seconds

    def timed(self, seconds: float, now: float) -> None:
        """Takes a slow server's time for a micro-batch, and rejoins if that is quick again.

        Asking back untested would cost the tier two regroupings a try.
        """
        usual = self._usual_seconds
        if usual is not None and not self._is_member:
            self._time_at = now + TIMING_GAP_SECONDS
            if seconds < SLOW_FACTOR * usual or now - self._slow_since > LONGEST_SLOW_SECONDS:
                self._usual_seconds = None
                self.end("", now)

    # A leader's events.

    def joined(self, server: str, join: f.Join, now: float) -> bool:
        """Admits a follower, or returns False. Report the loss of its earlier link first."""
        if self.phase not in WITH_LEASE or join.model != self.model:
            return False
        self.lineup.add(server, join, now)
        self.muster.arrived(server)
        if join.was_member:
            self._is_cold = False
            self._gather_until = min(self._gather_until, now + f.SILENCE_SECONDS)
        return True

    def heard(self, server: str, message: object, now: float) -> None:
        """Takes any message from a follower, or a `Stored` of this server's own."""
        self._stalls.heard(server, now)
        if server in self._members:
            self._heard_at[server] = now
        if isinstance(message, f.Heartbeat):
            _mark(self.outage.in_touch, server, message.has_registry)
            _mark(self.lineup.without_registry, server, message.is_cut_off)
        elif isinstance(message, f.Probed):
            self.lineup.probed(server, message, self.phase == "leading", now)
            if self.phase == "probing":
                self._offers[server] = message.offer
        elif isinstance(message, f.Leaving):
            self._departure_at = now
            self.lineup.leaving.add(server)
            self.probation.excuse(server, now)
        elif isinstance(message, f.Stored) and self._is_of_this_generation(message):
            self.replication.stored(server, message.checkpoint, message.problem, now)

    def unreached_by(self, servers: Collection[str]) -> None:
        self._unreached_by = set(servers)

    def still_loading(self, servers: Collection[str]) -> None:
        """Takes those that are up, but could not dial any leader yet."""
        self.muster.loading = set(servers)

    def found_shut(self, server: str) -> None:
        if server not in self.lineup.linked:
            self.muster.shut.add(server)

    def could_not_fetch(self, unreached: Collection[str], now: float) -> None:
        """A leader that lacks the newest checkpoint, and can dial no follower, makes way."""
        self.now = now
        if self.phase == "preparing" and self.lineup.linked and self.lineup.linked <= {*unreached}:
            self._stand_down("this server lacks the newest checkpoint, and cannot dial the others")

    def lost(self, server: str, reason: str, now: float) -> None:
        self.muster.missing_since([server], -inf if server in self.lineup.leaving else now)
        self.lineup.remove(server)
        self.replication.lost(server)
        self.outage.in_touch.discard(server)
        self._stalls.forget(server)
        if server in self._members:
            self.end(f"{server}: {reason}", now)

    def prepared(self, offer: f.Offer | f.Veto | None = None) -> None:
        if self.phase == "preparing":
            self.phase, self._offers = "probing", {self.name: offer}
            self._probe()

    def leads(
        self, leader: Leader, now: float, upgraded: bool = True, current: bool = True
    ) -> None:
        if self.phase == "leading":
            self._began_upgraded, self._began_current = upgraded, current
            self.leader, self._stalls = leader, Stalls(self.name, now)
            self._steer_at = self._accompanied_at = self._copying_since = now
            leader.cadence.expect(self._save_seconds)

    def replicate(self, checkpoint: int, now: float) -> None:
        """Starts storing a checkpoint. It may be committed after the answer, `Replicated`."""
        if self.phase == "leading":
            self.replication.begin(checkpoint, now)

    def finished(self, ended: bool, now: float) -> None:
        """Ends a generation in good order. The job has `ended`, or regroups."""
        self.now = now
        self.probation.forget_processes()
        if not ended and self._unfitness and len(self._members) > 1:
            self._stand_down(self._unfitness)
        else:
            if ended:  # or a prompt resume would follow a leader that is no more
                self.emit(f.Release(self.name))
            self.end("", now)

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self.now = now
        if self.view.obstacle and self.view.leader not in ("", self.name):
            self._stands_from = now + ABSTAIN_SECONDS  # that one may be riding out the outage
        if self._rides_outage:
            self.outage.shared_at = now
        self.muster.follow(self.view, now)
        has_a_part = self._is_member or self._is_needed
        if self._is_leaving and (now >= self._leave_by or not has_a_part):
            self._depart()
        if self.phase == "resting" and now >= self._due_at:
            self.phase = "campaigning"
            self.emit(f.Campaign(stands=now >= self._stands_from))
        if self.phase == "following":
            self._keep_following()
        if self.phase in WITH_LEASE:
            self._keep_lease()
        if self.phase == "gathering":
            self._gather()
        if self.phase in WITH_LEASE and now >= self._knock_at:
            self._knock()
        if self._probing and (others := self.lineup.able_to_meet(now, self._members)) is not None:
            self._probing = False
            self._line_up([self.name, *others])
        if self.leader is not None and self.replication.checkpoint is not None:
            self._replicate()
        if self.leader is not None and self._uncopied:
            self._watch_salvage(self._uncopied)
        if self.leader is not None:
            self._count_stalls()
        if self.leader is not None and now >= self._steer_at:
            self._steer(self.leader)
        if now >= self._heartbeat_at:
            self._send_heartbeats()
        return self.take_effects()

    def _send_heartbeats(self) -> None:
        now, self._heartbeat_at = self.now, self.now + f.HEARTBEAT_SECONDS
        if self.phase == "following":
            heartbeat = f.Heartbeat(has_registry(self.view, now), self._is_cut_off)
            self.emit(f.Tell(self._followed, heartbeat))
            if self._is_leaving:  # it may have had no link when it first said so
                self.emit(f.Tell(self._followed, f.Leaving()))
        elif self.phase in WITH_LEASE:
            if not self._is_leaving:
                self.probation.note_process(self.name, self._process, now)
            self.probation.keep_only(self.view.servers)
            health = self.probation.records(now)
            needs = self._needs_spares, self.leader is None
            ours = f.LeaderHeartbeat(self._rides_outage, self._is_leaving, health, *needs)
            for server in sorted(self.lineup.linked):
                self.emit(f.Tell(server, ours))

    def _is_of_this_generation(self, stored: f.Stored) -> bool:
        return self.leader is not None and stored.generation in (0, self.leader.generation)

    def _count_stalls(self) -> None:
        for server, seconds in self._stalls.ended(self.now).items():
            # If the last leader stalled too, the cause may be the work of leading.
            if server != self.name or self.probation.lately_out(self.now) <= {server}:
                self.probation.waited(server, seconds, len(self._together), self.now)

    @property
    def _together(self) -> set[str]:
        return {self.name, *self.lineup.linked}

    @property
    def _may_come(self) -> set[str]:
        return self.muster.may_come(self.view, self._together, self.now)

    @property
    def _coming(self) -> set[str]:
        return self._may_come - self.muster.shut

    @property
    def _is_leaving(self) -> bool:
        return self._leave_by < inf

    @property
    def _may_hold_work(self) -> bool:
        """Whether the generation that a new one would go on from was its own, and is unsaved."""
        return self._elected_in == self._member_of and self.view.is_unsaved and not self.view.ended

    @property
    def _unfitness(self) -> str:
        """Why another server had better lead, if so."""
        is_slow = self._usual_seconds is not None
        return TOO_SLOW if is_slow else self.probation.out(self.now).get(self.name, "")

    def _note_absences(self, has_failed: bool) -> None:
        """Notes, as its links are closed, whom the next gathering need not wait for in full."""
        muster, now = self.muster, self.now
        for server in self.lineup.note_silence(self._heard_at | {self.name: now}, now):
            muster.missing_since([server], self._heard_at[server])
        if self.phase == "following" and now - self._leader_heard_at > f.SILENCE_SECONDS / 2:
            muster.missing_since([self._followed], self._leader_heard_at)
        if self.phase in WITH_LEASE:
            self._leavers = set(self.lineup.leaving)
        if self.phase != "campaigning":
            self._was_orderly = self.phase == "leading" and not has_failed

    def _depart(self) -> None:
        self.end("this server had to stop before the tier had saved its work", self.now)
        self.emit(f.Release(self.name))
        self.emit(f.Left())
        self._leave_by, self._due_at = inf, self.now + AWAY_SECONDS

    def _follow(self, leader: str) -> None:
        self.phase, self._followed = "following", leader
        self._time_at = min(self._time_at, self.now + TIMING_GAP_SECONDS)
        slow = self._usual_seconds is not None
        unmet = self._unmet[-1] if len(self._unmet) > 1 else ""  # once may be another's death
        health = self.probation.records(self.now)
        about = slow, unmet, self._process, health, self._is_leaving
        join = f.Join(self.model, self._was_member, *about)
        self.emit(f.Follow(leader, join))

    def _keep_following(self) -> None:
        view, drain = self.view, CUT_OFF_DRAIN_SECONDS if self._is_member else 0
        if view.generation != self._elected_in and view.leader != self._followed:
            self.end("another server has become the leader", self.now)
        elif self.outage.is_cut_off(view, self.now - drain):
            self.end(view.obstacle or OLD_VIEW, self.now)
        elif self._usual_seconds is not None and not self._is_member and self.now >= self._time_at:
            self._time_at = inf
            self.emit(f.TimePasses())

    def _take_lead(self) -> None:
        self.phase, self._due_at = "gathering", self.now + LEASE_SECONDS / 4
        self._usual_seconds = None  # it is judged afresh
        self.probation.excuse(self.name, self.now)
        self._is_cold, self._knock_at = not self._was_member, self.now
        seconds = COLD_GATHER_SECONDS if self._is_cold else f.SILENCE_SECONDS
        self._gather_until = self.now + seconds
        if not self.view.is_unsaved:  # or else they stay for that work
            self.muster.give_up(self._leavers)

    @property
    def _is_cut_off(self) -> bool:
        return self.outage.is_cut_off(self.view, self.now)

    @property
    def _rides_outage(self) -> bool:
        together = 1 + len(self.lineup.linked)
        return self.leader is not None and self.outage.may_ride(self.view, together, self.now)

    @property
    def _is_short(self) -> bool:
        """Whether too few servers can store a copy."""
        too_few = len(self._together | self._coming) < min(COPIES, len(self.view.servers))
        return too_few or self.replication.stuck_since < inf

    @property
    def _needs_spares(self) -> bool:
        """Whether it can save, but only with servers that sit out."""
        return self.leader is not None and len(self._members) < COPIES and not self._is_short

    @property
    def _is_hopeless(self) -> bool:
        """Whether copies are lacking, and no server that is starting could make up for that."""
        is_stuck = self.now - self.replication.stuck_since > STUCK_LEAVE_SECONDS
        return is_stuck and len(self.view.alive) <= 1 + len(self.lineup.linked)

    @property
    def _cannot_save(self) -> bool:
        """A save that is merely slow allows the next more time, so some drain gets through."""
        is_late = self.replication.is_late(self.now, self.lineup.save_seconds)
        return is_late or self.replication.stuck_since < inf or self.view.is_full

    def _keep_lease(self) -> None:
        # Perhaps only this server has lost the registry, and another could save.
        if self._is_cut_off:
            self.end(self.view.obstacle or OLD_VIEW, self.now)
        elif self.outage.cannot_commit(self.view, self.now) and self.lineup.linked:
            self._stand_down("this server cannot write to the registry")
        elif self.now >= self._due_at:
            self._due_at = inf
            self.emit(f.Renew(inquires=self._is_short))

    def _gather(self) -> None:
        missing = set(self.view.servers) - self._together
        awaited = self.muster.not_given_up(missing, self.now) if self._is_cold else self._may_come
        awaited -= self.muster.shut
        outnumbered = 2 * len(self._together) < len(self.muster.able(self.view) | self._together)
        if (awaited or outnumbered) and self.now < self._gather_until:
            return
        if outnumbered:
            self._stand_down("most servers are up but cannot reach this one")
            return
        self.lineup.note_missed(self._newcomers & awaited, self.now)
        self.muster.missing_since(missing, min(self.now, self._gather_until - f.SILENCE_SECONDS))
        self.phase, self._newcomers = "preparing", set()
        self.emit(f.Prepare())

    def _knock(self) -> None:
        """Spares the wait for a process that has died, whose lease outlives it.

        Not if all were here a moment ago, since a firewall may refuse only calls from this side.
        """
        self._knock_at = self.now + f.HEARTBEAT_SECONDS
        if self.phase != "gathering":  # which has one deadline for all
            self.muster.missing_since(self._may_come, self.now)
        if self.phase != "gathering" or not (self._is_cold or self._was_orderly):
            for server in sorted(self._coming):
                self.emit(f.Knock(server))

    def _probe(self) -> None:
        servers = self.lineup.eligible(self.view.servers, self.now)
        if self.phase == "probing" and self.view.is_unsaved:
            servers += self.lineup.staying_for_work(self.view.servers)
        self.lineup.expect_probes(servers, self.now)
        self._probing = True
        for server in servers:
            self.emit(f.AskToProbe(server, tuple(x for x in servers if x != server)))

    def _line_up(self, able: list[str]) -> None:
        if self.phase == "probing":
            self._open(able)
        elif self.leader is not None and len(able) > len(self._members):
            self._newcomers = set(able) - set(self._members)
            self._regroup(self.leader, all_stay=True)

    def _open(self, able: list[str]) -> None:
        salvage = self._choose_salvage(able)
        if self._is_leaving and not salvage:
            self._depart()
            return
        members = [server for server in able if salvage or server not in self.lineup.leaving]
        self.phase, self._members, self._is_member = "leading", members, True
        self._heard_at = dict.fromkeys(members, self.now)
        if self.muster.loading - self._together:
            self._departure_at = self.now
        self._uncopied = salvage.offer if salvage and not salvage.is_planned else None
        defects = (each.defect for each in self._offers.values() if isinstance(each, f.Veto))
        self.emit(f.Open(members, salvage, max(defects, default="")))

    def _choose_salvage(self, members: list[str]) -> f.Salvage | None:
        unbroken = self.lineup.unbroken | ({self.name} if self._was_member else set())
        salvage = choose(self._offers, members, unbroken)
        if salvage is None or salvage.is_planned:
            return salvage
        is_given_up = self._given_up == (salvage.offer.version, salvage.offer.digest)
        return None if self._is_short or is_given_up else salvage

    def _watch_salvage(self, offer: f.Offer) -> None:
        """Waits for its copies as long as its work took, which is what a rollback costs."""
        patience = max(SALVAGE_SECONDS + SALVAGE_SAVES * self._save_seconds, offer.unsaved_seconds)
        if self.replication.awaits_link:  # which has a deadline of its own
            self._copying_since = self.now
        if self._is_short or self.now > self._copying_since + patience:
            self._given_up = offer.version, offer.digest
            self.end("the survivors' work could not be saved in time", self.now)

    def _replicate(self) -> None:
        self._ask_to_store()
        if self.replication.is_done:
            self.emit(f.Replicated(tuple(self.replication.holders)))
            self._uncopied = None
            self.replication.end()

    def _ask_to_store(self) -> None:
        def preference(server: str) -> tuple[bool, bool]:
            member, leader = server in self._members, self.leader  # a member needs no download
            slow = member and leader is not None and leader.placement.is_slow(server, self.now)
            return not member, slow

        copies, sites = self.replication, self.view.sites
        ranks = groupby(sorted(self._together, key=preference), preference)
        servers = [x for _, equals in ranks for x in spread(equals, sites, copies.checkpoint or 0)]
        unlinked = self._may_come, self.muster.shut
        for server in copies.whom_to_ask(
            servers, *unlinked, len(self.view.servers), sites, self.now
        ):
            self.emit(f.AskToStore(server))

    def _steer(self, leader: Leader) -> None:
        self._steer_at = self.now + STEER_SECONDS
        self._note_save()
        self._pass_on_view(leader)
        self._regroup_without_laggards(leader)
        formats = self.view.upgraded, self.view.current
        if self.view.job != leader.job or formats != (self._began_upgraded, self._began_current):
            self._regroup(leader)
        self._regroup_for_partings(leader)
        self._regroup_for_newcomers(leader)
        self._end_if_in_vain(leader)

    def _pass_on_view(self, leader: Leader) -> None:
        view = self.view
        leader.set_roster(view.clients, view.dismissed)
        is_alone = needs_witness(len(view.servers)) and not self.lineup.linked
        awaits_witness = is_alone and not view.stop_requested  # none may ever come
        leader.excuse_absence(awaits_witness or not knows_roster(view.seen_at, self.now))
        leader.note_resume(view.resume)
        if view.stop_requested:
            leader.request("stopped")
        else:
            leader.lift_stop()

    def _regroup_without_laggards(self, leader: Leader) -> None:
        if laggards := leader.laggards:
            self._leave_out(laggards, leader)
            self._regroup(leader, all_stay=True)

    @property
    def _loses_a_member(self) -> bool:
        return self._is_leaving or not self.lineup.leaving.isdisjoint(self._members)

    def _regroup_for_partings(self, leader: Leader) -> None:
        lineup, now = self.lineup, self.now
        is_left = self._loses_a_member or (self._needs_spares and bool(lineup.leaving))
        is_sick = self.name in self.probation.out(now) and len(self._members) > 1
        leader.put_off_regrouping(self._cannot_save and not is_left)
        if is_left or is_sick or lineup.must_go(now).keys() & self._members:
            leader.note_deadline()
            self._regroup(leader)

    def _regroup_for_newcomers(self, leader: Leader) -> None:
        newcomers = set(self.lineup.eligible(self.view.servers, self.now)) - set(self._members)
        # They fetch the newest checkpoint, and all would wait if that were replaced meanwhile.
        is_early = self._is_large and leader.is_about_to_commit
        is_busy = self._probing or self._draining or is_early
        if self._is_worth_regrouping(len(newcomers)) and not is_busy:
            self._probe()

    def _should_yield(self) -> bool:
        """Tells whether the copies have long lacked a server that might reach another leader."""
        linked, now = self.lineup.linked, self.now
        self._unreached_by = (self._unreached_by - linked) & {*self.view.servers}
        is_cause = self._is_short and self._unreached_by
        self._short_since = min(self._short_since, now) if is_cause else inf
        return bool(linked) and now >= max(self._short_since + SHORT_SECONDS, self._yields_from)

    def _end_if_in_vain(self, leader: Leader) -> None:
        view, now, yields = self.view, self.now, self._should_yield()
        if self.lineup.linked or leader.directory.owners or len(view.alive) == 1:
            self._accompanied_at = now
        is_stuck = self._draining and now - self.replication.stuck_since > STUCK_DRAIN_SECONDS
        if now - self._accompanied_at > LONELY_SECONDS:
            self._stand_down("no server or office can reach this one")
        elif yields:
            self._yields_from = now + self._yield_gap
            self._yield_gap = min(2 * self._yield_gap, LONGEST_YIELD_GAP_SECONDS)
            self._stand_down("a server that is needed for the copies cannot reach this one")
        elif self._loses_a_member and self._is_hopeless:
            self.end("a server is leaving, and too few are up to save the tier's work", now)
        elif self._loses_a_member and is_stuck and not view.stop_requested:
            self.end("the checkpoint before a regrouping cannot be saved", now)

    def _is_worth_regrouping(self, newcomers: int) -> bool:
        """Tells whether they could have repaid a regrouping since the last planned stop."""
        repaid = REGROUP_SECONDS * len(self._members) / max(1, newcomers)
        wait = min(repaid, LONGEST_JOIN_GAP_SECONDS)
        return newcomers > 0 and self.now - self._departure_at >= wait

    @property
    def _save_seconds(self) -> float:
        return self.checkpoint_bytes / SAVED_BYTES_A_SECOND

    @property
    def _is_large(self) -> bool:
        return is_large(self.checkpoint_bytes)

    def _note_save(self) -> None:
        """Until this server has led one, a save is taken to last as long as its size demands."""
        took = self.leader.cadence.took_seconds if self.leader else 0
        self.lineup.save_seconds = took or self.lineup.save_seconds or self._save_seconds

    def _leave_out(self, laggards: list[str], leader: Leader) -> None:
        paces = (each.load.seconds_per_micro_batch for each in leader.placement.reports.values())
        usual = median_low(list(filter(None, paces)) or [inf])
        for server in laggards:
            if server == self.name:
                self.too_slow(usual, self.now)
            elif server not in self.lineup.slow:
                self.lineup.slow.add(server)
                self.emit(f.Tell(server, f.TooSlow(usual)))

    def _regroup(self, leader: Leader, all_stay: bool = False) -> None:
        """`all_stay`: every member stays up, so the tier can keep its work in memory."""
        if self.replication.stuck_since < inf or not has_registry(self.view, self.now):
            return
        self._draining = True
        staying = len(set(self._members) - self.lineup.slow) - bool(self._unfitness)
        hands_on = all_stay and self._is_large and self._began_upgraded and staying >= WITNESSES
        leader.request("hand on" if hands_on else "regroup")

    def _stand_down(self, reason: str) -> None:
        self.log("resign", reason=reason)
        self.emit(f.Release(self.name))
        self.end(reason, self.now)
        self._stands_from = self.now + ABSTAIN_SECONDS


def is_large(checkpoint_bytes: int) -> bool:
    return checkpoint_bytes / SAVED_BYTES_A_SECOND > QUICK_SAVE_SECONDS


def _mark(servers: set[str], server: str, is_among: bool) -> None:
    (servers.add if is_among else servers.discard)(server)
