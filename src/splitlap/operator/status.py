"""Reads a job's status: from its leader, its ending, or the offices that are gathering."""

import asyncio
import itertools
import time
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job.selection import included
from splitlap.operator.checkpoints import last_commit, load_record
from splitlap.operator.cluster import Cluster
from splitlap.operator.opening import is_run, open_cluster, published, require_current
from splitlap.planning.pace import trip_tokens
from splitlap.protocol.leader.at_rest import saved_figures
from splitlap.protocol.ledger import Record
from splitlap.protocol.messages import Message
from splitlap.protocol.status import ClientLoad, ClientStatus, Status
from splitlap.protocol.terms import awaits_consents, undecided
from splitlap.server import peers
from splitlap.storage import commit as keys
from splitlap.storage import profiles
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import Commit, read_commit, read_job
from splitlap.storage.declines import read_declines
from splitlap.storage.files import read_sealed
from splitlap.storage.ownership import awaited_notice
from splitlap.storage.registry import RegistryUnavailable
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial

CLOCK_PROBE_SECONDS = 0.5


def read_status(folder: Path, job: int | None = None) -> Status | None:
    """None while no server leads."""
    if is_run(folder) and job in (None, 1):
        statuses = published(folder, keys.STATUS_FILE, lambda x: read_sealed(x, Status))
        status = max(statuses, key=lambda s: (s.generation, bool(s.ending), s.time), default=None)
        if not (status and status.ending) or still_ends_so(
            folder, status.ending, status.checkpoint
        ):
            return status
    with open_cluster(folder, job) as cluster:
        require_current(cluster)
        commit, _ = read_commit(cluster.registry)
        # A leader that trains on without the registry has no lease.
        leader = cluster.registry.holders(keys.LEADER_LEASE).get(keys.LEADER_LEASE, commit.leader)
        with suppress(UserError):  # looking needs no right to write
            cluster.refresh()
        servers = cluster.roster.read().servers
        if (final := commit.final) is not None:
            if commit.start and not final.clients and (final.is_doubted or not final.notice):
                final = _with_figures(final, folder, job, commit, cluster)
            if final.is_doubted and commit.is_approved:
                notice = f"Its model is now approved, and handed over. At its end: {final.notice}"
                return replace(final, is_doubted=False, notice=notice)
            return final
        if cluster.registry.holders(keys.ALIVE_LEASES) and not profiles.is_resolved(
            cluster.registry
        ):
            return _gathering_status(cluster, commit)
        return asyncio.run(_live_status(cluster, servers, leader)) if leader in servers else None


def still_ends_so(run: Path, ending: str, checkpoint: int) -> bool:
    """A run's files tell of its last ending, which only the commit record can vouch for."""
    try:
        final = last_commit(run).final
    except (UserError, RegistryUnavailable):  # its registry is lost, so nothing has changed since
        return True
    return final is not None and (final.ending, final.checkpoint) == (ending, checkpoint)


def _with_figures(
    final: Status, folder: Path, number: int | None, commit: Commit, cluster: Cluster
) -> Status:
    """For a job that ended with no leader to report. Its checkpoint has them."""
    try:
        record = commit.updated(_record_once(folder, final.checkpoint, number, commit.start))
    except UserError:
        notice = f"{final.notice} Its figures are in its checkpoint, which is out of reach."
        return replace(final, notice=f"{notice} {awaited_notice([commit])}".strip())
    job = read_job(cluster.registry)
    figures = saved_figures(job, commit.generation, record, included(job, record.accounts))
    figures = replace(figures, is_doubted=final.is_doubted, notice=final.notice)
    return replace(figures, ending=final.ending, began_at=commit.began_at, time=final.time)


@lru_cache(maxsize=1)
def _record_once(folder: Path, number: int, job: int | None, _: Reference | None) -> Record:
    """A page asks every few seconds, and for each fetch a server checks the whole checkpoint."""
    return load_record(folder, number, job)


def _gathering_status(cluster: Cluster, commit: Commit) -> Status:
    """No server leads until the job is resolved."""
    job, ready = read_job(cluster.registry), profiles.read_offices(cluster.registry)
    offices = [
        ClientStatus(name, "invited", None, 0, 0, ClientLoad())
        for name in sorted(included(job, cluster.roster.read().clients))
    ]
    for office in (here := [office for office in offices if office.name in ready]):
        office.state = "ready"
        office.micro_batches = (
            ready[office.name].scaled_to(trip_tokens(job)).per_epoch * job.train.epochs
        )
    when = f"all are, or {job.clients.gather_seconds:g} s after the last arrival"
    asked = undecided(read_declines(cluster.registry, job)) - ready.keys() - commit.orders.dismissed
    if awaits_consents(len(here), sum(office.name in asked for office in offices)):
        when = "as many are ready as have yet to consent. `splitlap dismiss` ends that wait"
    return Status(
        mode=job.train.mode,
        model=job.model.name,
        time=time.time(),
        notice=f"{len(here)} of {len(offices)} offices are ready. The job begins when {when}.",
        micro_batches=sum(office.micro_batches for office in offices),
        clients=offices,
    )


async def _live_status(cluster: Cluster, servers: dict[str, str], leader: str) -> Status | None:
    answer = await _ask(cluster, servers[leader], peers.AskStatus())
    status = answer.status if isinstance(answer, peers.TellStatus) else None
    if status is None:
        return None
    status.time = time.time()  # it has just answered, whatever its clock and ours say
    absent = sorted(servers.keys() - {server.name for server in status.servers})
    wrong = await asyncio.gather(*(_has_wrong_clock(cluster, servers[name]) for name in absent))
    for name in itertools.compress(absent, wrong):
        status.notice += f" {name} is left out, since its clock is weeks off. Set it."
    status.notice = status.notice.strip()
    return status


async def _has_wrong_clock(cluster: Cluster, address: str) -> bool:
    try:
        (await dial(address, cluster.credentials, silence=CLOCK_PROBE_SECONDS)).close()
    except ChannelClosed as closed:
        return closed.by_date
    return False


async def _ask(cluster: Cluster, address: str, request: Message) -> Message | None:
    with suppress(ChannelClosed):
        channel = await dial(address, cluster.credentials, silence=peers.SILENCE_SECONDS)
        channel.send(request)
        try:
            return await peers.Reader(channel).receive()
        finally:
            channel.close()
    return None
