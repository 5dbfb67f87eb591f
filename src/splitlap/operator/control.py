"""The operator's hand on a job: look, stop, resume, export.

`folder` is a run's or a cluster's. To read a checkpoint, a server's or a backup will do too.
`job` is a job's number, and the current job's by default.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, continued, job_number
from splitlap.learning.model_files import base_folder, fingerprint, has_digest, is_model, relocated
from splitlap.learning.start import with_start
from splitlap.operator.cluster import CLUSTER_FILE, Cluster, reaching_registry
from splitlap.operator.delivery import deliver, deliver_wanted, given_folder, keep_start, note_given
from splitlap.operator.folders import Folders, is_server_folder, read_head
from splitlap.operator.lineage import taught_to
from splitlap.operator.serials import give, last_serial
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.choice import Choice, pick
from splitlap.protocol.lifecycle.commands import (
    JOB_CHANGED,
    Approve,
    Dismiss,
    MoveOn,
    Order,
    Resume,
    Stop,
    ended,
)
from splitlap.protocol.lifecycle.state import listed
from splitlap.protocol.messages import Message
from splitlap.protocol.status import ClientLoad, ClientStatus, Status
from splitlap.recipe import trip_tokens
from splitlap.selection import included, require_matched
from splitlap.server import peers
from splitlap.server.model_check import check_job, mark_checked
from splitlap.storage import changes, profiles
from splitlap.storage import commit as keys
from splitlap.storage.checkpoints import RECORD_FILE, BadCopy, CheckpointStore, Reference, verify
from splitlap.storage.commit import Commit, read_ahead, read_commit, read_job
from splitlap.storage.files import read_sealed
from splitlap.storage.jobs import (
    JobRegistry,
    KeptJob,
    add_job,
    job_folders,
    numbered,
    other_jobs,
)
from splitlap.storage.migration import read_record
from splitlap.storage.ownership import awaited_notice
from splitlap.storage.registry import Registry, RegistryUnavailable
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.transfer import FILES_FOLDER

if TYPE_CHECKING:
    from splitlap.storage.contents import Contents

T = TypeVar("T")

CLOCK_PROBE_SECONDS = 0.5
STOP_POLL_SECONDS, STOP_WAIT_SECONDS = 0.2, 120


def read_status(folder: Path, job: int | None = None) -> Status | None:
    """None while no server leads."""
    if is_run(folder) and job in (None, 1):
        statuses = _published(folder, keys.STATUS_FILE, lambda x: read_sealed(x, Status))
        return max(statuses, key=lambda s: (s.generation, bool(s.ending), s.time), default=None)
    with open_cluster(folder, job) as cluster:
        require_current(cluster)
        commit, _ = read_commit(cluster.registry)
        # A leader that trains on without the registry has no lease.
        leader = cluster.registry.holders(keys.LEADER_LEASE).get(keys.LEADER_LEASE, commit.leader)
        with suppress(UserError):  # looking needs no right to write
            cluster.refresh()
        servers = cluster.roster.read().servers
        if (final := commit.final) is not None:
            is_bare = commit.start and not (final.clients or final.notice)
            return _with_figures(final, folder, job, commit, cluster) if is_bare else final
        if cluster.registry.holders(keys.ALIVE_LEASES) and not profiles.is_resolved(
            cluster.registry
        ):
            return _gathering_status(cluster)
        return asyncio.run(_live_status(cluster, servers, leader)) if leader in servers else None


def _with_figures(
    final: Status, folder: Path, number: int | None, commit: Commit, cluster: Cluster
) -> Status:
    """For a job that ended with no leader to report. Its checkpoint has them."""
    try:
        record = commit.updated(_record_once(folder, final.checkpoint, number, commit.start))
    except UserError:
        notice = "Its figures are in its checkpoint, which is out of reach."
        return replace(final, notice=f"{notice} {awaited_notice([commit])}".strip())
    leader = Leader(read_job(cluster.registry), commit.generation, record, 0, [""], "", 0)
    leader.set_roster(included(leader.job, record.accounts))
    figures = replace(overview(leader, 0, 0), leader="", servers=[], notice="")
    return replace(figures, ending=final.ending, began_at=commit.began_at, time=final.time)


@lru_cache(maxsize=1)
def _record_once(folder: Path, number: int, job: int | None, _: Reference | None) -> Record:
    """A page asks every few seconds, and each fetch is of the whole checkpoint."""
    return load_record(folder, number, job)


def _gathering_status(cluster: Cluster) -> Status:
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
    return Status(
        mode=job.train.mode,
        model=job.model.name,
        time=time.time(),
        notice=f"{len(here)} of {len(offices)} offices are ready. The job begins when all are, or "
        f"{job.clients.gather_seconds:g} s after the last arrival.",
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


def request_stop(folder: Path, job: int | None = None) -> None:
    with open_cluster(folder, job) as cluster:
        _order(cluster, Stop())


def _order(cluster: Cluster, order: Order, registry: JobRegistry | None = None) -> Commit:
    return give(cluster.folder, registry or cluster.registry, cluster.roster, order)


def dismiss(folder: Path, names: Sequence[str]) -> None:
    with open_cluster(folder) as cluster:
        require_current(cluster)
        cluster.refresh()
        _order(cluster, Dismiss(tuple(names)))


def approve(folder: Path, job: int | None = None) -> int:
    """Returns the checkpoint's number. A later one, after `resume`, needs its own approval."""
    with open_cluster(folder, job) as cluster:
        require_current(cluster)
        model = _order(cluster, Approve()).preferred
        assert model is not None
        return model.number


