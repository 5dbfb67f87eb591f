"""Removes an office's text: withdraws the models that it taught, and trains again without it.

Only the first step changes what is handed out. Each later one can be done again by the same call.
"""

from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import SHORT_DIGEST, UNNAMED, Job, Model, job_number
from splitlap.job.selection import included, includes
from splitlap.learning.card import Provenance
from splitlap.learning.model_files import base_folder, has_digest, is_model
from splitlap.learning.start import base_card
from splitlap.operator import control, holdings
from splitlap.operator.ancestry import ledger_if_needed
from splitlap.operator.delivery import given_folder
from splitlap.operator.lineage import Export, Submitted, noted_exports, noted_jobs, notes_of
from splitlap.operator.opening import commanding, is_run, require_current
from splitlap.operator.status import read_status
from splitlap.protocol.removal import among, inherited, own_teachers
from splitlap.server.model_check import check_new_job
from splitlap.storage.jobs import KeptJob, all_jobs
from splitlap.storage.rollout import read_rollout
from splitlap.storage.roster import Removal
from splitlap.wire.transfer import FILES_FOLDER

START_KEYS = "start_digest", "start_rank", "start_is_export", "start_taught", "start_text"
LINEAGE_KEYS = "start_offices", "start_recited"
TO_SUBMIT = "`splitlap submit` a job that starts from a model which it did not teach."


class Withdrawn(NamedTuple):
    kept: KeptJob
    is_inherited: bool  # through the model that it started from
    took_part: bool
    is_certain: bool  # or nothing names its teachers
    recipients: int  # offices that may have fetched its model

    @property
    def number(self) -> int:
        return job_number(self.kept.commit.job)


class Findings(NamedTuple):
    office: str
    removal: Removal
    jobs: list[Withdrawn]
    lost: list[int]  # jobs that it may have taught, and that a recovery has left out
    undone: list[int]  # likewise, of which a recovery may have left out the later work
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
        if not read_rollout(cluster.shared).is_current:
            raise UserError(
                "servers of an earlier release would still hand the models out. Finish the "
                "cluster's upgrade first, with `splitlap upgrade`."
            )
        cluster.refresh()
        cluster.roster.note_removal(office, "operator")
        holdings.revoke(cluster, office)
        roster, jobs = cluster.refresh(), all_jobs(cluster.shared)
    offices = [name for name, each in roster.members.items() if each.role == "client" and each.key]
    jobs_in_order = sorted(jobs, key=lambda each: job_number(each.commit.job))
    found = [x for each in jobs_in_order if (x := _withdrawn(folder, each, office, offices))]
    removal, kept = roster.removed[office], {each.commit.job: each.commit for each in jobs}
    noted = {each.id: each for each in noted_jobs(folder)}
    lost = {job_number(x) for x in noted.keys() - kept if _may_hold(noted[x], office, removal)}
    restored = (x for x, commit in kept.items() if commit.restores)
    undone = {job_number(x) for x in restored if x not in noted or noted[x].at < removal.at}
    undone -= {each.number for each in found}
    latest = {each.folder: each for each in noted_exports(folder)}.values()
    numbers = {each.number for each in found}
    exports = [each for each in latest if each.job in numbers or among([office], each.teachers)]
    return Findings(office, removal, found, sorted(lost), sorted(undone), exports, jobs[-1])


def _withdrawn(folder: Path, kept: KeptJob, office: str, offices: list[str]) -> Withdrawn | None:
    commit = kept.commit
    status = read_status(folder, job_number(commit.job)) if commit.running else None
    own = own_teachers(commit, status)
    if UNNAMED in own:
        own = own_teachers(commit, ledger_if_needed(folder, commit))
    names = own | (earlier := inherited(kept.job, commit))
    if not among([office], names):
        return None
    # Its list of offices may have been another when they fetched.
    recipients = offices if commit.orders.settings else included(kept.job, offices)
    is_inherited, took_part = (bool(among([office], each)) for each in (earlier, own))
    return Withdrawn(kept, is_inherited, took_part, office in names, len({*recipients} - {office}))


def _may_hold(lost: Submitted, office: str, removal: Removal) -> bool:
    if lost.job is None:
        return True
    is_heir = bool(among([office], inherited(lost.job)))
    return is_heir or (lost.at < removal.at and includes(lost.job, office))


