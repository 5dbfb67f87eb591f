"""Which servers have the kept checkpoints: for `status`, and so that `revoke` strands none."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from functools import cache

from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.operator.cluster import Cluster, reaching_registry, writing
from splitlap.operator.opening import require_current
from splitlap.protocol.generation import LEAVE_SECONDS
from splitlap.protocol.lifecycle import state
from splitlap.protocol.lifecycle.retention import only_on
from splitlap.protocol.lifecycle.state import listed, still_awaiting
from splitlap.protocol.outage import REGISTRY_SILENCE_SECONDS
from splitlap.protocol.removal import among, known_teachers
from splitlap.protocol.replication import COPIES, elsewhere, site_name, sites_of
from splitlap.protocol.status import Sighting
from splitlap.server import peers
from splitlap.storage.checkpoints import Reference, copy_name
from splitlap.storage.commit import (
    UNWRITABLE,
    Commit,
    RegistryLost,
    read_commit,
    read_job,
)
from splitlap.storage.etcd_gateway import MEMBER_SECONDS
from splitlap.storage.etcd_reads import read_afresh
from splitlap.storage.files import locked, make_folder
from splitlap.storage.jobs import all_jobs, other_jobs, supplies_of
from splitlap.storage.ownership import awaited_notice
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.sightings import read_sightings
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.transfer import FILES_PATH, require_listed

REVOKING_FOLDER = "revoking"  # only to be locked. NFS locks no file that is open for reading
MOVE_SECONDS = 1800.0  # for one server to get one checkpoint
SLACK_SECONDS = 4.0  # for the rest of a server's look at the registry, and the gap to its next


def shortage(cluster: Cluster, servers: Mapping[str, str], alive: set[str], said: str = "") -> str:
    """A notice, if copies are awaited or short, or a server has some that the job left behind.

    It names no awaited copy again that the notice `said` has named.
    """
    commits = cluster.commits()
    unsaid = [each for each in commits if awaited_notice([each]) not in said]
    if not _kept(commits):
        return ""
    up = {name: address for name, address in servers.items() if name in alive}
    told = asyncio.run(peers.holdings(up, cluster.credentials))
    if up and not told:  # this machine cannot reach them, which says nothing of their disks
        return awaited_notice(unsaid)
    census = {name: each.names for name, each in told.items()}
    notice = _too_few(
        cluster, _without_withdrawn(cluster, commits), census, min(COPIES, len(servers)) or 1
    )
    notice = f"{notice} {awaited_notice(still_awaiting(x, census) for x in unsaid)}".strip()
    # A checkpoint passes for a stray until its server has read its commit, which may take long.
    current, kept = commits[-1], _kept(commits)
    is_saving = current.running or UNWRITABLE.partition("{")[0] in said

    def is_stray(copy: Reference) -> bool:
        is_newest = copy.generation == current.generation and copy.number >= current.next_checkpoint
        return copy not in kept and not (is_saving and is_newest)

    strays = {name: [x.number for x in filter(is_stray, told[name].strays)] for name in told}
    if keepers := sorted(name for name in strays if strays[name]):
        newest = max(max(strays[name]) for name in keepers)
        notice += (
            f" Checkpoints that the registry does not list, up to number {newest}, are on "
            f"{', '.join(keepers)}. They may hold saved work, and stay until you remove them."
        )
    return notice.strip()


def _without_withdrawn(cluster: Cluster, commits: Sequence[Commit]) -> Sequence[Commit]:
    """The operator may delete the checkpoints of earlier jobs that a removal has withdrawn."""
    if len(commits) == 1 or not (removed := cluster.roster.read().removed):
        return commits
    earlier = other_jobs(cluster.shared, commits[-1].job)
    clean = (x.commit for x in earlier if not among(removed, known_teachers(x.job, x.commit)))
    return [*clean, commits[-1]]


def _too_few(
    cluster: Cluster, commits: Sequence[Commit], census: Mapping[str, frozenset[str]], needed: int
) -> str:
    kept = _kept(commits)
    having = {reference: state.having(census, reference) for reference in kept}

    @cache
    def still_kept() -> dict[Reference, str]:
        with read_afresh():  # one may have been pruned meanwhile
            return _kept([*commits[:-1], read_commit(cluster.shared)[0]])

    if short := [each for each in kept if len(having[each]) < needed and each in still_kept()]:
        worst = min(short, key=lambda each: len(having[each]))
        where = ", ".join(having[worst]) or "none"
        return (
            f"Copies are short: {kept[worst]} needs {needed}, and of the servers that are up it is "
            f"on {where}."
        )
    sites = cluster.roster.read().sites
    for each in kept:
        found = sites_of(having[each], sites)
        if len(found) == 1 < len(set(sites.values())) and each in still_kept():
            return (
                f"Of the servers that are up, only those of {site_name(*found)} have {kept[each]}."
            )
    model = [each.reference for each in commits[-1].checkpoints if commits[-1].final]
    if lacking := sorted({x for each in model for x in census if x not in having[each]}):
        return f"The model has yet to reach {', '.join(lacking)}, so leave another server up."
    return ""


def revoke(cluster: Cluster, name: str, at_once: bool = False) -> None:
    """Unless `at_once`, a server goes once its work is saved and another has all it keeps."""
    with reaching_registry():
        if at_once or name not in cluster.merged_roster().servers:
            cluster.revoke(name)
            announce(cluster, [name], is_revoked=True)
            try:
                read_job(cluster.registry)
            except RegistryLost as error:  # the servers may go by another
                raise UserError(
                    f"{name!r} is revoked in {cluster.folder}, but may not be shut out yet: {error}"
                ) from error
            return
    # Two that are revoked together must not count on each other.
    with writing(turn := cluster.folder / REVOKING_FOLDER):
        make_folder(turn)
    with reaching_registry(), locked(turn):
        try:
            require_current(cluster)  # or it does not list all that the server has
        except UserError as error:
            raise UserError(f"{error} To shut {name!r} out at once, add --now.") from error
        if stranded := hand_over(cluster, name, 1):
            raise UserError(
                f"{name!r} may have the only good copy of {stranded[0]}, so it is not revoked. "
                "Have it and another server up, with room on that one's disk, and run this "
                "again. To shut it out at once all the same, add --now."
            )
        if strays := _only_strays(cluster, name):
            raise UserError(
                f"{name!r} has the only copies of checkpoints that the registry does not list "
                f"({listed(strays)}), so it is not revoked. They may hold saved work. Move them "
                "out of its folder, and run this again. To shut it out at once, add --now."
            )
        _drain(cluster, name)
        cluster.revoke(name)
        announce(cluster, [name], is_revoked=True)
        hand_over(cluster, name, COPIES)


def _drain(cluster: Cluster, name: str) -> None:
    """Has the tier commit its work and regroup without that server, if it is up."""
    if name in (servers := cluster.roster.servers()):
        seconds, credentials = LEAVE_SECONDS + SLACK_SECONDS, cluster.credentials
        asyncio.run(peers.ask(servers[name], credentials, peers.Leave(), seconds, name=name))


def _only_strays(cluster: Cluster, name: str) -> list[int]:
    told = asyncio.run(peers.holdings(cluster.roster.servers(), cluster.credentials))
    census = {server: each.names for server, each in told.items()}
    if name in told:
        return sorted(each.number for each in only_on(name, told[name].strays, census))
    last_word = read_sightings(cluster.shared).get(name, Sighting()).strays
    return sorted(int(x.partition("-")[0]) for x in {*last_word}.difference(*census.values()))


def announce(cluster: Cluster, names: Sequence[str], is_revoked: bool = False) -> None:
    """Tells the servers that those invites have ended, and returns once none trains with them.

    A server goes on for a while without the registry, so a silent one is outwaited. A server's new
    invite waits for nobody, since it is made while the others may all be down.
    """
    roster, began = cluster.roster.last_read(), time.monotonic()
    ended = [roster.members[name] for name in names]
    left = {each.address for member in ended for each in member.revocations if each.address}
    news, addresses = peers.TellKnown(ended, ()), {*roster.servers.values(), *left}
    if asyncio.run(peers.tell(addresses, cluster.credentials, news)):
        return
    has_office = any(each.role == "client" for each in ended)
    others = roster.servers.keys() - {*names}
    may_be_unaware = has_office or (is_revoked and _untold(cluster, others, news))
    if may_be_unaware and _may_be_training(cluster):
        _outwait_last_look(cluster, began)


def _outwait_last_look(cluster: Cluster, since: float) -> None:
    """Waits until a server has either read the registry, or left a generation that is over."""
    # It leaves only once a look has failed, which takes two tries of each member.
    failing = 2 * MEMBER_SECONDS * len(cluster.settings.endpoints)
    until = since + max(REGISTRY_SILENCE_SECONDS, failing) + SLACK_SECONDS
    time.sleep(max(0, until - time.monotonic()))


def _untold(cluster: Cluster, servers: set[str], news: peers.TellKnown) -> set[str]:
    addresses = {name: cluster.roster.last_read().members[name].address for name in servers}
    return servers - asyncio.run(peers.acknowledging(addresses, cluster.credentials, news))


def _may_be_training(cluster: Cluster) -> bool:
    with suppress(RegistryUnavailable):
        return read_commit(cluster.shared)[0].running
    return True


def before_replacing(cluster: Cluster, name: str) -> list[str]:
    """A new invite shuts a server out too, but its folder may come back under it."""
    with reaching_registry():
        if name not in cluster.refresh().servers:
            return []
        stranded = hand_over(cluster, name, COPIES)
        _drain(cluster, name)
        return stranded


def hand_over(cluster: Cluster, name: str, count: int) -> list[str]:
    """Has `count` other servers keep each checkpoint, and the files that it builds on.

    Returns what only `name` may have.
    """
    servers, kept = cluster.roster.servers(), _kept(cluster.commits())
    sites = cluster.roster.read().sites

    async def spread(reference: Reference, census: dict[str, frozenset[str]]) -> int:
        having, holders = state.having(census, reference), list[str]()
        for other in sorted(census.keys() - {name}, key=lambda x: (x not in having, x)):
            if len(holders) < count or (count > 1 and elsewhere([other], holders, sites)):
                request = peers.AskCopies(secure=reference)
                at, credentials = servers[other], cluster.credentials
                held = await peers.ask_copies(other, at, credentials, request, MOVE_SECONDS)
                if copy_name(reference) in (held or ()):
                    holders.append(other)
        return len(holders)

    async def left_behind() -> list[Reference]:
        census = await peers.census(servers, cluster.credentials) if kept else {}
        # Its own word is not taken: its disk may only be unreadable for now.
        return [each for each in kept if not await spread(each, census)]

    left = asyncio.run(left_behind())
    still_kept = _kept(cluster.commits())
    stranded = [kept[each] for each in left if each in still_kept]
    return stranded + asyncio.run(_hand_over_supplies(cluster, name, count))


async def _hand_over_supplies(cluster: Cluster, name: str, count: int) -> list[str]:
    """What `name` cannot give either does not keep it, since the operator can send that again."""
    servers, credentials = cluster.roster.servers(), cluster.credentials
    supplies, stranded = supplies_of(all_jobs(cluster.shared)), []
    up = await peers.census(servers, credentials) if supplies else {}

    async def offers(server: str, key: str) -> bool:
        with suppress(ChannelClosed, TimeoutError):
            link = await peers.reach(servers[server], server, credentials, FILES_PATH)
            with closing(link):
                await asyncio.wait_for(require_listed(link, key), MOVE_SECONDS)
                return True
        return False

    for key, what in supplies.items():
        holders, request = 0, peers.AskCopies(supply=key)
        for other in sorted(up.keys() - {name}):
            if holders < count:
                await peers.ask_copies(other, servers[other], credentials, request, MOVE_SECONDS)
                holders += await offers(other, key)
        if not holders and name in up and await offers(name, key):
            stranded.append(what)
    return stranded


def _kept(commits: Sequence[Commit]) -> dict[Reference, str]:
    """The newest first, each with what to call it."""
    return {
        kept.reference: f"checkpoint {kept.reference.number}"
        + (f" of job {job_number(commit.job)}" if len(commits) > 1 else "")
        for commit in reversed(commits)
        for kept in reversed(commit.checkpoints)
    }
