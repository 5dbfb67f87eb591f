"""`plan_recovery`: what a rebuilt registry holds, from all that is left of the old one.

It takes the latest orders and the furthest progress, each by itself. A move to an empty registry
plans just what a recovery of the former one would, if that answers.

Only a checkpoint's number, given by the operator, gives anything up: what came after it, and in
every job what is known neither to the folders nor to a running server. Without one, it needs the
word of a holder of every possible save, and a server that was down and knows of later work still
refuses to follow the registry.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, continued, job_number
from splitlap.protocol.lifecycle.orders import Orders, merged
from splitlap.protocol.lifecycle.progress import Census, Progress, final_after
from splitlap.protocol.lifecycle.sources import Sources
from splitlap.protocol.lifecycle.state import Commit, Kept, KeptJob, furthest, is_held
from splitlap.protocol.lifecycle.witness import Ahead, Seen, still_ahead
from splitlap.protocol.replication import COPIES
from splitlap.protocol.rollout import Rollout
from splitlap.text import first_few


class Evidence(Struct, frozen=True, kw_only=True):
    sources: Sources  # servers' folders and backups
    number: int | None  # the checkpoint to go back to
    current: Commit  # the registry's record, which is blank if it is lost
    stored: Sequence[KeptJob]  # the registry's jobs, the current one last
    ended: Mapping[str, Commit]  # its last commit of each job that it has moved on from
    pending: Job | None  # the settings that a recovery which was cut short was about to store
    reports: Mapping[str, Ahead]  # of servers that wait
    former: "Evidence | None" = None  # of the registry that the cluster moves away from
    servers: Collection[str] = ()  # all in the roster
    census: Census = {}  # of those that answer
    serial: int = 0  # of this command, if it goes back
    now: float = 0
    mark: int = 1  # random, and above 0
    rollout: Rollout = Rollout()

    @property
    def registries(self) -> list["Evidence"]:
        return [self, self.former] if self.former else [self]


class Plan(Struct, frozen=True):
    current: KeptJob
    others: Sequence[KeptJob]
    rivals: Sequence[Commit]  # jobs that lose their numbers to those
    taken_back: Sequence[Commit]  # jobs that lose work
    given_up: Sequence[str]  # jobs of which only a running server knew


class NoServerHas(Exception):
    """Every server has answered, and none has what these commits would await."""

    def __init__(self, commits: Sequence[Commit], is_waiting: bool) -> None:
        self.commits, self.is_waiting = commits, is_waiting


def plan_recovery(evidence: Evidence) -> Plan:
    """Decides what the rebuilt registry holds.

    Raises `UserError` or `NoServerHas` if the operator must bring more, or give something up.
    """
    evidence = _with_former_reports(evidence)
    sources, number, registries = evidence.sources, evidence.number, evidence.registries
    known = sources.newest_commit(*(each.current for each in registries))
    # Every source but a server's own report may be as old as the registry.
    said = still_ahead(evidence.reports, known, evidence.ended).values()
    reports = sorted(said, key=lambda x: (x.position, x.orders.resume))
    further = [x for x in reports if not x.is_earlier and x.position > known.position]
    ahead = [each for each in further if each.job == known.job]
    others, rivals = _other_jobs([each.stored for each in registries], sources, known)
    told = [kept for each in ahead for kept in each.newest]
    based = sources.safe(known, told)
    reached = [(x.job, x.position) for x in reports]
    reached += [(name, seen.position) for x in reports for name, seen in x.jobs.items()]
    progress = Progress(sources, evidence.census, based, others, reached)
    if number is None:
        _require_all_work(progress, known, further, rivals)
        _require_a_holder(evidence, progress)
    else:
        progress.go_back(number, max(evidence.serial, known.orders.serial + 1))
    progress.keep_verdict([each.current for each in registries])
    taken_back = _check_copies(evidence, progress, known, is_waiting=bool(reports))

    current = _with_orders(evidence, progress.commit, _settings(evidence, known, progress.commit))
    commit = _reopened(
        evidence, known, current.commit, current.job, ahead, [*based.checkpoints, *told]
    )
    others = [
        _with_orders(evidence, x.commit.restored(evidence.mark), x.job) for x in progress.others
    ]
    given_up = {name for name, _ in reached} - {known.job, *(x.commit.job for x in others)}
    current = replace(current, commit=commit)
    return Plan(current, others, rivals, taken_back, sorted(given_up, key=job_number))


def _with_former_reports(evidence: Evidence) -> Evidence:
    """Adds the servers that wait on the former registry, and the endings to set them against."""
    if not (former := evidence.former):
        return evidence
    ended = {job: furthest(x, former.ended.get(job, x)) for job, x in evidence.ended.items()}
    reports = {**former.reports, **evidence.reports}
    return replace(evidence, reports=reports, ended={**former.ended, **ended})


def _require_all_work(
    progress: Progress, known: Commit, ahead: Sequence[Ahead], rivals: Sequence[Commit]
) -> None:
    """Refuses a recovery that would give up anything unasked."""
    for each in ahead:
        if (each.job, each.position[:2]) != (known.job, known.position[:2]):
            raise UserError(
                f"a server has gone on to job {job_number(each.job)} as it is now, and these "
                "folders have not. Add a new copy of a server's folder, or give that work up "
                "with --checkpoint N."
            )
    for rival in (each for each in rivals if each.checkpoints):
        raise UserError(
            f"the folders and the registry have two jobs numbered {job_number(rival.job)}, "
            "and only one can stay. `--checkpoint N` goes on with whichever is furthest on. To "
            "keep the other, leave out that one's folders, and move them away from their "
            "servers. Both can be exported."
        )
    progress.require_newest()
    for kept in (kept for each in ahead for kept in each.newest):
        progress.require_past(kept)
    if any(x.position.endings > known.endings for x in ahead):
        raise UserError(
            "a server has seen the job end or stop, and these folders have not. Add a new "
            "copy of a server's folder, or go on without that with --checkpoint N. Here: "
            f"{progress.here}."
        )


def _require_a_holder(evidence: Evidence, progress: Progress) -> None:
    """Refuses while a later save could lie wholly with servers that have not been heard.

    The others would save past it. In a tier no larger than a save's copies, they could not.
    """
    unheard = {*evidence.servers}.difference(
        evidence.census, evidence.reports, evidence.sources.servers
    )
    if len(unheard) >= COPIES and len(evidence.servers) > COPIES:
        raise UserError(
            f"{first_few(sorted(unheard))} do not answer, and may hold later work than these "
            f"folders. Start all but {COPIES - 1} of them, or add new copies of their folders. If "
            f"they are lost, go on without them with --checkpoint N. Here: {progress.here}."
        )


def _check_copies(
    evidence: Evidence, progress: Progress, known: Commit, is_waiting: bool
) -> list[Commit]:
    """Sets the lists against the servers' disks. Returns the jobs that are taken back."""
    servers, census = {*evidence.servers}, evidence.census
    if servers and census.keys() == servers:
        progress.leave_out_pruned()
    heard = {name: x.copies for name, x in evidence.reports.items() if x.copies is not None}
    heard.update(census)
    progress.mark_awaited(heard, gives_up=evidence.number is not None)
    taken_back = [each for each in progress.commits if each.recovered_at > known.recovered_at]
    # Servers take checkpoints only from each other.
    if servers and heard.keys() >= servers and any(each.awaited for each in taken_back):
        raise NoServerHas(taken_back, is_waiting or not evidence.stored)
    return taken_back


