"""Finds out who taught a model, and whether it recites, where a job's own record does not say."""

import logging
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from splitlap.errors import RunError, UserError
from splitlap.job import UNNAMED, Job, job_number
from splitlap.learning.card import Provenance, read_provenance
from splitlap.learning.model_files import has_digest, is_model, resolve_model
from splitlap.learning.start import base_card, inheriting
from splitlap.operator.checkpoints import load_record
from splitlap.operator.cluster import Cluster
from splitlap.operator.delivery import given_folder
from splitlap.operator.lineage import Export, notes_of
from splitlap.operator.serials import give
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.commands import Trace
from splitlap.protocol.removal import inherited, own_teachers
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob, all_jobs
from splitlap.text import printable
from splitlap.wire.transfer import FILES_FOLDER

UNTRACED = "Job %d's base model, %s, is not to be found. So any removal will withdraw that job."
HELD = "Job %d may descend from a model that recites an office's text, so it waits for `approve`."

_log = logging.getLogger(__name__)


class Origin(NamedTuple):
    """What a job starts from."""

    base: str  # its fingerprint
    start: str | None  # the adapter's digest

    def includes(self, kept: KeptJob) -> bool:
        """Whether that job started from nothing more, so that all it inherited is here too."""
        start = kept.job.model.start_digest
        return bool(self.base) and kept.commit.model == self.base and start in (None, self.start)


class Traces(NamedTuple):
    """What is left of an earlier job's base or start."""

    notes: Sequence[Export] = ()
    card: Provenance | None = None
    teachers: frozenset[str] = frozenset()
    is_lost: bool = False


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
    notes, cards = notes_of(cluster, base), [base_card(job, base)]
    if job.model.start_from:
        notes += notes_of(cluster, Path(job.model.start_from))
        cards.append(read_provenance(Path(job.model.start_from)))
    names = _teachers_of_base(notes, jobs, job, fingerprint, base) - inherited(job)
    recited = _recited(jobs, notes, cards, Origin(fingerprint, job.model.start_digest))
    return inheriting(job, names, recited)


def _recited(
    jobs: Sequence[KeptJob],
    notes: Sequence[Export],
    cards: Iterable[Provenance | None],
    origin: Origin,
) -> int:
    """Counts the offices whose text the models with those notes and cards were found to recite.

    A checkpoint may have been scored only since, and a card of 0.5.0 leaves out its ancestors.
    """
    counts, origins = [each.recited for each in notes], [origin]
    for card in filter(None, cards):
        counts.append(card.recited)
        origins.append(Origin(card.fingerprint, card.settings.get("model.start_digest")))
    for kept in jobs:
        commit, job = kept.commit, kept.job
        exported = (each.checkpoint for each in notes if each.job == job_number(commit.job))
        counts += [commit.recited_at(checkpoint, job) for checkpoint in exported]
        if any(each.includes(kept) for each in origins):
            counts.append(commit.inherited_recital(job))
    return max(counts, default=0)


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
    """Stores what each job inherits, where an earlier release has left that out."""
    jobs = sorted(all_jobs(cluster.shared), key=lambda each: job_number(each.commit.job))
    bases: dict[str, Traces] = {"": Traces(), jobs[0].commit.model: Traces()}  # not of this cluster
    for at, kept in enumerate(jobs):
        commit, job = kept.commit, kept.job
        if commit.model not in bases:
            bases[commit.model] = _traces_of_base(cluster.folder, jobs, kept)
        base, start = bases[commit.model], _traces_of_start(cluster.folder, job)
        origin = Origin(commit.model, job.model.start_digest)
        recited = _recited(jobs, [*base.notes, *start.notes], [base.card, start.card], origin)
        if base.is_lost or start.is_lost:  # so it may be any earlier model
            recited = max([recited, *map(_ever_recited, jobs[:at])])
        if not base.teachers <= inherited(job, commit) or recited > commit.inherited_recital(job):
            if recited and not commit.awaits_approval(job) and not commit.is_approved:
                _log.warning(HELD, job_number(commit.job))
            cluster.select(job_number(commit.job))
            order = Trace(tuple(sorted(base.teachers)), recited)
            commit = give(cluster.folder, cluster.registry, cluster.roster, order)
            jobs[at] = replace(kept, commit=commit)


def _ever_recited(kept: KeptJob) -> int:
    numbers = 0, *kept.commit.recital_counts
    return max(kept.commit.recited_at(each, kept.job) for each in numbers)


def _traces_of_start(cluster: Path, job: Job) -> Traces:
    """The cluster's folder keeps the adapter's weights, but only the user's has its card."""
    model = job.model
    if not (model.start_from and model.start_digest):
        return Traces()
    own, kept = Path(model.start_from), cluster / FILES_FOLDER / model.start_digest
    copies = [each for each in (own, kept) if has_digest(model.start_digest, each)]
    notes, card = notes_of(cluster, copies[0]) if copies else [], None
    with suppress(UserError):
        card = read_provenance(own) if own in copies else None
    return Traces(notes, card, is_lost=model.start_is_export is True and not (notes or card))


def _traces_of_base(cluster: Path, jobs: Sequence[KeptJob], kept: KeptJob) -> Traces:
    model, fingerprint = kept.job.model, kept.commit.model
    with suppress(UserError, RunError):
        base = given_folder(cluster, fingerprint) or resolve_model(
            model.name, model.revision, patient=False
        )
        if is_model(fingerprint, base):
            notes = notes_of(cluster, base)
            names = _teachers_of_base(notes, jobs, kept.job, fingerprint, base)
            return Traces(notes, base_card(kept.job, base), frozenset(names))
    if not model.start_offices:
        _log.warning(UNTRACED, job_number(kept.commit.job), printable(model.name))
    return Traces(teachers=frozenset(model.start_offices or {UNNAMED}), is_lost=True)
