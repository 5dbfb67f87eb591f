"""Finds out who taught a model where a job's own record does not say."""

import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from splitlap.errors import RunError, UserError
from splitlap.job import UNNAMED, Job, job_number
from splitlap.learning.model_files import is_model, resolve_model
from splitlap.learning.start import base_card, inheriting
from splitlap.operator.checkpoints import load_record
from splitlap.operator.cluster import Cluster
from splitlap.operator.delivery import given_folder
from splitlap.operator.lineage import Export, notes_of
from splitlap.operator.serials import give
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.commands import Trace
from splitlap.protocol.recital import offices_recited
from splitlap.protocol.removal import inherited, own_teachers
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob, all_jobs
from splitlap.text import printable

UNTRACED = "Job %d's base model, %s, is not to be found. So any removal will withdraw that job."

_log = logging.getLogger(__name__)


def ledger_if_needed(folder: Path, commit: Commit) -> Record | None:
    """Reads the newest ledger of a job whose record names no teachers, if a server has it."""
    if commit.newest and UNNAMED in own_teachers(commit):
        with suppress(UserError):
            return load_record(folder, commit.newest.number, job_number(commit.job))
    return None


def with_known_lineage(
    cluster: Path, jobs: Sequence[KeptJob], job: Job, fingerprint: str, base: Path
) -> Job:
    """Adds to a new job's lineage what the cluster knows of its base and start, cards or none."""
    notes = notes_of(cluster, base)
    if job.model.start_from:
        notes += notes_of(cluster, Path(job.model.start_from))
    names = _teachers_of_base(notes, jobs, job, fingerprint, base) - inherited(job)
    return inheriting(job, names, max((_recited(each, jobs) for each in notes), default=0))


def _recited(export: Export, jobs: Sequence[KeptJob]) -> int:
    """Its checkpoint may have been scored only since."""
    commits = (each.commit for each in jobs if job_number(each.commit.job) == export.job)
    return max([export.recited, *(offices_recited(x.recitals, export.checkpoint) for x in commits)])


def _teachers_of_base(
    notes: Sequence[Export], jobs: Sequence[KeptJob], job: Job, fingerprint: str, base: Path
) -> set[str]:
    """A card of an earlier release leaves out who taught its own base."""
    facts, names = base_card(job, base), {name for each in notes for name in each.teachers}
    bases = {fingerprint, facts.fingerprint} if facts else {fingerprint}
    names.update(facts.teachers if facts else ())
    for commit in (each.commit for each in jobs if each.commit.model in bases):
        traced = {*commit.orders.base_offices}
        # This very base is at hand, even if it was not when that job was traced.
        names |= traced - {UNNAMED} if commit.model == fingerprint else traced
    return names


def trace_bases(cluster: Cluster) -> None:
    """Stores who taught each job's base model, where an earlier release has left that out."""
    jobs = sorted(all_jobs(cluster.shared), key=lambda each: job_number(each.commit.job))
    traced: dict[str, set[str]] = {}
    for at, kept in enumerate(jobs):
        # The first job's base cannot be a model of this cluster.
        if (model := kept.commit.model) in ("", jobs[0].commit.model):
            continue
        if model not in traced:
            traced[model] = _traced(cluster.folder, jobs, kept)
        if not traced[model] <= inherited(kept.job, kept.commit):
            cluster.select(job_number(kept.commit.job))
            order = Trace(tuple(sorted(traced[model])))
            commit = give(cluster.folder, cluster.registry, cluster.roster, order)
            jobs[at] = replace(kept, commit=commit)


def _traced(cluster: Path, jobs: Sequence[KeptJob], kept: KeptJob) -> set[str]:
    model, fingerprint = kept.job.model, kept.commit.model
    with suppress(UserError, RunError):
        base = given_folder(cluster, fingerprint) or resolve_model(
            model.name, model.revision, patient=False
        )
        if is_model(fingerprint, base):
            return _teachers_of_base(notes_of(cluster, base), jobs, kept.job, fingerprint, base)
    if not model.start_offices:
        _log.warning(UNTRACED, job_number(kept.commit.job), printable(model.name))
    return set(model.start_offices or {UNNAMED})
