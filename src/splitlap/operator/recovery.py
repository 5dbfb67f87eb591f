"""Backs up a running job, and rebuilds a registry from servers' folders or from a backup."""

import asyncio
import itertools
import logging
import shutil
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, job_number
from splitlap.operator.cluster import Cluster, reaching_registry, writing
from splitlap.operator.control import fetch_copy, open_cluster, require_current
from splitlap.operator.folders import Folders, choose, listed
from splitlap.protocol.ledger import Record
from splitlap.protocol.status import Status
from splitlap.server import peers
from splitlap.storage import commit as keys
from splitlap.storage.checkpoints import JOB_FILE, RECORD_FILE, CheckpointStore, Reference
from splitlap.storage.commit import (
    Ahead,
    Commit,
    Kept,
    read_ahead,
    read_commit,
    read_job,
    swap_commit,
)
from splitlap.storage.files import locked, make_folder
from splitlap.storage.jobs import (
    JOBS,
    JobRegistry,
    KeptJob,
    keep_ended,
    lacking_work,
    other_jobs,
)
from splitlap.storage.ownership import backup_strays, copy_paths, store_of
from splitlap.storage.registry import Registry
from splitlap.storage.registry_copy import REGISTRY_FILE, RegistryCopy, write_copy
from splitlap.storage.roster import Roster

BACKUP_TRIES = 5
RESTART_SECONDS = 30.0  # that servers may need after a `submit` or a recovery
INCOMING = (
    ".incoming"  # in a backup: a copy that its record does not list would pass for the newest
)
PENDING_JOB_KEY = "pending-job"  # what a recovery that is cut short was about to store
TAKEN_BACK = "A recovery took it back, and it shows no figures until it is resumed."
MODEL_LEFT_OUT = "A recovery lacked the job's model, so it shows no figures until it is resumed."
FORGOTTEN = (
    "The job has trained with %s, which no copy of the roster lists. Invite them again before it "
    "goes on, or it ends without the rest of their text."
)
LOST = "No server has a good copy of checkpoint %d of job %d, so the backup lacks it."

_log = logging.getLogger(__name__)


def back_up(folder: Path, out: Path) -> Commit:
    """Writes what `recover` and `export` need, laid out as a server's folder. Training goes on.

    An earlier backup in `out` stays whole until the new one is.
    """
    with open_cluster(folder) as cluster, writing(out), ExitStack() as held:
        require_current(cluster)
        make_folder(out)
        held.enter_context(locked(out))  # or each of two would prune what the other has written
        earlier = _earlier_backup(out, cluster)
        _outwait_restart(cluster, folder, out)
        for _ in range(BACKUP_TRIES):  # a checkpoint may be pruned before it is asked for
            commit = read_commit(cluster.shared)[0]
            others = other_jobs(cluster.shared, commit.job)
            if earlier and (
                commit.position < earlier.commit.position or lacking_work(others, earlier.jobs)
            ):
                raise UserError(f"the backup in {out} is newer than the registry. {keys.RECOVER}")
            if not others:
                choose(commit.checkpoints, None, folder)
            whole, commit = commit, _with_copies(folder, out, commit, earlier)
            if not _missing(out, whole, _wanted):
                break
        missing = _missing(out, commit)
        if commit.newest in missing or _unreached(cluster, out, commit):
            raise UserError(
                f"no good copy of checkpoint {missing[-1].number} can be reached. Start the "
                "servers that hold it, and run this again."
            )
        registry = JobRegistry(cluster.shared, commit.job)
        copy = RegistryCopy(
            cluster=cluster.id,
            commit=commit,
            job=read_job(registry),
            members=cluster.refresh().members,
            dismissed=keys.read_dismissed(registry),
            other_jobs=tuple(
                replace(each, commit=_with_copies(folder, out, each.commit, earlier))
                for each in others
            ),
            all_kept={
                each.job: tuple(map(_number, each.checkpoints))
                for each in (*(other.commit for other in others), whole)
            },
        )
        copy = replace(copy, strays=backup_strays(out, earlier, copy))
        for job in copy.jobs:
            for kept in job.commit.checkpoints:
                _store(out, job.commit).take(kept.reference, _store(out / INCOMING, job.commit))
        write_copy(out, copy)
        shutil.rmtree(out / INCOMING, ignore_errors=True)
        for job in copy.jobs:
            listed_here = [each.reference for each in job.commit.checkpoints]
            _store(out, job.commit).prune(listed_here, strays=copy.strays)
        if lacking := [x.commit.job for x in copy.other_jobs if _unreached(cluster, out, x.commit)]:
            raise UserError(
                f"no good copy of job {job_number(lacking[-1])}'s model can be reached. {out} has "
                "all else, and what it had of that job. Start the servers, and run this again."
            )
        for each in whole, *(other.commit for other in others):
            for reference in _unreached(cluster, out, each, _wanted):
                raise UserError(
                    f"no good copy of checkpoint {reference.number} of job {job_number(each.job)} "
                    f"can be reached. {out} has the job's model, and the older checkpoints that it "
                    "had. Start the servers, and run this again."
                )
            for reference in _missing(out, each, _wanted):
                _log.warning(LOST, reference.number, job_number(each.job))
    return commit


