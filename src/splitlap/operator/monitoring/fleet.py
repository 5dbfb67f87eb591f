"""Adds to the leader's status what it cannot know: every box that is not there, and why."""

import asyncio
import time
from pathlib import Path

from msgspec.structs import replace

from splitlap.client.hours import Hours
from splitlap.job.selection import included, unmatched
from splitlap.operator.cluster import Cluster
from splitlap.operator.holdings import shortage
from splitlap.operator.monitoring.readiness import in_words, with_readiness
from splitlap.operator.monitoring.words import NO_STATUS, OUT_OF_THE_JOB, date, is_running
from splitlap.operator.opening import is_run, open_cluster
from splitlap.protocol.removal import among, teachers
from splitlap.protocol.rollout import PRESENT_SECONDS
from splitlap.protocol.status import (
    LAST_ENDINGS,
    ClientLoad,
    ClientStatus,
    ServerLoad,
    ServerStatus,
    Sighting,
    Status,
)
from splitlap.protocol.terms import OBJECTIONS, Objection, undecided
from splitlap.server import peers
from splitlap.storage.commit import ALIVE_LEASES, UNWRITABLE, read_commit, read_job
from splitlap.storage.declines import read_declines
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.rollout import upgrade_notice
from splitlap.storage.roster import Member
from splitlap.storage.sightings import age, expiry, read_sightings
from splitlap.text import counted
from splitlap.wire.credentials import CLOCK_SKEW

LONGEST_START_SECONDS = 3600  # a server holds no lease while it downloads the base model
AWAY = ("invited", "absent", "departed")
OWING_NOTHING = ("done", *OUT_OF_THE_JOB)
WITHDRAWN = (
    "This job's model is withdrawn, since the text of {} is to be removed. `splitlap remove` "
    "trains it again, and writes the record for that office."
)
ALL_DECLINED = (
    "Every office has declined this job, so it cannot begin until one agrees. To offer another, "
    "use `splitlap stop` and then `splitlap submit`."
)


def with_fleet(folder: Path, job: int | None, status: Status | None) -> Status | None:
    """With no status, a cluster still has its boxes. Those of a run end with it."""
    if is_run(folder) and not (status and is_running(status)):
        return status
    with open_cluster(folder, job) as cluster:
        if status is None:
            status = Status(mode=read_job(cluster.registry).train.mode, notice=_why_none(cluster))
        if not is_run(folder):
            status = replace(status, data="")  # the job file's is for trials
        declines = read_declines(cluster.registry, settings := read_job(cluster.registry))
        roster, seen = cluster.roster.read(), read_sightings(cluster.shared)
        leases = cluster.shared.holders(ALIVE_LEASES)
        alive = {key.removeprefix(ALIVE_LEASES) for key in leases}
        # A registry that is slow, or can only be read, lacks the leases of servers that are up.
        unleased = {name: at for name, at in roster.servers.items() if name not in alive}
        up = asyncio.run(peers.obstacles(unleased, cluster.credentials))
        if status.notice == NO_STATUS and any(up.values()) and not alive:
            status = replace(status, notice=max(up.values()))
        alive |= {name for name, obstacle in up.items() if not obstacle}
        if not is_run(folder):
            notice = shortage(cluster, roster.servers, {*alive, *up}, status.notice)
            status = replace(status, notice=f"{status.notice} {notice}".strip())
        if upgrade := upgrade_notice(cluster.shared, roster):
            status = replace(status, notice=f"{status.notice} {upgrade}".strip())
        commit = read_commit(cluster.registry)[0]
        if removed := among(roster.removed, teachers(settings, commit, status)):
            notice = WITHDRAWN.format(", ".join(removed))
            status = replace(status, notice=f"{notice} {status.notice}".strip())
        if not cluster.registry.current:
            return _with_declines(status, declines)
        others = roster.clients - included(settings, roster.clients)
        status = joined(status, roster.members, seen, alive, time.time(), others)
        for each in status.servers if commit.restores else ():  # which may have lost its sighting
            if each.state == "invited" and roster.members[each.name].invited_at < commit.resumed_at:
                each.state, each.why = "dead", "It has not been seen since the recovery."
        status = with_readiness(status)
        if problem := unmatched(settings, [each.name for each in status.clients]):
            status = replace(status, notice=f"{status.notice} {problem}".strip())
        return _with_declines(_with_skipped(status, cluster.registry.job), declines)


