"""Removes an office's text: withdraws the models that it taught, and trains again without it.

Only the first step changes what is handed out. Each later one can be done again by the same call.
"""

from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import SHORT_DIGEST, Job, Model, job_number
from splitlap.job.selection import included, includes
from splitlap.learning.model_files import base_folder, has_digest
from splitlap.operator import control, holdings
from splitlap.operator.delivery import given_folder
from splitlap.operator.lineage import Export, noted_exports
from splitlap.operator.opening import commanding, is_run, require_current
from splitlap.operator.status import read_status
from splitlap.protocol.removal import among, inherited
from splitlap.storage.jobs import KeptJob, all_jobs
from splitlap.storage.rollout import read_rollout
from splitlap.storage.roster import Removal
from splitlap.wire.transfer import FILES_FOLDER

START_KEYS = "start_digest", "start_rank", "start_is_export", "start_taught", "start_text"
TO_SUBMIT = "`splitlap submit` a job that starts from a model which it did not teach."


class Withdrawn(NamedTuple):
    kept: KeptJob
    is_inherited: bool  # through the model that it started from
    took_part: bool
    recipients: int  # offices that may have fetched its model

    @property
    def number(self) -> int:
        return job_number(self.kept.commit.job)


class Findings(NamedTuple):
    office: str
    removal: Removal
    jobs: list[Withdrawn]
    exports: list[Export]
    current: KeptJob

    @property
    def needs_retraining(self) -> bool:
        return any(each.kept.commit.job == self.current.commit.job for each in self.jobs)


def withdraw(folder: Path, office: str) -> Findings:
    """Revokes the office, notes the removal, and finds what that withdraws."""
    if is_run(folder):
        raise UserError(
            f"{folder} is a run. Delete it, and run the job without that office's files."
        )
    with commanding(folder) as cluster:
        require_current(cluster)
        if not read_rollout(cluster.shared).is_upgraded:
            raise UserError(
                "servers of an earlier release would still hand the models out. Finish the "
                "cluster's upgrade first, with `splitlap upgrade`."
            )
        cluster.refresh()
        cluster.roster.note_removal(office, "operator")
        holdings.revoke(cluster, office)
        roster, jobs = cluster.refresh(), all_jobs(cluster.shared)
    offices = [name for name, each in roster.members.items() if each.role == "client" and each.key]
    found = []
    for each in sorted(jobs, key=lambda each: job_number(each.commit.job)):
        is_inherited, took_part = _inherits(each.job, [office]), _took_part(folder, each, office)
        if is_inherited or took_part:
            recipients = len(included(each.job, offices) - {office})
            found.append(Withdrawn(each, is_inherited, took_part, recipients))
    exports = [x for x in noted_exports(folder) if any(x.job == each.number for each in found)]
    return Findings(office, roster.removed[office], found, exports, jobs[-1])


def _inherits(job: Job, removed: Collection[str]) -> bool:
    return bool(among(removed, inherited(job)))


def _took_part(folder: Path, kept: KeptJob, office: str) -> bool:
    if not kept.commit.checkpoints and not kept.commit.running:
        return False
    status = read_status(folder, job_number(kept.commit.job))
    if status and status.clients:
        return any(each.name == office and each.micro_batches for each in status.clients)
    return includes(kept.job, office)  # no server can tell


def retrain(folder: Path, findings: Findings) -> None:
    """Stops the current job, and submits it again from the newest ancestor that is clean."""
    with commanding(folder) as cluster:
        roster, jobs = cluster.roster.read(), all_jobs(cluster.shared)
    last, span = findings.current, [each.kept.job for each in findings.jobs]
    ancestors = _with_ancestors(last, jobs)
    clean = next((x.job.model for x in ancestors if not _inherits(x.job, roster.removed)), None)
    if clean is None and (not last.job.model.start_digest or last.job.model.start_offices):
        raise UserError(f"no clean ancestor of the current job is known. {TO_SUBMIT}")
    job = _again(last.job, clean, folder)
    if all(each.clients.only for each in span):
        names = sorted({name for each in span for name in included(each, roster.clients)})
        job = replace(job, clients=replace(job.clients, only=tuple(names) or UNSET))
    if not roster.clients:
        raise UserError(f"no office is left to train. Invite some, and {TO_SUBMIT}")
    given = given_folder(folder, last.commit.model)
    base = given or base_folder(job)
    if last.commit.final is None:
        control.request_stop(folder)
    control.submit(folder, job, base, bool(given))


def _with_ancestors(last: KeptJob, jobs: Sequence[KeptJob]) -> list[KeptJob]:
    """Lists it, and for each of its ancestors' starts the first job that had it, newest first."""
    firsts: dict[str, KeptJob] = {}
    for each in sorted(jobs, key=lambda each: job_number(each.commit.job)):
        if each.commit.model == last.commit.model:
            firsts.setdefault((each.job.model.start_digest or "")[:SHORT_DIGEST], each)
    found = [last]
    for start, each in reversed(firsts.items()):
        if any(x.start == start for heir in found for x in heir.job.model.start_taught or ()):
            found.append(each)
    return found


def _again(job: Job, clean: Model | None, folder: Path) -> Job:
    """Returns the job with that start, or with none, and to teach every office's whole text."""
    clean = clean or Model(job.model.name)
    start = {key: getattr(clean, key) for key in (*START_KEYS, "start_offices")}
    adapter = folder.resolve() / FILES_FOLDER / clean.start_digest if clean.start_digest else None
    if adapter and not has_digest(adapter.name, adapter):
        raise UserError(f"{adapter}, the newest clean ancestor, is damaged or gone. {TO_SUBMIT}")
    model = replace(job.model, start_from=adapter and str(adapter), **start)
    train = replace(job.train, text="all", replay=UNSET)
    return replace(job, model=model, train=train, clients=replace(job.clients, only=UNSET))