def retrain(folder: Path, findings: Findings) -> None:
    """Stops the current job, and submits it again from the newest ancestor that is clean."""
    with commanding(folder) as cluster:
        roster, jobs = cluster.roster.read(), all_jobs(cluster.shared)
    last = findings.current
    withdrawn = next(each for each in findings.jobs if each.kept == last)
    if not (withdrawn.is_certain or withdrawn.is_inherited):
        raise UserError(
            "no server can tell whether that office taught the current job. Start the servers, "
            "and run this again."
        )
    clean = _clean_start(folder, last, jobs, roster.removed)
    job = _for_its_offices(_again(last.job, clean.model, folder), last, roster.clients)
    base = (given := given_folder(folder, clean.fingerprint)) or base_folder(job)
    if not is_model(clean.fingerprint, base):
        raise UserError(
            f"{base} no longer has the base model of the newest clean ancestor. Put that back, "
            f"and run this again. Or {TO_SUBMIT}"
        )
    # The kept adapter has neither its card nor its tokenizer, so its job's word on those stands.
    checked = check_new_job(job, base)[0]
    lineage = {key: getattr(checked.model, key) for key in LINEAGE_KEYS}
    job = replace(checked, model=replace(job.model, **lineage))
    if last.commit.final is None:
        control.request_stop(folder)
    control.submit(folder, job, base, bool(given))


def _for_its_offices(job: Job, last: KeptJob, offices: Collection[str]) -> Job:
    """A pilot stays one, but for those whose teaching of its ancestors has to be done again."""
    names = set(included(job, offices))
    if job.clients.only:
        since = {*(last.job.model.start_taught or ())} - {*(job.model.start_taught or ())}
        again = inherited(last.job, last.commit) - inherited(job) | {x.client for x in since}
        names |= again.intersection(offices)
        job = replace(job, clients=replace(job.clients, only=tuple(sorted(names))))
    if not names:
        raise UserError(f"no office of that job is left to train. Invite some, and {TO_SUBMIT}")
    return job


class Clean(NamedTuple):
    model: Model  # its base, and any starting adapter
    fingerprint: str  # of that base


def _clean_start(
    folder: Path, last: KeptJob, jobs: Sequence[KeptJob], removed: Collection[str]
) -> Clean:
    """Finds the newest clean base and start of its lineage."""
    for each in _with_ancestors(last, jobs):
        if not among(removed, inherited(each.job, each.commit)):
            return Clean(each.job.model, each.commit.model)
    clean = Clean(Model(last.job.model.name, revision=last.job.model.revision), last.commit.model)
    made_by = {
        x.job for x in notes_of(folder, _folder(folder, clean)) if among(removed, x.teachers)
    }
    for each in jobs:  # its base is an export of this cluster, which may have lost its card
        number = job_number(each.commit.job)
        if number in made_by and number < job_number(last.commit.job):
            return _clean_start(folder, each, jobs, removed)
    while (facts := _card(folder, clean)) and among(removed, facts.teachers):
        # The base is a merged export that the office taught, so its own job's start is next.
        made_from = facts.fingerprint, facts.settings.get("model.start_digest")
        for each in jobs:
            if (each.commit.model, each.job.model.start_digest or None) == made_from:
                return _clean_start(folder, each, jobs, removed)
        clean = Clean(Model(facts.base_model, revision=facts.revision), facts.fingerprint)
    return clean


def _card(folder: Path, base: Clean) -> Provenance | None:
    return base_card(Job(base.model), _folder(folder, base))


def _folder(folder: Path, base: Clean) -> Path:
    return given_folder(folder, base.fingerprint) or base_folder(Job(base.model))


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
    start = {key: getattr(clean, key) for key in ("name", "revision", *START_KEYS, *LINEAGE_KEYS)}
    adapter = folder.resolve() / FILES_FOLDER / clean.start_digest if clean.start_digest else None
    if adapter and not has_digest(adapter.name, adapter):
        raise UserError(f"{adapter}, the newest clean ancestor, is damaged or gone. {TO_SUBMIT}")
    model = replace(job.model, start_from=adapter and str(adapter), **start)
    if adapter:  # which a job on a merged export need not fit
        rank = model.lora_rank and max(model.lora_rank, clean.start_rank or 0)
        model = replace(model, adapter="lora", lora_rank=rank, lora_targets=clean.lora_targets)
    return replace(job, model=model, train=replace(job.train, text="all", replay=UNSET))
