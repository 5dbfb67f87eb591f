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
from splitlap.learning.card import read_provenance
from splitlap.learning.model_files import base_folder, has_digest, resolve_model
from splitlap.operator import control, holdings
from splitlap.operator.delivery import given_folder
from splitlap.operator.lineage import Export, Submitted, noted_exports, noted_jobs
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
    lost: list[int]  # jobs that it may have taught, and that a recovery has left out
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
    removal, kept = roster.removed[office], {each.commit.job for each in jobs}
    lost = (x for x in noted_jobs(folder) if x.id not in kept and _may_hold(x, office, removal))
    numbers = sorted({job_number(each.id) for each in lost})
    exports = [each for each in noted_exports(folder) if among([office], each.teachers)]
    return Findings(office, removal, found, numbers, exports, jobs[-1])


def _may_hold(lost: Submitted, office: str, removal: Removal) -> bool:
    if lost.job is None:
        return True
    return _inherits(lost.job, [office]) or (lost.at < removal.at and includes(lost.job, office))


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
    clean, given = _clean_start(folder, last, jobs, roster.removed)
    job = _again(last.job, clean, folder)
    if all(each.clients.only for each in span):
        names = sorted({name for each in span for name in included(each, roster.clients)})
        job = replace(job, clients=replace(job.clients, only=tuple(names) or UNSET))
    if not roster.clients:
        raise UserError(f"no office is left to train. Invite some, and {TO_SUBMIT}")
    base = given or base_folder(job)
    if last.commit.final is None:
        control.request_stop(folder)
    control.submit(folder, job, base, bool(given))


def _clean_start(
    folder: Path, last: KeptJob, jobs: Sequence[KeptJob], removed: Collection[str]
) -> tuple[Model, Path | None]:
    """Finds the newest base clean base and start of its lineage, and any folder of `--model`."""
    given = given_folder(folder, last.commit.model)
    for each in _with_ancestors(last, jobs):
        if not _inherits(each.job, removed):
            return each.job.model, given
    model = Model(last.job.model.name, revision=last.job.model.revision)
    while facts := read_provenance(given or resolve_model(model.name, model.revision)):
        if not among(removed, facts.teachers):
            break
        # The base is a merged export that the office taught, so its own job's start is next.
        made_from = facts.fingerprint, facts.settings.get("model.start_digest")
        for each in jobs:
            if (each.commit.model, each.job.model.start_digest or None) == made_from:
                return _clean_start(folder, each, jobs, removed)
        model = Model(facts.base_model, revision=facts.revision)
        given = given_folder(folder, facts.fingerprint)
    return replace(model, start_offices=tuple(sorted(facts.teachers)) if facts else UNSET), given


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


def _again(job: Job, clean: Model, folder: Path) -> Job:
    """Returns the job with that base and start, and to teach every office's whole text."""
    start = {key: getattr(clean, key) for key in ("name", "revision", *START_KEYS, "start_offices")}
    adapter = folder.resolve() / FILES_FOLDER / clean.start_digest if clean.start_digest else None
    if adapter and not has_digest(adapter.name, adapter):
        raise UserError(f"{adapter}, the newest clean ancestor, is damaged or gone. {TO_SUBMIT}")
    model = replace(job.model, start_from=adapter and str(adapter), **start)
    train = replace(job.train, text="all", replay=UNSET)
    return replace(job, model=model, train=train, clients=replace(job.clients, only=UNSET))