def _reopened(
    evidence: Evidence,
    known: Commit,
    based: Commit,
    job: Job,
    ahead: Sequence[Ahead],
    seen: Sequence[Kept],
) -> Commit:
    """Decides whether the job runs, has ended or is stopped, and moves its counters past all."""
    now, positions = evidence.now, [each.position for each in ahead]
    stored = [each.current for each in evidence.registries]
    # What has been used of both counters, whoever used it.
    used = [(x.next_checkpoint, x.generation) for x in (based.position, *positions)]
    used += [(each.number + 1, each.reference.generation) for each in seen]
    used += [(x.next_checkpoint, x.generation) for x in stored if x.job == known.job]
    endings = max(each.endings for each in (known.position, *positions))
    since = [each for each in ahead if each.position.endings > known.endings]
    has_ended_since = bool(since)
    obeyed = (since[-1] if since else known).orders  # by the last ending
    may_be_scored = bool(known.late_scoring) or known.lacks_scores  # in generations of its own
    is_further = any(x[1:] > known.position[1:] for x in positions)
    has_gone_on = is_further and not (since or may_be_scored)
    is_resumed = has_gone_on or based.orders.resume > obeyed.resume
    if is_resumed:
        based = based.resumed(now)  # nothing else takes a job past its ending
    ended = based.final and based.final.ending != "failed" and based.newest == known.newest
    is_last_word = has_ended_since or all(x.number < known.next_checkpoint for x in seen)
    is_stopped = (based.is_stopped and is_last_word) or bool(since and since[-1].is_stopped)
    commit = replace(
        based,
        next_checkpoint=max(number for number, _ in used),
        generation=max(generation for _, generation in used),
        running=not ended,
        final=final_after(known, based) if ended else None,
        endings=endings,
        resumed_at=now,
    ).restored(evidence.mark)
    if ended and has_ended_since:  # that ending was resumed, perhaps with more to do
        return commit.resumed(now).stopped(job)
    if is_stopped and not (ended or is_resumed):  # a step back undoes work, but no stop
        return commit.stopped(job)
    return commit


