"""What servers' folders and backups say about a job, with no registry.

Any whole checkpoint has both blocks and the ledger of one step, so nothing is applied twice from
it. It is safe to go on from if the newest commit that anyone knows lists it, or if it came after
that commit: every generation starts from the newest one, so it then holds all that was saved. A
copy that a commit has passed over, because its leader died, is never used. Nor is one of another
history, which a recovery or an outdated registry left behind, unless the operator names it.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from operator import attrgetter

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.lifecycle.retention import Found, among, without
from splitlap.protocol.lifecycle.state import (
    JOB_FILE,
    RECORD_FILE,
    TIMELINE_FILE,
    Commit,
    Kept,
    KeptJob,
    Reference,
    Timeline,
)
from splitlap.protocol.status import Status


class Source(Struct, frozen=True):
    """What one folder holds."""

    found: Found
    jobs: Sequence[KeptJob] = ()  # its copy of the registry, with the current job last
    heads: Sequence[Commit] = ()  # or else a bare commit of each job
    strays: tuple[Reference, ...] = ()
    all_kept: dict[str, tuple[int, ...]] = {}  # by job, since a backup's commits list only some
    is_backup: bool = False
    is_damaged: bool = False  # its copy of the registry
    server: str = ""  # whose folder it is, if it says


class Sources(ABC):
    def __init__(self, sources: Sequence[Source]) -> None:
        self.records = [source.jobs for source in sources if source.jobs]
        self.has_damaged_record = any(source.is_damaged for source in sources)
        self.servers = {source.server for source in sources}
        self._sources = sources
        self._commits: list[Commit] = []
        self._found: list[tuple[Commit, set[Reference]]] = []  # each folder's, of each job
        self._of_servers: list[Commit] = []  # unlike a backup's, they list all that is kept
        self._is_good: dict[Reference, bool] = {}
        strays = [x for each in sources for y in each.found.values() for x in among(y, each.strays)]
        for source in sources:
            commits = [each.commit for each in source.jobs]
            self._commits += commits[-1:] or source.heads
            records = {each.job: each for each in commits or source.heads}
            if not source.is_backup:
                self._of_servers += records.values()
            for job in {**source.found, **records}:
                found = {*without(source.found.get(job, ()), strays)}
                self._found.append((records.get(job, Commit(job=job)), found))

    @abstractmethod
    def files(self, reference: Reference) -> Mapping[str, bytes] | None:
        """Reads a good copy, if any folder has one."""

    def has(self, reference: Reference) -> bool:
        """Tells whether any folder has a good copy. Each checkpoint is read once."""
        if reference not in self._is_good:
            self._is_good[reference] = bool(self.files(reference))
        return self._is_good[reference]

    def settings_in(self, reference: Reference) -> Job | None:
        files = self.files(reference)
        return msgspec.json.decode(files[JOB_FILE], type=Job) if files else None

    def timeline_in(self, reference: Reference) -> Timeline | None:
        stored = (self.files(reference) or {}).get(TIMELINE_FILE)
        return msgspec.json.decode(stored, type=Timeline) if stored else None

    def newest_commit(self, *others: Commit) -> Commit:
        """Picks the most recent of the folders' records and these.

        Before the first generation, only its model tells a record from an empty registry's.
        """
        commits = [*others, *self._commits]
        return max(commits, key=lambda each: (each.recency, bool(each.model)), default=Commit())

    def jobs(self) -> dict[str, KeptJob]:
        """Returns the newest that is known of each job, by id."""
        known = [each for jobs in self.records for each in jobs]
        recorded = {each.commit.job for each in known}
        for commit in self._commits:  # of a folder with no record, so a checkpoint gives the job
            kept = self.safe(commit).checkpoints if commit.job not in recorded else ()
            if kept and (job := self.settings_in(newest := kept[-1].reference)):
                stopped = Status(mode=job.train.mode, ending="stopped", checkpoint=newest.number)
                ended = replace(
                    commit,
                    checkpoints=kept,
                    generation=max(commit.generation, newest.generation),
                    next_checkpoint=max(commit.next_checkpoint, newest.number + 1),
                    final=commit.final if commit.final and newest == commit.newest else stopped,
                )
                known.append(KeptJob(ended, job))
        latest = {x.commit.job: x for x in sorted(known, key=attrgetter("commit.progress"))}
        return {
            name: replace(each, commit=replace(each.commit, checkpoints=self.listed(each.commit)))
            for name, each in latest.items()
        }

    def safe(self, commit: Commit, told: Iterable[Kept] = ()) -> Commit:
        """Adds later checkpoints. Those that it lists or servers `told` of need not be here."""
        later = self._later(commit, told)
        for at, kept in reversed([*enumerate(later)]):
            if timeline := self.timeline_in(kept.reference):
                base = commit.adopting(kept, timeline)
                whole = replace(base, checkpoints=(*base.checkpoints, *later[at + 1 :]))
                return whole.after(replace(base, next_checkpoint=kept.number + 1))
        return replace(commit, checkpoints=(*self.listed(commit), *later)).after(commit)

    def _later(self, commit: Commit, told: Iterable[Kept]) -> list[Kept]:
        saved = {each.reference: each for each in told}
        found = {
            each
            for record, copies in self._of(commit.job)
            if commit.descends_from(record) and not _has_missed_a_step_back(record, commit)
            for each in copies
        }
        later = [
            each
            for each in found | saved.keys()
            if each.number >= commit.next_checkpoint and each.generation >= commit.generation
        ]
        chain: list[Kept] = []
        for each in sorted(later, key=partial(self._rank, later)):
            # A later generation uses the number of a copy that was never committed again.
            is_before = not chain or each.number < chain[0].reference.number
            if is_before and (each in saved or self.has(each)):
                chain.insert(0, saved.get(each) or Kept(each, ()))
        return chain

    def _rank(self, copies: Sequence[Reference], copy: Reference) -> tuple[int, int, int, str]:
        """Orders copies, the newest first. A salvage may have an earlier barrier's number."""
        twins = sum((x.generation, x.number) == (copy.generation, copy.number) for x in copies)
        record = (self.files(copy) or {}).get(RECORD_FILE) if twins > 1 else None
        version = msgspec.json.decode(record)["version"] if record else 0
        return -copy.generation, -copy.number, -version, copy.digest

    def histories(self, job: str) -> list[Commit]:
        """Lists each folder's record of a job, newest first, and then any to a lost checkpoint."""
        told = [replace(x, checkpoints=self.listed(x)) for x, _ in reversed(self._of(job))]
        return told + [
            replace(each, checkpoints=(*_before(each, lost), Kept(lost, ())))
            for each in told
            for lost in each.lost
            if each.newest and lost.number < each.newest.number and self._has_lost(lost)
        ]

    def unlisted(self, commit: Commit) -> list[Commit]:
        """Gives each good copy of that job the history that it was written in, the newest first.

        No record need list it. But a stray may be another cluster's, so it must share an ancestor.
        """
        copies = {x for source in self._sources for x in source.found.get(commit.job, ())}
        known = {x for each in (commit, *self.histories(commit.job)) for x in each.lineage}
        histories = []
        for copy in sorted(copies, key=partial(self._rank, [*copies])):
            if timeline := self.timeline_in(copy):
                histories.append(Commit(job=commit.job).adopting(Kept(copy, ()), timeline))
        return [each for each in histories if known.intersection(each.lineage)]

    def _has_lost(self, reference: Reference) -> bool:
        """Tells whether here is a good copy of a checkpoint that the servers gave up."""
        is_lost = any(reference in record.lost for record, _ in self._found)
        return is_lost and self.has(reference)

    def know_of(self, reference: Reference) -> bool:
        """Tells whether a folder has it, or a server's record lists it.

        A backup's record does not count, since it also lists what it lacks.
        """
        is_here = any(reference in x for _, x in self._found) or self._has_lost(reference)
        return is_here or any(
            each.reference == reference
            for record in self._of_servers
            for each in record.checkpoints
        )

    def _of(self, job: str) -> list[tuple[Commit, set[Reference]]]:
        return sorted((x for x in self._found if x[0].job == job), key=lambda x: x[0].recency)

    def listed(self, commit: Commit) -> tuple[Kept, ...]:
        """Lists a commit's checkpoints, with the ancestors here that another record lists.

        It leaves out those that the servers pruned, and lost ones, which only a leader takes back.
        """
        found = {each for _, copies in self._of(commit.job) for each in copies}
        newest = commit.newest.number if commit.newest else 0
        by_number = {
            kept.reference.number: kept
            for record, _ in self._of(commit.job)
            for kept in record.checkpoints
            if kept.reference in found.difference(commit.lost)
            and kept.reference.number < newest
            and commit.descends_from(record, kept.reference)
            and not self._was_pruned(kept.reference, commit)
        } | {kept.reference.number: kept for kept in commit.checkpoints}
        return tuple(by_number[number] for number in sorted(by_number))

    def _was_pruned(self, ancestor: Reference, commit: Commit) -> bool:
        """Tells whether a later record lacks it.

        A backup's may lack more, and says apart what was kept.
        """
        servers = [each for each in self._of_servers if each.job == commit.job]
        may_be_kept = ancestor.number in commit.spared or any(
            ancestor == kept.reference for record in servers for kept in record.checkpoints
        )
        for source in self._sources:
            all_kept = source.all_kept.get(commit.job, ())
            records = [each.commit for each in source.jobs if each.commit.job == commit.job]
            if _lacks(all_kept, ancestor) and any(map(commit.descends_from, records)):
                return True
        for record, _ in self._of(commit.job):
            numbers = [each.reference.number for each in record.checkpoints]
            counts = record in servers or not may_be_kept
            if _lacks(numbers, ancestor) and counts and commit.descends_from(record):
                return True
        return False


def _lacks(numbers: Sequence[int], earlier: Reference) -> bool:
    return earlier.number < max(numbers, default=0) and earlier.number not in numbers


def _before(commit: Commit, later: Reference) -> list[Kept]:
    return [each for each in commit.checkpoints if each.reference.number < later.number]


def _has_missed_a_step_back(record: Commit, commit: Commit) -> bool:
    """Tells whether a folder's record is from before the last step back.

    An empty record says nothing: the folder has lost its own.
    """
    return bool(record.generation) and record.recovered_at < commit.recovered_at
