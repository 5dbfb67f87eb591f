"""Reads what the registry has left for a recovery, and writes the recovery's plan into it."""

from collections.abc import Collection, Sequence

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.protocol.lifecycle.recovery import Evidence, Plan
from splitlap.protocol.lifecycle.sources import Sources
from splitlap.protocol.lifecycle.state import Commit, KeptJob
from splitlap.storage import commit as keys
from splitlap.storage.commit import read_commit, read_job, swap_commit
from splitlap.storage.declines import add_decline, remove_decline, stored_declines
from splitlap.storage.jobs import JobRegistry, keep_ended, other_jobs
from splitlap.storage.registry import Registry
from splitlap.storage.registry_copy import RegistryCopy
from splitlap.storage.rollout import read_rollout, write_rollout

PENDING_JOB_KEY = "pending-job"  # what a recovery that is cut short was about to store


def read_evidence(shared: Registry, sources: Sources, number: int | None) -> tuple[Evidence, int]:
    """Returns it with the revision of the commit record."""
    current, revision = read_commit(shared)
    pending = JobRegistry(shared, current.job).get(PENDING_JOB_KEY)
    evidence = Evidence(
        sources=sources,
        number=number,
        current=current,
        stored=stored_jobs(shared, current),
        ended=keys.read_ended(shared),
        pending=msgspec.json.decode(pending.value, type=Job) if pending else None,
        reports=keys.read_reports(shared),
        rollout=read_rollout(shared),
    )
    return evidence, revision


def rebuild(shared: Registry, evidence: Evidence, revision: int, plan: Plan) -> None:
    """Writes the plan, unless the commit record has changed since the evidence was read."""
    commit, job = plan.current.commit, plan.current.job
    registry = JobRegistry(shared, commit.job)
    job_before = next((x.job for x in evidence.stored if x.commit.job == commit.job), None)
    _restore_other_jobs(shared, plan.others)
    for rival in plan.rivals:
        shared.delete(keys.ENDED_KEYS + rival.job)
    # Servers wait until the job is there and the commit is new, so what is wrong comes last.
    if job != job_before:
        registry.put(keys.JOB_KEY if job_before else PENDING_JOB_KEY, msgspec.json.encode(job))
    if swap_commit(registry, revision, commit) is None:
        _undo(shared, evidence, plan)
        raise UserError("the job has just saved, so its registry works and needs no recovery.")
    if not job_before:
        registry.put(keys.JOB_KEY, msgspec.json.encode(job))
    registry.delete(PENDING_JOB_KEY)


def restore_rollout(shared: Registry, evidence: Evidence, copies: Collection[RegistryCopy]) -> None:
    """Stores the latest upgrade that any registry or folder knows."""
    known = [x.rollout for x in evidence.registries] + [x.rollout for x in copies]
    if (latest := max(known, key=lambda each: each.recency)) != evidence.rollout:
        write_rollout(shared, latest)


def restore_declines(shared: Registry, job: str, evidence: Evidence) -> None:
    """Stores the declines for which every server vouches, and drops any that one does not know.

    An office may have consented through any other, or since a folder was copied.
    """
    reports = [evidence.reports.get(name) for name in evidence.servers]
    known = [each.declines if each and each.job == job else {} for each in reports]
    registry = JobRegistry(shared, job)
    for office in stored_declines(registry):
        if any(each and each.job == job and office not in each.declines for each in reports):
            remove_decline(registry, office)
    for office, decline in known[0].items() if known else ():
        if all(each.get(office) == decline for each in known):
            add_decline(registry, office, decline)


def _undo(shared: Registry, evidence: Evidence, plan: Plan) -> None:
    current, stored = evidence.current, evidence.stored
    given_up = {each.job for each in (*plan.rivals, *plan.taken_back)} - {current.job}
    for was in (each.commit for each in stored if each.commit.job in given_up):
        shared.put(keys.ENDED_KEYS + was.job, msgspec.json.encode(was))
    now = read_commit(shared)[0]  # a command that has come since may rely on the settings
    if (now.resumed_at, now.orders.resume) == (current.resumed_at, current.orders.resume):
        # Any other job keeps the orders that it was given, and so the settings that go with them.
        put_back = (each for each in plan.others if each.commit.job in given_up)
        _undo_settings(shared, stored, [*put_back, plan.current])


def _undo_settings(shared: Registry, before: Sequence[KeptJob], written: Sequence[KeptJob]) -> None:
    """Puts back the jobs' settings, but for those that somebody else has changed meanwhile."""
    ours = {each.commit.job: each.job for each in written}
    for was in before:
        registry = JobRegistry(shared, was.commit.job)
        now, revision = keys.read_job_entry(registry)
        if now != was.job and now == ours.get(was.commit.job):
            registry.swap(keys.JOB_KEY, revision, msgspec.json.encode(was.job))


def stored_jobs(shared: Registry, current: Commit) -> list[KeptJob]:
    """Reads the registry's jobs, the current one last. A registry that is lost has none."""
    jobs, own = list(other_jobs(shared, current.job)), JobRegistry(shared, current.job)
    if own.get(keys.JOB_KEY):
        jobs.append(KeptJob(current, read_job(own)))
    return jobs


def _restore_other_jobs(shared: Registry, others: Sequence[KeptJob]) -> None:
    for kept in others:
        ended = JobRegistry(shared, kept.commit.job, current=False)
        if not ended.get(keys.JOB_KEY) or read_job(ended) != kept.job:
            ended.put(keys.JOB_KEY, msgspec.json.encode(kept.job))
        keep_ended(shared, kept.commit)