def current_job(folder: Path, job: int | None = None) -> Job:
    with open_cluster(folder, job) as cluster:
        return read_job(cluster.registry)


def list_jobs(folder: Path) -> list[KeptJob]:
    """The current one comes last. A run has only one, and its registry may be down."""
    if is_run(folder):
        return []
    with open_cluster(folder) as cluster:
        commit = read_commit(cluster.shared)[0]
        current = KeptJob(commit, read_job(JobRegistry(cluster.shared, commit.job)))
        return [*other_jobs(cluster.shared, commit.job), current]


def supply_servers(folder: Path) -> str:
    """Returns what the servers lack and this machine cannot send, if anything."""
    if is_run(folder):
        return ""
    with open_cluster(folder) as cluster:
        return deliver_wanted(cluster)


def require_ended(folder: Path) -> None:
    if is_run(folder):
        raise UserError(f"{folder} is a run, which has one job. Run the next in a new folder.")
    with open_cluster(folder) as cluster:
        _ended(cluster)


def submit(folder: Path, job: Job, base: Path, given: bool = False) -> int:
    """Returns its number. `base` has passed `check_job`, and is not the hub's if it was `given`."""
    model = fingerprint(base)
    with open_cluster(folder) as cluster:
        require_matched(job, cluster.roster.read().clients)
        keep_start(cluster.folder, job)
        if given:
            note_given(cluster.folder, model, base)
        if start := job.model.start_digest:
            deliver(cluster, start, cluster.folder / FILES_FOLDER / start)
        if given or Path(job.model.name).is_absolute():
            deliver(cluster, model, base, job.model.name)
        last = _ended(cluster)
        registry = add_job(cluster.shared, read_commit(last)[0], job)
        mark_checked(registry, model, job)
        _order(cluster, MoveOn(Commit(job=registry.job, model=model), time.time()), last)
        return job_number(registry.job)


def _ended(cluster: Cluster) -> JobRegistry:
    """Returns the current job's registry, if the cluster can move on from that job."""
    require_current(cluster)
    cluster.refresh()  # the registry may have been restored from before a revocation
    registry = JobRegistry(cluster.shared, read_commit(cluster.shared)[0].job)
    _await_stop(registry)
    ended(changes.read_state(registry, cluster.roster.read)[0])
    return registry


def note_checked(folder: Path, fingerprint: str) -> None:
    with open_cluster(folder) as cluster:
        mark_checked(cluster.registry, fingerprint, read_job(cluster.registry))


def resume(
    folder: Path,
    job: Job | Callable[[Job], Job],
    number: int | None = None,
    since: int | None = None,
) -> None:
    """Stores the job, and clears a stop or an ending. An earlier job becomes the current one.

    `job` has passed `check_job`, or is a change to the stored one. A stop stands if it came
    after the folder's `last_serial` was `since`.
    """
    with open_cluster(folder, number) as cluster:
        require_current(cluster)
        cluster.refresh()  # the registry may have been restored from before a revocation
        registry = cluster.registry
        if callable(job):  # a run checks its own offices, which it may have yet to invite
            require_matched(job(saved := read_job(registry)), cluster.roster.read().clients, saved)
        last = None if registry.current else _ended(cluster)
        before = _change_job(registry, job, cluster.folder)
        keeps_stop = since is not None and last_serial(cluster.folder) > since
        commit = _order(cluster, Resume(before, time.time(), keeps_stop))
        if last:
            _order(cluster, MoveOn(commit, time.time()), last)
    for path in folder.glob(f"nodes/*/{keys.STATUS_FILE}"):
        path.unlink()