def _with_skipped(status: Status, job: str) -> Status:
    """Adds the chats that each office skipped as too long, and one length that holds them all."""
    skipping = []
    for office in status.clients:
        if office.state in OUT_OF_THE_JOB:
            continue
        if office.seen and office.seen.job == job and office.seen.too_long.chats:
            skipping.append(own := office.seen.too_long)
            why = f"It skipped {counted(own.chats, 'chat')} of up to {own.needed:,} tokens."
            office.too_long, office.why = own, f"{office.why} {why}".strip()
    if not skipping:
        return status
    notice = (
        f"{counted(len(skipping), 'office')} skipped "
        f"{counted(sum(each.chats for each in skipping), 'chat')} as too long. A job with "
        f"train.sequence_length = {max(each.needed for each in skipping)} would hold all, "
        "if its model reads that many tokens."
    )
    return replace(status, notice=f"{status.notice} {notice}".strip())


def _with_declines(status: Status, declines: dict[str, Objection]) -> Status:
    """Marks the offices that have declined the job with some of their text still unlearnt."""

    def marked(office: ClientStatus) -> ClientStatus:
        if office.name not in declines or office.server or office.state in OWING_NOTHING:
            return office
        why = f"It declines this job, because {OBJECTIONS[declines[office.name]]}."
        grace = office.grace_seconds_left if office.name in asked else 0
        return replace(office, state="declined", why=why, grace_seconds_left=grace, returns_at=None)

    asked = undecided(declines)
    offices, notice = [*map(marked, status.clients)], status.notice
    if names := {each.name for each in offices if each.state == "declined"}:
        if count := len(names & asked):
            notice = f"The job lacks the consent of {counted(count, 'office')}. {notice}"
        if count := len(names - asked):
            refusing = counted(count, "office")
            notice = f"{refusing} declined this job, and will not be awaited. {notice}"
        has_none = all(each.state in ("declined", *OWING_NOTHING) for each in offices)
        if has_none and status.model and not (status.micro_batches or status.ending):
            notice = f"{ALL_DECLINED} {status.notice}"
    return replace(status, clients=offices, notice=notice.strip())


def _why_none(cluster: Cluster) -> str:
    """A registry at its quota, or on a full disk, is still read but gives no server the lease."""
    try:
        cluster.shared.try_write()
    except RegistryUnavailable as error:
        return UNWRITABLE.format(error)
    return NO_STATUS


def joined(
    status: Status,
    members: dict[str, Member],
    seen: dict[str, Sighting],
    alive: set[str],
    now: float,
    excluded: frozenset[str] = frozenset(),
) -> Status:
    up = {name: seen[name] for name in alive & seen.keys()}
    # What a leader said of its connections went with it.
    current = is_running(status)
    known_offices = {each.name: each for each in status.clients}
    known_servers = {each.name: each for each in status.servers}
    offices, servers, notices = [], [], [status.notice]
    for name, member in sorted(members.items()):
        if member.role == "client":
            office = known_offices.get(name) or ClientStatus(
                name, "invited", None, 0, 0, ClientLoad()
            )
            office = replace(office, seen=seen.get(name), expires_at=expiry(member, seen.get(name)))
            if not current:
                office.server = None
                if office.state in ("training", "waiting"):
                    office.state = "absent"
            _explain_office(office, member, up, status, now)
            if name in excluded:
                office = replace(office, state="excluded", why="", returns_at=None)
            offices.append(office)
        else:
            server = known_servers.get(name) or ServerStatus(name, 0, False, ServerLoad())
            server = replace(server, seen=seen.get(name), clients=server.clients if current else 0)
            if not (current and name in known_servers and name in alive):
                _explain_server(server, member, name in alive, now)
            elif server.seen:
                server.seen = replace(server.seen, at=now)
            if member.state == "active" and name in up and up[name].ailment:
                notices.append(f"{name} needs mending: {up[name].ailment}.")
            if server.state == "serving" and name in up and _is_weeks_off(up[name].at, now):
                notices.append(f"{name}'s clock and this machine's are weeks apart. Set them.")
            servers.append(server)
    status = replace(status, clients=offices, servers=servers, notice=" ".join(notices).strip())
    return replace(status, seconds_left=_seconds_left(status, now)) if current else status


