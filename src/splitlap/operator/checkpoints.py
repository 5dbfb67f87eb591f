"""Reads and exports a job's checkpoints, given a run, a cluster, a server's folder or a backup."""

import asyncio
import logging
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.learning.model_files import base_folder, is_model
from splitlap.operator.folders import Folders, is_server_folder, read_head
from splitlap.operator.lineage import note_export, require_none_removed, taught_to
from splitlap.operator.opening import (
    is_run,
    open_cluster,
    published,
    require_current,
)
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.choice import Choice, pick
from splitlap.protocol.lifecycle.state import listed
from splitlap.protocol.removal import inherited, teachers
from splitlap.protocol.status import Status
from splitlap.server import peers
from splitlap.storage import commit as keys
from splitlap.storage.checkpoints import (
    CLIENT_OPTIMIZER_FILE,
    OPTIMIZER_FILE,
    RECORD_FILE,
    WEIGHTS_FILE,
    BadCopy,
    CheckpointStore,
    Reference,
    verify,
)
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import (
    job_folders,
    numbered,
)
from splitlap.storage.migration import read_record
from splitlap.storage.registry import RegistryUnavailable
from splitlap.text import counted, printable
from splitlap.wire.channel import ChannelClosed

if TYPE_CHECKING:
    from splitlap.storage.contents import Contents

SCORES_POLL_SECONDS = 1
REGROUPING_SECONDS = 300  # that servers may need to start, and to load a large model
MOMENTS = OPTIMIZER_FILE, CLIENT_OPTIMIZER_FILE  # over half of a checkpoint's bytes
RECITES = "This checkpoint, or its ancestor, recites the text of %s, which anyone can draw out."

_log = logging.getLogger(__name__)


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
            copies = published(folder, keys.HEAD_FILE, read_head)
            if not copies:
                raise
            return max(copies, key=lambda commit: commit.position)


def await_scores(folder: Path, job: int | None = None) -> bool:
    """Waits while the offices score a job that has stopped. Tells whether it had to.

    Servers that are up may be unable to begin, as when only those that are down have the model.
    """
    if not _is_being_scored(folder, job):
        return False
    _log.warning("The offices are still scoring the stopped job. Waiting for that.")
    at_work = time.monotonic()
    while _is_being_scored(folder, job):
        if (status := _leaders_status(folder)) and status.servers:
            at_work = time.monotonic()
        elif time.monotonic() > at_work + REGROUPING_SECONDS:
            why = printable(status.notice) if status else "Their logs say why."
            _log.warning("The servers that are up cannot go on with the scoring. %s", why)
            break
        time.sleep(SCORES_POLL_SECONDS)
    return True


def _is_being_scored(folder: Path, job: int | None) -> bool:
    commit = last_commit(folder, job)
    if commit.late_scoring != "under way" or commit.is_approved or is_server_folder(folder):
        return False
    with suppress(RegistryUnavailable), open_cluster(folder) as cluster:
        is_current = cluster.commits()[-1].job == commit.job
        return is_current and bool(cluster.registry.holders(keys.ALIVE_LEASES))
    return False


def _leaders_status(folder: Path) -> Status | None:
    with open_cluster(folder) as cluster:
        leader = cluster.registry.holders(keys.LEADER_LEASE).get(keys.LEADER_LEASE, "")
        address = cluster.roster.read().servers.get(leader)
    if address is None:
        return None
    asking = peers.ask(address, cluster.credentials, peers.AskStatus(), peers.SILENCE_SECONDS)
    return answer.status if isinstance(answer := asyncio.run(asking), peers.TellStatus) else None


def kept_checkpoints(folder: Path, job: int | None = None) -> list[int]:
    return [each.reference.number for each in last_commit(folder, job).checkpoints]