def _outwait_restart(cluster: Cluster, folder: Path, out: Path) -> None:
    """Just after a `submit` or a recovery, a server that does not answer may be starting again."""
    since = max(0, time.time() - read_commit(cluster.shared)[0].resumed_at)
    until = time.monotonic() + RESTART_SECONDS - since
    while time.monotonic() < until:
        if all(_fetch(folder, out, x, each) for x in cluster.commits() for each in _wanted(x)):
            return
        time.sleep(1)


def _store(out: Path, commit: Commit) -> CheckpointStore:
    return store_of(out, commit.job)


def _with_copies(folder: Path, out: Path, commit: Commit, earlier: RegistryCopy | None) -> Commit:
    """Copies the checkpoints that a verdict may hand over, the oldest, and the job's own.

    Those last stay listed even if they cannot be had. If any cannot, so does all that `earlier`
    listed.
    """
    own = [x for x in commit.checkpoints if x.reference in _needed(commit)]
    # The oldest first, since it is the next to be pruned.
    wanted = [x for x in commit.checkpoints if x.reference in _wanted(commit)]
    kept = {each for each in wanted if _fetch(folder, out, commit, each.reference)}
    if earlier and own and len(kept) < len(wanted):
        before = [x.commit for x in earlier.jobs if x.commit.job == commit.job]
        kept |= {
            each
            for old in before
            for each in old.checkpoints
            if _number(each) < _number(own[-1]) and commit.descends_from(old, each.reference)
        }
    by_number = {_number(each): each for each in (*kept, *own)}
    return replace(commit, checkpoints=tuple(by_number[number] for number in sorted(by_number)))


def _number(kept: Kept) -> int:
    return kept.reference.number


def _needed(commit: Commit) -> list[Reference]:
    return [each for each in (commit.start, commit.preferred, commit.newest) if each]


def _wanted(commit: Commit) -> list[Reference]:
    """In a job of release 0.1.0, the oldest may be the best."""
    kept = [each.reference for each in commit.checkpoints]
    return [*kept[:1], *(each for each in kept if each.number in commit.spared), *_needed(commit)]


def _missing(
    out: Path, commit: Commit, among: Callable[[Commit], list[Reference]] = _needed
) -> list[Reference]:
    return [each for each in dict.fromkeys(among(commit)) if not _has(out, commit, each)]