def _own_commit(registry: JobRegistry) -> tuple[Commit, int]:
    commit, revision = read_commit(registry)
    if commit.job != registry.job:
        raise UserError(JOB_CHANGED)
    return commit, revision


def _change_job(registry: JobRegistry, change: Job | Callable[[Job], Job], cluster: Path) -> Job:
    """Checks and stores the new settings. Returns them as they were."""
    while True:
        saved, revision = keys.read_job_entry(registry)
        job, commit = change(saved) if callable(change) else change, _own_commit(registry)[0]
        saved = _after_moves(saved, job, commit.model)
        if commit.model:
            _require_same_base(saved, job)
        if profiles.is_resolved(registry):
            job = continued(saved, job)
        elif job.model.start_from and not job.model.start_digest:
            job = with_start(job)
        if callable(change) and commit.model:
            _require_usable(saved, job, commit.model, profiles.is_resolved(registry), cluster)
        if commit.shape and (job.server, job.wire) != (saved.server, saved.wire):
            from splitlap.server.worker import require_room  # torch, which is slow to import

            require_room(job, *commit.shape)
        if registry.swap(keys.JOB_KEY, revision, msgspec.json.encode(job)):
            return saved


def _require_usable(saved: Job, new: Job, model: str, is_resolved: bool, cluster: Path) -> None:
    """Every node would exit on such a change. Only one that could needs the base model here."""

    def shape(job: Job) -> tuple[object, ...]:
        train = job.train
        return job.model, job.server, train.longest, train.micro_batch, train.optimizer

    revision = new.model.revision
    if revision and revision != saved.model.revision and not is_model(model, base_folder(new)):
        raise UserError(f"model.revision {revision!r} is not this job's base model. Check it.")
    if not is_resolved and shape(new) != shape(saved):
        start = new.model.start_digest
        if start and (kept := cluster / FILES_FOLDER / start).is_dir():  # the user's may be gone
            new = replace(new, model=replace(new.model, start_from=str(kept)))
        new, base = with_start(new), given_folder(cluster, model) or base_folder(new)
        check_job(base, new)
        if new.model.start_from:  # its base was checked when the job was made, and cannot change
            from splitlap.learning.model import initial_weights  # torch, which is slow to import

            initial_weights(base, new, Path(new.model.start_from))


def _await_stop(registry: Registry) -> None:
    deadline = time.monotonic() + STOP_WAIT_SECONDS
    while read_commit(registry)[0].is_stopping and registry.holders(keys.LEADER_LEASE):
        if time.monotonic() > deadline:
            raise UserError("the job is still stopping. Try again once `status` says that it has.")
        time.sleep(STOP_POLL_SECONDS)


def _after_moves(saved: Job, new: Job, base: str) -> Job:
    """The base model and the starting adapter may be elsewhere, if they are the same."""
    old, now = saved.model, relocated(saved, new).model
    folders = (old.name, now.name, base), (old.start_from, now.start_from, old.start_digest)
    for before, after, digest in folders:
        if after and after != before and digest and not has_digest(digest, Path(after)):
            return saved
    return replace(saved, model=now)


def _require_same_base(saved: Job, new: Job) -> None:
    before, after = saved.model, new.model
    moved = before.revision and after.revision and before.revision != after.revision
    if before.start_from != after.start_from:
        raise UserError("model.start_from cannot change. Change it back, or start a new job.")
    if moved or before.name != after.name:
        raise UserError(
            f"this job was made for model.name {before.name!r} at model.revision "
            f"{before.revision!r}. Change them back, or start a new job."
        )


def kept_checkpoints(folder: Path, job: int | None = None) -> list[int]:
    return [each.reference.number for each in last_commit(folder, job).checkpoints]


def load_checkpoint(folder: Path, number: Choice = "last", job: int | None = None) -> "Contents":
    from splitlap.storage.contents import Contents  # torch, which `status` does not need

    return Contents.from_files(_good_copy(folder, number, job))


def load_record(folder: Path, number: int, job: int | None = None) -> Record:
    return read_record(_good_copy(folder, number, job)[RECORD_FILE])


def _good_copy(folder: Path, number: Choice, job: int | None) -> dict[str, bytes]:
    commit = last_commit(folder, job)
    kept, wanted = commit.checkpoints, pick(commit, number, str(folder))
    if files := fetch_copy(folder, wanted):
        return files
    others = listed(each.reference.number for each in kept if each.reference != wanted)
    raise UserError(
        f"no good copy of checkpoint {wanted.number} can be reached. Start the servers that hold "
        f"it, or give the folder of one, or choose another. Others kept: {others}."
    )


