"""The operator's commands to a job: submit, stop, resume, dismiss and approve."""

import time
from collections.abc import Callable, Sequence
from operator import attrgetter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import NEWEST_KEYS, Job, continued, job_number
from splitlap.job.selection import included, require_matched
from splitlap.learning.model_files import base_folder, has_digest, is_model, relocated
from splitlap.learning.start import job_fingerprint, with_start
from splitlap.operator.ancestry import ledger_if_needed, with_known_lineage
from splitlap.operator.checkpoints import await_scores, last_commit
from splitlap.operator.cluster import Cluster
from splitlap.operator.delivery import deliver, deliver_wanted, given_folder, keep_start, note_given
from splitlap.operator.lineage import (
    Submitted,
    note_job,
    noted_jobs,
    require_none_removed,
)
from splitlap.operator.opening import commanding, is_run, open_cluster, require_current
from splitlap.operator.serials import give, last_serial
from splitlap.planning.sizing import without_pace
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
from splitlap.protocol.removal import inherited, teachers
from splitlap.server.model_check import check_job, mark_checked
from splitlap.storage import changes, profiles
from splitlap.storage import commit as keys
from splitlap.storage.commit import Commit, read_commit, read_job
from splitlap.storage.jobs import (
    JobRegistry,
    KeptJob,
    add_job,
    all_jobs,
    other_jobs,
)
from splitlap.storage.registry import Registry
from splitlap.storage.rollout import read_rollout
from splitlap.storage.roster import RosterView
from splitlap.storage.sightings import may_be_a_clone
from splitlap.wire.transfer import FILES_FOLDER

STOP_POLL_SECONDS, STOP_WAIT_SECONDS = 0.2, 120


def request_stop(folder: Path, job: int | None = None) -> None:
    with commanding(folder, job) as cluster:
        _order(cluster, Stop())


def confirm(folder: Path) -> None:
    """Raises `UserError` unless a server reads what this folder has stored. A run needs none."""
    if not is_run(folder):
        with open_cluster(folder) as cluster:
            cluster.require_confirmed()


def confirm_if_in_doubt(folder: Path) -> None:
    """For a command that may be given while the servers are down, but not on a clone."""
    if not is_run(folder):
        with open_cluster(folder) as cluster:
            if may_be_a_clone(cluster.shared):
                cluster.require_confirmed()


def _order(cluster: Cluster, order: Order, registry: JobRegistry | None = None) -> Commit:
    return give(cluster.folder, registry or cluster.registry, cluster.roster, order)


def dismiss(folder: Path, names: Sequence[str]) -> None:
    with commanding(folder) as cluster:
        require_current(cluster)
        cluster.refresh()
        _order(cluster, Dismiss(tuple(names)))


def approve(folder: Path, job: int | None = None) -> int:
    """Returns the checkpoint's number. A later one, after `resume`, needs its own approval."""
    if await_scores(folder, job) and last_commit(folder, job).is_doubted:
        raise UserError(
            "the model is in doubt, now that the scoring has ended. Read `splitlap status`, and "
            "approve it again if it is good."
        )
    with commanding(folder, job) as cluster:
        require_current(cluster)
        _require_not_withdrawn(cluster)
        model = _order(cluster, Approve()).preferred
        assert model is not None
        return model.number


def _require_not_withdrawn(cluster: Cluster) -> None:
    if removed := cluster.removed():
        commit = read_commit(cluster.registry)[0]
        names = teachers(
            read_job(cluster.registry), commit, ledger_if_needed(cluster.folder, commit)
        )
        cure = "`splitlap remove` trains it again without that office."
        require_none_removed(removed, names, "this job's model", cure)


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
    model = job_fingerprint(job, base)
    with commanding(folder) as cluster:
        require_matched(job, (roster := cluster.roster.read()).clients)
        if read_rollout(cluster.shared).is_upgraded:  # or its nodes would refuse the key
            job = with_known_lineage(cluster.folder, all_jobs(cluster.shared), job, model, base)
        cure = "Start from an earlier one that `splitlap export` wrote, or from the base model."
        require_none_removed(cluster.removed(), inherited(job), "the job's starting model", cure)
        _require_room_for_anchors(job, base, roster)
        _require_known_keys(cluster, job)
        keep_start(cluster.folder, job)
        if given:
            note_given(cluster.folder, model, base)
        if start := job.model.start_digest:
            deliver(cluster, start, cluster.folder / FILES_FOLDER / start)
        if given or Path(job.model.name).is_absolute():
            deliver(cluster, model, base, job.model.name)
        last = _ended(cluster)
        taken = [each.id for each in noted_jobs(cluster.folder)]
        registry = add_job(cluster.shared, read_commit(last)[0], job, taken=taken)
        mark_checked(registry, model, job)
        _order(cluster, MoveOn(Commit(job=registry.job, model=model), time.time()), last)
        note_job(cluster.folder, Submitted(registry.job, job, time.time()))
        return job_number(registry.job)


def _require_room_for_anchors(job: Job, base: Path, roster: RosterView) -> None:
    from splitlap.learning.model import describe  # torch, which is slow to import
    from splitlap.server.worker import require_room_for_anchors

    offices, servers = len(included(job, roster.clients)), max(1, len(roster.servers))
    require_room_for_anchors(job, describe(base, job), offices, servers)


def _require_known_keys(cluster: Cluster, job: Job) -> None:
    """A node of an earlier release could not read a job that has one of the newest keys."""
    rollout = read_rollout(cluster.shared)
    is_known = dict.fromkeys(NEWEST_KEYS, rollout.is_upgraded)
    is_known["model.start_recited"] = rollout.is_current
    for key in is_known:
        if attrgetter(key)(job) is not msgspec.UNSET and not is_known[key]:
            raise UserError(
                f"this job has {key}, which earlier releases cannot read. Finish the cluster's "
                "upgrade first, with `splitlap upgrade`."
            )


def _ended(cluster: Cluster) -> JobRegistry:
    """Returns the current job's registry, if the cluster can move on from that job."""
    require_current(cluster)
    cluster.refresh()  # the registry may have been restored from before a revocation
    registry = JobRegistry(cluster.shared, read_commit(cluster.shared)[0].job)
    _await_stop(registry)
    await_scores(cluster.folder)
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
    with commanding(folder, number) as cluster:
        require_current(cluster)
        cluster.refresh()  # the registry may have been restored from before a revocation
        registry = cluster.registry
        _require_not_withdrawn(cluster)
        if callable(job):  # a run checks its own offices, which it may have yet to invite
            require_matched(job(saved := read_job(registry)), cluster.roster.read().clients, saved)
        _require_known_keys(cluster, job(read_job(registry)) if callable(job) else job)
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
        profiles.pin_pace(registry, change(without_pace(saved)) if callable(change) else change)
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