def _unreached(
    cluster: Cluster,
    out: Path,
    commit: Commit,
    among: Callable[[Commit], list[Reference]] = _needed,
) -> list[Reference]:
    """Those that are missing, but for any that no later backup could get either."""

    def is_lost(kept: Kept) -> bool:
        servers, seconds = cluster.roster.servers(), peers.READING_SECONDS
        lack = asyncio.run(peers.all_lack(servers, cluster.credentials, kept, seconds))
        was_pruned = not any(kept in each.checkpoints for each in cluster.commits())
        return bool(servers) and lack and not was_pruned

    missing = _missing(out, commit, among)
    return [x.reference for x in commit.checkpoints if x.reference in missing and not is_lost(x)]


def _has(out: Path, commit: Commit, reference: Reference) -> bool:
    return any(_store(each, commit).has(reference) for each in (out, out / INCOMING))


def recover(cluster: Cluster, sources: Sequence[Path], number: int | None = None) -> Commit:
    """Goes on from checkpoint `number`, by default the newest. The servers may be up.

    Only a `number` gives anything up: what came after it, and in every job what is known neither
    to these folders nor to a running server. Without one, a server that was down and knows of later
    work still refuses to follow the registry.
    """
    folders, shared = Folders(sources), cluster.shared
    for folder, copy in folders.copies.items():
        if copy.cluster != cluster.id:
            raise UserError(f"{folder} belongs to another cluster. Leave it out.")
    with reaching_registry():
        _require_no_strangers(cluster, folders)
        cluster.require_own_registry()
        current, revision = read_commit(shared)
        known = folders.newest_commit(current)
        registry = JobRegistry(shared, known.job)
        # Every source but a server's own word may be as old as the registry.
        words = sorted(
            read_ahead(shared, known).values(), key=lambda x: (x.position, x.resume_asked_at)
        )
        ahead = [each for each in words if not each.is_earlier]
        for each in ahead:
            if number is None and (each.job, each.position[:2]) != (known.job, known.position[:2]):
                raise UserError(
                    f"a server has gone on to job {job_number(each.job)} as it is now, and these "
                    "folders have not. Add a new copy of a server's folder, or give that work up "
                    "with --checkpoint N."
                )
        ahead = [each for each in ahead if each.job == known.job]
        stored = _stored_jobs(shared, current)
        others, rivals = _other_jobs(stored, folders, known)
        for rival in (each for each in rivals if each.checkpoints and number is None):
            raise UserError(
                f"the folders and the registry have two jobs numbered {job_number(rival.job)}, "
                "and only one can stay. `--checkpoint N` goes on with whichever is furthest on. To "
                "keep the other, leave out that one's folders, and move them away from their "
                "servers. Both can be exported."
            )
        told = [kept for each in ahead for kept in each.newest]
        safe = folders.safe(known, told)
        for copy in folders.copies.values():
            cluster.roster.remember(copy.members.values())
        based = replace(known, checkpoints=(*safe,)).after(known)
        ended_at = {each.commit.job: each.commit.position for each in others}
        reached = [each for x in words for each in [(x.job, x.position), *x.positions.items()]]
        behind = {name for name, position in reached if position > ended_at.get(name, position)}
        servers = cluster.known_servers()
        census = asyncio.run(peers.census(servers, cluster.credentials))
        if number is None:
            _require_newest(folders, based, others, behind, census)
            if any(
                x.position > known.position and x.position.endings > known.endings for x in ahead
            ):
                raise UserError(
                    "a server has seen the job end or stop, and these folders have not. Add a new "
                    "copy of a server's folder, or go on without that with --checkpoint N. Here: "
                    f"{_here(folders, based, others)}."
                )
        else:
            based, others = _go_back(folders, based, others, behind, number, census)
            based = _past(based, reached)
            others = [
                replace(x, commit=_past(x.commit, reached)) if x.commit.job in behind else x
                for x in others
            ]
        if census and census.keys() == servers.keys():
            based = _unpruned(based, folders, census)
            others = [replace(x, commit=_unpruned(x.commit, folders, census)) for x in others]
        waiting = {name: x.copies for name, x in keys.read_words(shared).items()}
        heard = {name: copies for name, copies in waiting.items() if copies is not None} | census
        awaiting = partial(_awaiting, folders=folders, census=heard, gives_up=number is not None)
        based, others = awaiting(based), [replace(x, commit=awaiting(x.commit)) for x in others]
        if servers and heard.keys() >= servers.keys():
            commits = [*(each.commit for each in others), based]
            taken_back = [x for x in commits if x.recovered_at > known.recovered_at]
            _require_on_a_server(taken_back, is_waiting=bool(words or not stored))
        start = based.checkpoints[-1] if based.checkpoints else None
        files = (folders.files(start.reference) if start else None) or {}
        job_before = read_job(registry) if registry.get(keys.JOB_KEY) else None
        latest = ahead[-1] if ahead and ahead[-1].settings else None
        job = (latest and latest.settings) or _job(registry, folders, current, known, start, files)
        settings = [
            *((x.commit.job, x.job) for x in stored),
            *((x.commit.job, x.job) for copy in folders.copies.values() for x in copy.jobs),
            *((x.job, x.settings) for x in words if x.settings),
        ]
        # Even a server that has no later work may know of a later hold.
        held = {name for each in keys.read_words(shared).values() for name in each.held}
        is_blind = folders.has_damaged_record
        with_hold = partial(_with_any_hold, sources=settings, held=held, is_blind=is_blind)
        job = with_hold(job, known.job)
        others = [replace(x, job=with_hold(x.job, x.commit.job)) for x in others]

        seen = [each.reference for each in [*safe, *told]]
        positions = [each.position for each in ahead]
        # What has been used of both counters, whoever used it.
        used = [(x.next_checkpoint, x.generation) for x in (based.position, *positions)]
        used += [(each.number + 1, each.generation) for each in seen]
        used += [(current.next_checkpoint, current.generation)] * (current.job == known.job)
        newest = start.reference if start else None
        endings = max(each.endings for each in (known.position, *positions))
        has_ended_since = endings > known.endings
        resume_asked_at = max([known.resume_asked_at, *(x.resume_asked_at for x in ahead)])
        is_resumed = not has_ended_since and (
            resume_asked_at > known.resume_asked_at
            or any(x[1:] > known.position[1:] for x in positions)
        )
        if is_resumed:
            based = based.resumed(time.time())  # nothing else takes a job past its ending
        ended = based.final and based.final.ending != "failed" and newest == known.newest
        is_last_word = has_ended_since or all(x.number < known.next_checkpoint for x in seen)
        is_stopped = based.final and based.final.ending == "stopped" and is_last_word
        is_stopped = is_stopped or (has_ended_since and ahead[-1].is_stopped)
        commit = replace(
            based,
            next_checkpoint=max(number for number, _ in used),
            generation=max(generation for _, generation in used),
            running=not ended,
            final=_final(known, based) if ended else None,
            endings=endings,
            resumed_at=time.time(),
            resume_asked_at=resume_asked_at,
        ).restored()
        if ended and has_ended_since:  # that ending was resumed, perhaps with more to do
            commit = _stopped(commit.resumed(commit.resumed_at), job)
        elif not ended and is_stopped:  # a step back undoes work, and a stop is no result of that
            commit = _stopped(commit, job)
        elif known.final and not ended:
            commit = commit.asked_to_resume(time.time())
        cluster.require_own_registry(claim=True)  # the first write
        cluster.refresh()
        _restore_dismissals(shared, folders, current, latest)
        _restore_other_jobs(shared, others)
        for each_rival in rivals:
            shared.delete(keys.ENDED_KEYS + each_rival.job)
        # Servers wait until the job is there and the commit is new, so what is wrong comes last.
        if job != job_before:
            registry.put(keys.JOB_KEY if job_before else PENDING_JOB_KEY, msgspec.json.encode(job))
        if swap_commit(registry, revision, commit) is None:
            taken_back = [x.commit for x in others if x.commit.recovered_at > known.recovered_at]
            given_up = {each.job for each in (*rivals, *taken_back)} - {current.job}
            for was in (each.commit for each in stored if each.commit.job in given_up):
                shared.put(keys.ENDED_KEYS + was.job, msgspec.json.encode(was))
            if read_commit(shared)[0].resumed_at == current.resumed_at:  # no command relies on them
                _undo_settings(shared, stored, [*others, KeptJob(commit, job)])
                _undo_dismissals(shared, stored)
            raise UserError("the job has just saved, so its registry works and needs no recovery.")
        settled_at = max(known.resumed_at, resume_asked_at)  # by the clock that dates a stop
        # A `stop` goes to the job that the registry takes for the current one.
        asked_at = max(keys.stop_asked_at(JobRegistry(shared, x.job)) for x in (known, current))
        is_unobeyed = is_resumed or known.final is None or known.final.ending == "failed"
        if is_unobeyed and asked_at > settled_at:
            keys.ask_to_stop(registry)  # it has yet to be obeyed, and must postdate this commit
        else:
            registry.delete(keys.STOP_KEY)
        if not job_before:
            registry.put(keys.JOB_KEY, msgspec.json.encode(job))
        registry.delete(PENDING_JOB_KEY)
    _name_forgotten_offices(cluster, files)
    for name in sorted({name for name, _ in reached} - {known.job, *ended_at}, key=job_number):
        _log.warning("A server had gone on to job %d, which is given up.", job_number(name))
    return commit