def load_checkpoint(
    folder: Path, number: Choice = "last", job: int | None = None, but: tuple[str, ...] = ()
) -> "Contents":
    """It need not download the files that are named in `but`."""
    from splitlap.storage.contents import Contents  # torch, which `status` does not need

    return Contents.from_files(_good_copy(folder, number, job, but))


def load_record(folder: Path, number: int, job: int | None = None) -> Record:
    return read_record(_good_copy(folder, number, job, (WEIGHTS_FILE, *MOMENTS))[RECORD_FILE])


def _good_copy(
    folder: Path, number: Choice, job: int | None, but: tuple[str, ...]
) -> dict[str, bytes]:
    commit = last_commit(folder, job)
    kept, wanted = commit.checkpoints, pick(commit, number, str(folder))
    if files := fetch_copy(folder, wanted, but):
        return files
    others = listed(each.reference.number for each in kept if each.reference != wanted)
    raise UserError(
        f"no good copy of checkpoint {wanted.number} can be reached. Start the servers that hold "
        f"it, or give the folder of one, or choose another. Others kept: {others}."
    )


def fetch_copy(
    folder: Path, reference: Reference, but: tuple[str, ...] = ()
) -> dict[str, bytes] | None:
    for files in _copies(folder, reference, but):
        with suppress(BadCopy):
            verify(reference, files, but)
            return files
    return None


def _copies(
    folder: Path, reference: Reference, but: tuple[str, ...] = ()
) -> Iterable[dict[str, bytes]]:
    if is_run(folder) or is_server_folder(folder):
        servers = folder.glob("nodes/*") if is_run(folder) else [folder]
        for own in sorted(own for server in servers for own in job_folders(server).values()):
            with suppress(BadCopy):
                yield CheckpointStore(own / keys.CHECKPOINTS_FOLDER).read(reference)
        return
    with open_cluster(folder) as cluster:
        untried = dict(cluster.roster.servers())
    while untried:
        # A silent server must not be outwaited first, since the checkpoint is soon pruned.
        holder = asyncio.run(peers.first_holder(untried, cluster.credentials, reference))
        for address in [untried.pop(name) for name in ([holder] if holder else [*untried])]:
            with suppress(ChannelClosed):
                yield asyncio.run(
                    peers.download(address, cluster.credentials, reference, but)
                ).files


def export_checkpoint(
    folder: Path,
    out: Path,
    number: Choice = None,
    merged: bool = False,
    model: Path | None = None,
    job: int | None = None,
    despite_removal: bool = False,
) -> int:
    """Returns the checkpoint's number. `model` is the base model, if not where the job says."""
    from splitlap.learning.export import export
    from splitlap.learning.model import describe

    if number in (None, "best"):
        await_scores(folder, job)
    commit = last_commit(folder, job)
    saved = load_checkpoint(folder, number, job_number(commit.job), but=MOMENTS)
    if not despite_removal:
        cure = "Export a model that was trained without it, or add --despite-removal."
        require_none_removed(
            removed_offices(folder), teachers(saved.job, commit, saved.record), "this model", cure
        )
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
    recited = commit.recited(record, saved.job)

    def note(written: Path) -> None:
        if not (is_server_folder(folder) or is_run(folder)):
            names = teachers(saved.job, commit, record)
            note_export(folder, job_number(commit.job), record.number, out, names, recited, written)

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
        trained_on=commit.model,
        unlearnt=commit.unlearnt(record),
        earlier=tuple(sorted(inherited(saved.job, commit))),
        recited=recited,
        before_release=note,
    )
    if recited:
        _log.warning(RECITES, counted(recited, "office"))
    return record.number


def removed_offices(folder: Path) -> set[str]:
    if is_run(folder):  # which has no removals, and whose registry may be down
        return set()
    if is_server_folder(folder):
        copies = Folders([folder]).copies.values()
        return {name for copy in copies for name, each in copy.members.items() if each.removal}
    with open_cluster(folder) as cluster:
        return set(cluster.removed())