def fetch_copy(folder: Path, reference: Reference) -> dict[str, bytes] | None:
    for files in _copies(folder, reference):
        with suppress(BadCopy):
            verify(reference, files)
            return files
    return None


def require_current(cluster: Cluster) -> None:
    """Refuses a registry that is lost, or that a server knows to be outdated."""
    read_job(cluster.registry)
    for name in read_ahead(cluster.shared, read_commit(cluster.shared)[0]):
        raise UserError(
            f"the registry is older than what {name!r} has seen of it, so the job waits. "
            f"{keys.RECOVER}."
        )


def export_checkpoint(
    folder: Path,
    out: Path,
    number: Choice = None,
    merged: bool = False,
    model: Path | None = None,
    job: int | None = None,
) -> int:
    """Returns the checkpoint's number. `model` is the base model, if not where the job says."""
    from splitlap.learning.export import export
    from splitlap.learning.model import describe

    commit = last_commit(folder, job)
    saved = load_checkpoint(folder, number, job_number(commit.job))
    base = base_folder(saved.job, model)
    if commit.model and not is_model(commit.model, base):
        raise UserError(
            f"{base} is damaged, or is not the base model of this job. Give that one with --model."
        )
    shape = describe(base, saved.job)
    saved.require_layouts(shape.client, shape.server)
    record = saved.record
    as_first = {name: x.digest for name, x in record.accounts.items() if not x.rereads.was_reread}
    splits = (split for name, split in record.history.splits.items() if name in as_first)
    export(
        base,
        saved.job,
        saved.client,
        saved.server,
        out,
        merged,
        record.number,
        record.steps,
        record.older_split,
        snapshots=tuple(sorted([*as_first.values(), *splits])),
        taught=taught_to(record, saved.job),
        run=folder.resolve() if is_run(folder) else None,
    )
    return record.number


def is_run(folder: Path) -> bool:
    return (folder / "cluster" / CLUSTER_FILE).exists()


def cluster_folder(folder: Path) -> Path:
    return folder / "cluster" if is_run(folder) else folder


@contextmanager
def open_cluster(folder: Path, job: int | None = None) -> Iterator[Cluster]:
    with reaching_registry():
        cluster = Cluster.open(cluster_folder(folder))
        if job is not None:
            cluster.select(job)
        yield cluster


def last_commit(folder: Path, job: int | None = None) -> Commit:
    if is_server_folder(folder):
        alone = Folders([folder])
        commit = alone.newest_commit()
        if job is not None:
            commit = numbered([*(each.commit for each in alone.jobs().values()), commit], job)
        return alone.safe(commit)
    with open_cluster(folder) as cluster:
        try:
            require_current(cluster)
            commits = cluster.commits()
            return commits[-1] if job is None else numbered(commits, job)
        except RegistryUnavailable:
            # A run's etcd stops with the run, and its leaders leave a copy of each commit.
            copies = _published(folder, keys.HEAD_FILE, read_head)
            if not copies:
                raise
            return max(copies, key=lambda commit: commit.position)


def _published(folder: Path, name: str, read: Callable[[Path], T]) -> list[T]:
    found = []
    for path in folder.glob(f"nodes/server-*/{name}"):
        try:
            found.append(read(path))
        except OSError:
            continue
        except ValueError as error:
            # An older commit of another server would be exported as the newest.
            if name == keys.HEAD_FILE:
                raise UserError(
                    f"{path} is damaged ({error}). Remove it, or export from {path.parent}."
                ) from error
    return found


def _copies(folder: Path, reference: Reference) -> Iterable[dict[str, bytes]]:
    if is_run(folder) or is_server_folder(folder):
        servers = folder.glob("nodes/*") if is_run(folder) else [folder]
        for own in sorted(own for server in servers for own in job_folders(server).values()):
            with suppress(BadCopy):
                yield CheckpointStore(own / keys.CHECKPOINTS_FOLDER).read(reference)
        return
    with open_cluster(folder) as cluster:
        addresses = cluster.roster.servers().values()
    for address in addresses:
        with suppress(ChannelClosed):
            yield asyncio.run(peers.download(address, cluster.credentials, reference)).files


async def _ask(cluster: Cluster, address: str, request: Message) -> Message | None:
    with suppress(ChannelClosed):
        channel = await dial(address, cluster.credentials, silence=peers.SILENCE_SECONDS)
        channel.send(request)
        try:
            return await peers.Reader(channel).receive()
        finally:
            channel.close()
    return None