def _stopped(commit: Commit, job: Job) -> Commit:
    last = commit.start.number if commit.start else 0
    return replace(commit, final=Status(mode=job.train.mode, ending="stopped", checkpoint=last))


def _final(before: Commit, now: Commit) -> Status | None:
    """An ending's figures and notice are of the model that it handed over."""
    if (final := before.final) is None or now.preferred == before.preferred:
        return final
    last = now.newest.number if now.newest else 0
    return Status(mode=final.mode, ending=final.ending, checkpoint=last, notice=MODEL_LEFT_OUT)


def _name_forgotten_offices(cluster: Cluster, files: Mapping[str, bytes]) -> None:
    if RECORD_FILE in files:
        trained = msgspec.json.decode(files[RECORD_FILE], type=Record).accounts
        if names := sorted(trained.keys() - cluster.roster.last_read().members.keys()):
            _log.warning(FORGOTTEN, ", ".join(map(repr, names)))


def _past(commit: Commit, reached: Sequence[tuple[str, keys.Position]]) -> Commit:
    """After a step back, so that no number which a server has seen in that job is used again."""
    used = [commit.position, *(position for job, position in reached if job == commit.job)]
    return replace(
        commit,
        next_checkpoint=max(x.next_checkpoint for x in used),
        generation=max(x.generation for x in used),
    )