def _is_weeks_off(stamped_at: float, now: float) -> bool:
    """Its open connections go on, but new ones may refuse its certificates."""
    return abs(stamped_at - now) > CLOCK_SKEW.total_seconds()


def _explain_office(
    office: ClientStatus, member: Member, up: dict[str, Sighting], status: Status, now: float
) -> None:
    seen, clocks = office.seen or Sighting(), {name: each.at for name, each in up.items()}
    has_server = seen.event == "came" and any(seen.process == x.process for x in up.values())
    is_here = has_server and not status.ending  # between jobs, no departure is noted
    if office.seen and (office.server or is_here):
        office.seen = replace(seen, at=now)
    if office.state == "ready" and not (office.server or is_here):
        office.state = "absent"
    state, awake_at = office.state, _hours(office).next_start(now)
    if member.state != "active":
        state = member.state
        office.why = "The operator revoked it." if state == "revoked" else "It has left for good."
    elif state == "paused":
        office.why = f"The servers paused it, because {office.fault}."
    elif state == "waiting":
        office.why = "It keeps the rest of its text to mix with that of absent offices."
    elif office.server or state == "ready":
        pass
    elif office.expires_at and office.expires_at < min(clocks.values(), default=now):
        state, what = "expired", "certificate" if member.key else "invite"
        office.why = f"Its {what} expired on {date(office.expires_at)}. Invite it again."
    elif seen.event == "refused":
        state, office.why = "refused", f"Refused: {seen.reason}"
    elif seen.event == "failed":
        state, office.why = "failed", f"It stopped, because {seen.reason}. Its log has the cure."
    elif state not in AWAY:
        pass
    elif awake_at > now:
        state, office.returns_at = "sleeping", awake_at
        office.why = f"Outside its --hours until {date(awake_at)}."
    elif is_here and seen.activity:
        state, office.why = "preparing", f"It is {in_words(seen.activity)}."
    elif is_here:
        state, office.why = "standby", "It waits for a server to take it on."
    elif has_server:
        if status.ending in LAST_ENDINGS or age(seen, clocks, now) > PRESENT_SECONDS:
            state = "absent" if state == "invited" else state
            office.why = "The job is not running."
        else:
            state, office.why = "standby", "At its last call, it waited for the job to be resumed."
    elif member.key:
        state = "absent" if state == "invited" else state
        office.why = {
            "left": f"It left: {seen.reason}.",
            "came": "It has not come back since its server stopped.",
        }.get(seen.event, "It has enrolled, and not come to train.")
    if office.state != "done" or member.state != "active":
        office.state = state


def _explain_server(server: ServerStatus, member: Member, is_alive: bool, now: float) -> None:
    seen = server.seen or Sighting()
    if member.state != "active":
        server.state = "revoked"
    elif is_alive and seen.event == "came" and seen.activity:
        server.state, server.why = "starting", f"It is {in_words(seen.activity)}."
    elif is_alive:
        why = {"refused": f"Refused: {seen.reason}", "failed": f"It {seen.reason}"}
        server.state, server.why = "idle", why.get(seen.event, "")
    elif seen.event == "starting" and now < seen.at + LONGEST_START_SECONDS:
        server.state = "starting"
    elif server.seen or server.load.budget_bytes:
        server.state, server.why = "dead", "It was killed, hangs or cannot reach the registry."
        if seen.event == "left":
            server.why = f"It exited: {seen.reason.rstrip('.')}."
    else:
        server.state = "invited"


def _hours(office: ClientStatus) -> Hours:
    seen = office.seen
    return Hours(seen.hours, seen.utc_offset) if seen and seen.hours else Hours()


def _seconds_left(status: Status, now: float) -> float | None:
    """The tier needs some office awake, and each office its slowest stage for each trip left."""
    coming = ("sleeping", "preparing", "standby")
    working = [x for x in status.clients if x.server or x.state in coming]
    working = [each for each in working if each.state != "done"]
    left = status.seconds_left
    if left is None and status.progress and any(each.returns_at for each in working):
        left = status.seconds * (1 - status.progress) / status.progress
    if left is None or not working:
        return left
    ends = [min(_hours(each).end_of(left, now) for each in working)]
    for office in () if status.has_limit else working:
        load, trips = office.load, office.micro_batches - office.saved - office.retired
        pace = load.slowest_stage_seconds
        if (hours := _hours(office)).minutes != Hours().minutes:
            ends.append(hours.end_of(trips * pace, now))
    return max(ends) - now