def _copies_of(evidence: Evidence, job: str) -> list[Seen]:
    """Gathers every copy of a job: servers' reports first, then the registry's, then folders'."""
    stored: list[KeptJob] = []
    for registry in evidence.registries:
        stored += registry.stored
        if registry.pending and all(x.commit.job != registry.current.job for x in registry.stored):
            stored.append(KeptJob(registry.current, registry.pending))
    kept = itertools.chain(stored, *evidence.sources.records)
    said = [each.jobs[job] for each in evidence.reports.values() if job in each.jobs]
    return said + [Seen.of(each) for each in kept if each.commit.job == job]


def _settings(evidence: Evidence, known: Commit, based: Commit) -> Job:
    """Finds the settings that go with the job's furthest progress."""
    copies, start = _copies_of(evidence, known.job), based.newest
    best = max(copies, key=lambda each: (each.position, each.orders.resume), default=None)
    if best and not (start and start.generation > best.position.generation):
        return best.settings
    if job := evidence.sources.settings_in(start) if start else None:
        return job
    raise UserError("these folders hold neither a checkpoint nor a job. Give other servers'.")


def _with_orders(evidence: Evidence, commit: Commit, job: Job) -> KeptJob:
    """Gives a job the latest orders of all its copies, and the settings that those ask for."""
    copies = _copies_of(evidence, commit.job)
    orders = merged([commit.orders, *(each.orders for each in copies)])
    for stored in (each.current for each in evidence.registries):
        if stored.orders.is_stopping and stored.turn < commit.turn:
            # `stop` means the current job, which an outdated registry takes for an earlier one.
            orders = merged([orders, Orders(stop=stored.orders.stop)])
    latest = max(
        copies, key=lambda x: (x.orders.settings, x.orders.resume, x.position), default=None
    )
    if latest and latest.orders.settings:
        job = _continued(job, latest.settings) if commit.has_begun else latest.settings
    # A model that has been fetched cannot be called back. So only a later `resume` lifts a hold.
    holds = any(is_held(each.settings) and each.orders.lift == orders.lift for each in copies)
    if holds or orders.is_holding or (evidence.sources.has_damaged_record and not copies):
        job = replace(job, clients=replace(job.clients, fetch="approved"))
    return KeptJob(replace(commit, orders=orders), job)


def _continued(saved: Job, new: Job) -> Job:
    """Leaves out settings that its work forbids, as a registry from before its start allows."""
    with suppress(UserError):
        return continued(saved, new)
    return saved


def _other_jobs(
    stored: Sequence[Sequence[KeptJob]], sources: Sources, known: Commit
) -> tuple[list[KeptJob], list[Commit]]:
    """Finds the newest of each job but `known`, and the rivals that lose their numbers to them.

    A job that a recovery left out may have lost its number to another. The history that is furthest
    on then counts. The current job comes last in each.
    """
    recorded = list(sources.jobs().values())
    histories = filter(None, [*stored, *sources.records])
    by_recency = sorted(histories, key=lambda jobs: jobs[-1].commit.recency, reverse=True)
    ids = {job_number(known.job): known.job}
    for each in itertools.chain(*by_recency, recorded):
        ids.setdefault(job_number(each.commit.job), each.commit.job)
    others = []
    for job in (ids[number] for number in sorted(ids) if ids[number] != known.job):
        its = [each for each in itertools.chain(*stored, recorded) if each.commit.job == job]
        turn = max(x.commit.turn for x in itertools.chain(its, *by_recency) if x.commit.job == job)
        kept = max(its, key=lambda each: each.commit.progress)
        kept = replace(kept, commit=replace(kept.commit, turn=turn))
        if kept.commit.final is None:  # it was current, in a history that ends here
            kept = replace(kept, commit=kept.commit.stopped(kept.job))
        others.append(replace(kept, commit=kept.commit.without_late_scoring()))  # as `MoveOn` does
    not_given_up = (
        each
        for jobs in by_recency
        if jobs in stored or jobs[-1].commit.recovered_at == known.recovered_at
        for each in jobs
    )
    return others, [x.commit for x in not_given_up if x.commit.job not in ids.values()]