def _undo_settings(shared: Registry, before: Sequence[KeptJob], written: Sequence[KeptJob]) -> None:
    """Those that somebody else has changed meanwhile stay."""
    ours = {each.commit.job: each.job for each in written}
    for was in before:
        registry = JobRegistry(shared, was.commit.job)
        now, revision = keys.read_job_entry(registry)
        if now != was.job and now == ours.get(was.commit.job):
            registry.swap(keys.JOB_KEY, revision, msgspec.json.encode(was.job))


def _undo_dismissals(shared: Registry, before: Sequence[KeptJob]) -> None:
    for was in before:
        registry = JobRegistry(shared, was.commit.job)
        keys.clear_dismissed(registry, but=was.dismissed)
        keys.add_dismissed(registry, was.dismissed)


def _require_no_strangers(cluster: Cluster, folders: Folders) -> None:
    """A registry of release 0.1.0 names no owner, so one that a cluster moves to must know it."""
    if cluster.is_moving and not cluster.shared.get(keys.OWNER_KEY):
        theirs = {each.serial for each in Roster(cluster.shared).read().members.values()}
        ours = {each.serial for copy in folders.copies.values() for each in copy.members.values()}
        # That release's folders have no roster.
        saved = (each.reference for each in read_commit(cluster.shared)[0].checkpoints)
        is_ours = theirs & ours or any(map(folders.know_of, saved)) or cluster.is_at_first_place
        if theirs and not is_ours:
            raise UserError(
                f"{cluster.settings} already serves another cluster. Choose another --etcd-prefix."
            )


def _other_jobs(
    stored: Sequence[KeptJob], folders: Folders, known: Commit
) -> tuple[list[KeptJob], list[Commit]]:
    """The newest of each job but `known`, and the rivals that lose their numbers to them.

    A job that a recovery left out may have lost its number to another. The history that is
    furthest on then counts. The current job comes last in each.
    """
    recorded = list(folders.jobs().values())
    histories = filter(None, [stored, *(copy.jobs for copy in folders.copies.values())])
    by_recency = sorted(histories, key=lambda jobs: jobs[-1].commit.recency, reverse=True)
    ids = {job_number(known.job): known.job}
    for each in itertools.chain(*by_recency, recorded):
        ids.setdefault(job_number(each.commit.job), each.commit.job)
    others = []
    for job in (ids[number] for number in sorted(ids) if ids[number] != known.job):
        its = (each for each in (*stored, *recorded) if each.commit.job == job)
        kept = max(its, key=lambda each: each.commit.recency)
        if kept.commit.final is None:  # it was current, in a history that ends here
            kept = replace(kept, commit=_stopped(kept.commit, kept.job))
        others.append(kept)
    not_given_up = (
        each
        for jobs in by_recency
        if jobs is stored or jobs[-1].commit.recovered_at == known.recovered_at
        for each in jobs
    )
    return others, [x.commit for x in not_given_up if x.commit.job not in ids.values()]


def _stored_jobs(shared: Registry, current: Commit) -> list[KeptJob]:
    """The current one comes last. A registry that is lost has none."""
    jobs, own = list(other_jobs(shared, current.job)), JobRegistry(shared, current.job)
    if own.get(keys.JOB_KEY):
        jobs.append(KeptJob(current, read_job(own), keys.read_dismissed(own)))
    return jobs


def _with_any_hold(
    job: Job, name: str, sources: Sequence[tuple[str, Job]], held: set[str], is_blind: bool
) -> Job:
    """Nothing dates a setting, and a model that has been fetched cannot be called back."""
    said = [each.clients.fetch for of, each in sources if of == name]
    is_held = name in held or "approved" in said or (is_blind and not said)
    return replace(job, clients=replace(job.clients, fetch="approved")) if is_held else job


def _restore_dismissals(
    shared: Registry, folders: Folders, current: Commit, latest: Ahead | None
) -> None:
    """The most recent word counts, since a resume may have ended them."""
    for name, kept in folders.jobs().items():
        registry = JobRegistry(shared, name, current=name == current.job)
        ours = read_commit(registry)[0].recency
        if kept.commit.recency > ours:
            keys.clear_dismissed(registry, but=kept.dismissed)
        if kept.commit.recency >= ours:
            keys.add_dismissed(registry, kept.dismissed)
    if latest:
        keys.clear_dismissed(JobRegistry(shared, latest.job), but=latest.dismissed)
        keys.add_dismissed(JobRegistry(shared, latest.job), latest.dismissed)


def _restore_other_jobs(shared: Registry, others: Sequence[KeptJob]) -> None:
    for kept in others:
        ended = JobRegistry(shared, kept.commit.job, current=False)
        if not ended.get(keys.JOB_KEY) or read_job(ended) != kept.job:
            ended.put(keys.JOB_KEY, msgspec.json.encode(kept.job))
        if read_commit(ended)[0].recency < kept.commit.recency:
            keep_ended(shared, kept.commit.restored())


def _unpruned(commit: Commit, folders: Folders, census: Mapping[str, frozenset[str]]) -> Commit:
    """`census` is of all servers. A folder may be from before they pruned some."""
    if not (commit.newest and peers.having(census, commit.newest)):
        return commit
    records = folders.histories(commit.job) if commit.best is None else [commit]
    spared = {number for each in records for number in each.spared}

    def stays(reference: Reference) -> bool:
        is_wanted = reference.number in spared and folders.files(reference)
        return bool(peers.having(census, reference) or reference in _needed(commit) or is_wanted)

    return replace(commit, checkpoints=tuple(x for x in commit.checkpoints if stays(x.reference)))


def _awaiting(
    commit: Commit, folders: Folders, census: Mapping[str, frozenset[str]], gives_up: bool
) -> Commit:
    """Marks the checkpoints that only the operator is known to have."""
    missing = (x.reference for x in commit.checkpoints if not peers.having(census, x.reference))
    still = () if gives_up else commit.awaited
    return commit.awaiting([each for each in missing if each in still or folders.files(each)])


def _require_on_a_server(commits: Sequence[Commit], is_waiting: bool) -> None:
    """Refuses to await what all servers lack. They take checkpoints only from each other."""
    if paths := copy_paths(commits):
        first = "Leave the servers waiting" if is_waiting else "Stop the job"  # or they prune it
        raise UserError(
            f"no server has all that this goes back to. {first}, copy {paths} to the "
            "same place in a server's folder, and run this again."
        )


def _go_back(
    folders: Folders,
    commit: Commit,
    others: Sequence[KeptJob],
    behind: set[str],
    number: int,
    census: Mapping[str, frozenset[str]],
) -> tuple[Commit, list[KeptJob]]:
    """`number` is a checkpoint of the current job, or if none is here, an earlier job's last."""
    at = max(time.time(), commit.recovered_at + 1)
    is_left = partial(_is_left, folders=folders, census=census)

    def back(job: Commit, to: Kept | None = None, history: Commit | None = None) -> Commit:
        for each in [history] if history else [job, *folders.histories(job.job)]:
            kept = each.checkpoints[: each.checkpoints.index(to) + 1] if to else each.checkpoints
            if left := [x for x in kept if is_left(x.reference)]:
                return replace(job, lineage=each.lineage).gone_back(left, at)
        return job.gone_back((), at)

    def earlier(each: KeptJob) -> KeptJob:
        is_whole = all(is_left(x.reference) for x in each.commit.checkpoints)
        if is_whole and each.commit.job not in behind:
            return each
        now = back(replace(each.commit, checkpoints=folders.listed(each.commit)))
        now = now.judged_by([each.commit, *folders.histories(now.job)])  # nobody scores it again
        if now.newest != each.commit.newest:
            mode, last = each.job.train.mode, now.gone_back_to[-1]
            final = Status(mode=mode, ending="stopped", checkpoint=last, notice=TAKEN_BACK)
            now = replace(now, final=final, resumed_at=at)
        elif (kept := _final(each.commit, now)) != now.final:
            now = replace(now, final=kept, resumed_at=at)
        return replace(each, commit=now)

    others = [*map(earlier, others)]
    whole = _whole(folders, commit)
    if number in whole:
        return back(commit, *whole[number]), others
    lasts = [x.commit.newest for x in others if x.commit.newest]
    if not whole and any(x.number == number and folders.files(x) for x in lasts):
        return back(commit), others
    for each in commit.checkpoints:
        if _number(each) == number:
            raise _lacking(folders, each, commit, others)
    raise UserError(f"checkpoint {number} is not kept. Here: {_here(folders, commit, others)}.")


def _require_newest(
    folders: Folders,
    commit: Commit,
    others: Sequence[KeptJob],
    behind: set[str],
    census: Mapping[str, frozenset[str]],
) -> None:
    """Saved steps are given up only if the operator names an older checkpoint."""
    for job in behind:
        raise UserError(
            f"a server has later work of job {job_number(job)} than these folders. Add its folder, "
            f"or give that work up with --checkpoint N. Here: {_here(folders, commit, others)}."
        )
    if commit.newest and not folders.files(commit.newest):
        raise _lacking(folders, commit.checkpoints[-1], commit, others)
    for ended in (each.commit for each in others):
        # With nothing older here, there is no choice to make.
        if ended.newest and not _is_left(ended.newest, folders, census) and _whole(folders, ended):
            raise _lacking(folders, ended.checkpoints[-1], commit, others, ended.job)


def _is_left(reference: Reference, folders: Folders, census: Mapping[str, frozenset[str]]) -> bool:
    return folders.know_of(reference) or bool(peers.having(census, reference))


def _lacking(
    folders: Folders, kept: Kept, commit: Commit, others: Sequence[KeptJob], earlier: str = ""
) -> UserError:
    which = f"{_number(kept)} of job {job_number(earlier)}" if earlier else _number(kept)
    return UserError(
        f"checkpoint {which} was saved, but these folders have no good copy of it. Add the "
        f"folder of {' or '.join(kept.holders) or 'another server'}. If none is left, go back with "
        f"--checkpoint N, and offices do the rest again. Here: {_here(folders, commit, others)}."
    )


def _whole(folders: Folders, commit: Commit) -> dict[int, tuple[Kept, Commit]]:
    """By number, with the history of each. Where two have a number, that of `commit` counts."""
    whole: dict[int, tuple[Kept, Commit]] = {}
    for history in commit, *folders.histories(commit.job):
        for kept in history.checkpoints:
            if _number(kept) not in whole and folders.files(kept.reference):
                whole[_number(kept)] = kept, history
    return whole


def _here(folders: Folders, commit: Commit, others: Sequence[KeptJob]) -> str:
    if whole := _whole(folders, commit):
        return listed(sorted(whole))
    lasts = {x.commit.job: max(_whole(folders, x.commit), default=0) for x in others}
    named = [f"{last} of job {job_number(job)}" for job, last in lasts.items() if last]
    return ", ".join(named) or "none"


def _job(
    registry: Registry,
    folders: Folders,
    current: Commit,
    known: Commit,
    start: Kept | None,
    files: dict[str, bytes],
) -> Job:
    """As it was last set, which may be after the checkpoint."""
    if start is None or (known.newest and _number(start) <= known.newest.number):
        stored = registry.get(keys.JOB_KEY) or registry.get(PENDING_JOB_KEY)
        if stored and current.recency == known.recency:
            return msgspec.json.decode(stored.value, type=Job)
        for copy in folders.copies.values():
            if copy.commit == known:
                return copy.job
    if not files:
        raise UserError("these folders hold neither a checkpoint nor a job. Give other servers'.")
    return msgspec.json.decode(files[JOB_FILE], type=Job)


def _earlier_backup(out: Path, cluster: Cluster) -> RegistryCopy | None:
    names = {each.name for each in out.glob("[!.]*")}
    if names - {keys.CHECKPOINTS_FOLDER, REGISTRY_FILE, JOBS}:
        raise UserError(f"{out} holds other files than a backup. Choose another --out.")
    copy = Folders([out]).copies.get(out) if names else None
    if copy and copy.cluster != cluster.id:
        raise UserError(f"{out} is the backup of another cluster. Choose another --out.")
    return copy


def _fetch(folder: Path, out: Path, commit: Commit, reference: Reference) -> bool:
    if _has(out, commit, reference):
        return True
    if files := fetch_copy(folder, reference):
        _store(out / INCOMING, commit).write(reference, files)
    return bool(files)
