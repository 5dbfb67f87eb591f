"""What servers' folders and backups say about a job, with no registry.

Any whole checkpoint has both blocks and the ledger of one step, so nothing is applied twice from
it. It is safe to go on from if the newest commit that anyone knows lists it, or if it came after
that commit: every generation starts from the newest one, so it then holds all that was saved. A
copy that a commit has passed over, because its leader died, is never used. Nor is one of another
history, which a recovery or an outdated registry left behind, unless the operator names it.
"""

import logging
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from numbers import Integral
from operator import attrgetter
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, job_number
from splitlap.protocol.status import Status
from splitlap.storage.checkpoints import JOB_FILE, BadCopy, CheckpointStore, Reference
from splitlap.storage.commit import CHECKPOINTS_FOLDER, HEAD_FILE, Commit, Kept
from splitlap.storage.files import read_sealed
from splitlap.storage.jobs import KeptJob, job_folder, job_folders
from splitlap.storage.ownership import among, store_of
from splitlap.storage.registry_copy import REGISTRY_FILE, RegistryCopy, read_copy

Choice = int | Literal["best", "last"] | None  # of a checkpoint; None: the job's model

_log = logging.getLogger(__name__)


def is_server_folder(folder: Path) -> bool:
    return (folder / CHECKPOINTS_FOLDER).is_dir() or (folder / REGISTRY_FILE).is_file()


class Folders:
    def __init__(self, folders: Sequence[Path]) -> None:
        self.copies: dict[Path, RegistryCopy] = {}
        self.has_damaged_record = False
        self._commits: list[Commit] = []
        self._stores: list[CheckpointStore] = []
        self._found: list[tuple[Commit, set[Reference]]] = []  # each folder's, of each job
        self._of_servers: list[Commit] = []  # unlike a backup's, they list all that is kept
        for folder in folders:
            try:
                self._read(folder)
            except OSError as error:
                raise UserError(
                    f"cannot read {error.filename}: {error.strerror}. Run this as its owner."
                ) from error
        for copy in self.copies.values():
            for _, found in self._found:
                found.difference_update(among(found, copy.strays))

    def newest_commit(self, *others: Commit) -> Commit:
        """Before the first generation, only its model tells a record from an empty registry's."""
        commits = [*others, *self._commits]
        return max(commits, key=lambda each: (each.recency, bool(each.model)), default=Commit())

    def jobs(self) -> dict[str, KeptJob]:
        """The newest that is known of each, by id."""
        known = [each for copy in self.copies.values() for each in copy.jobs]
        recorded = {each.commit.job for each in known}
        for commit in self._commits:  # of a folder with no record, so a checkpoint gives the job
            kept = tuple(self.safe(commit)) if commit.job not in recorded else ()
            if kept and (files := self.files(newest := kept[-1].reference)):
                job = msgspec.json.decode(files[JOB_FILE], type=Job)
                stopped = Status(mode=job.train.mode, ending="stopped", checkpoint=newest.number)
                ended = replace(
                    commit,
                    checkpoints=kept,
                    generation=max(commit.generation, newest.generation),
                    next_checkpoint=max(commit.next_checkpoint, newest.number + 1),
                    final=commit.final if commit.final and newest == commit.newest else stopped,
                )
                known.append(KeptJob(ended, job))
        latest = {x.commit.job: x for x in sorted(known, key=attrgetter("commit.recency"))}
        return {
            name: replace(each, commit=replace(each.commit, checkpoints=self.listed(each.commit)))
            for name, each in latest.items()
        }

    def safe(self, commit: Commit, told: Iterable[Kept] = ()) -> list[Kept]:
        """Oldest first. Those that `commit` lists or servers have `told` of need not be here."""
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
        for each in sorted(later, key=lambda each: (-each.generation, -each.number)):
            # A later generation uses the number of a copy that was never committed again.
            is_before = not chain or each.number < chain[0].reference.number
            if is_before and (each in saved or self.files(each)):
                chain.insert(0, saved.get(each) or Kept(each, ()))
        return [*self.listed(commit), *chain]

    def histories(self, job: str) -> list[Commit]:
        """As each folder's record has it, the most recent first. Then any to a lost checkpoint."""
        told = [replace(x, checkpoints=self.listed(x)) for x, _ in reversed(self._of(job))]
        return told + [
            replace(each, checkpoints=(*_before(each, lost), Kept(lost, ())))
            for each in told
            for lost in each.lost
            if each.newest and lost.number < each.newest.number and self._has_lost(lost)
        ]

    def _has_lost(self, reference: Reference) -> bool:
        """The servers gave it up, but here is a good copy."""
        is_lost = any(reference in record.lost for record, _ in self._found)
        return is_lost and any(store.has(reference) for store in self._stores)

    def know_of(self, reference: Reference) -> bool:
        """Whether one has it, or a server's record lists it. A backup's lists what it lacks too."""
        is_here = any(reference in x for _, x in self._found) or self._has_lost(reference)
        return is_here or any(
            each.reference == reference
            for record in self._of_servers
            for each in record.checkpoints
        )

    def _of(self, job: str) -> list[tuple[Commit, set[Reference]]]:
        return sorted((x for x in self._found if x[0].job == job), key=lambda x: x[0].recency)

    def listed(self, commit: Commit) -> tuple[Kept, ...]:
        """With its ancestors here that another record lists, unless the servers pruned them."""
        found = {each for _, copies in self._of(commit.job) for each in copies}
        newest = commit.newest.number if commit.newest else 0
        by_number = {
            kept.reference.number: kept
            for record, _ in self._of(commit.job)
            for kept in record.checkpoints
            if kept.reference in found
            and kept.reference.number < newest
            and commit.descends_from(record, kept.reference)
            and not self._was_pruned(kept.reference, commit)
        } | {kept.reference.number: kept for kept in commit.checkpoints}
        return tuple(by_number[number] for number in sorted(by_number))

    def _was_pruned(self, ancestor: Reference, commit: Commit) -> bool:
        """A later record lacks it. A backup's may lack more, and says apart what was kept."""
        servers = [each for each in self._of_servers if each.job == commit.job]
        may_be_kept = ancestor.number in commit.spared or any(
            ancestor == kept.reference for record in servers for kept in record.checkpoints
        )
        for copy in self.copies.values():
            all_kept = copy.all_kept.get(commit.job, ())
            records = [each.commit for each in copy.jobs if each.commit.job == commit.job]
            if _lacks(all_kept, ancestor) and any(map(commit.descends_from, records)):
                return True
        for record, _ in self._of(commit.job):
            numbers = [each.reference.number for each in record.checkpoints]
            counts = record in servers or not may_be_kept
            if _lacks(numbers, ancestor) and counts and commit.descends_from(record):
                return True
        return False

    def files(self, reference: Reference) -> dict[str, bytes] | None:
        for store in self._stores:
            with suppress(BadCopy):
                return store.read(reference)
        return None

    def _read(self, folder: Path) -> None:
        if not is_server_folder(folder):
            raise UserError(
                f"{folder} is neither a server's folder nor a backup. Give the one that has "
                f"{CHECKPOINTS_FOLDER}/ in it."
            )
        stores = {job: store_of(folder, job) for job in job_folders(folder)}
        self._stores += stores.values()
        with _unless_damaged(folder / REGISTRY_FILE):
            if copy := read_copy(folder):
                self.copies[folder] = copy
        if copy := self.copies.get(folder):
            self._commits.append(copy.commit)
            records = {each.commit.job: each.commit for each in copy.jobs}
        else:
            self.has_damaged_record |= (folder / REGISTRY_FILE).exists()
            records = {job: _head(folder, job) for job in stores}
            self._commits += records.values()
        if not copy or copy.invite:
            self._of_servers += records.values()
        for job in stores | records:
            found = {*store_of(folder, job).references()}
            self._found.append((records.get(job, Commit(job=job)), found))


def _lacks(numbers: Sequence[int], earlier: Reference) -> bool:
    return earlier.number < max(numbers, default=0) and earlier.number not in numbers


def _before(commit: Commit, later: Reference) -> list[Kept]:
    return [each for each in commit.checkpoints if each.reference.number < later.number]


def _has_missed_a_step_back(record: Commit, commit: Commit) -> bool:
    """An empty record says nothing: the folder has lost its own."""
    return bool(record.generation) and record.recovered_at < commit.recovered_at


def _head(folder: Path, job: str) -> Commit:
    """All that the first release kept. Without that too, the last job is current."""
    path = job_folder(folder, job) / HEAD_FILE
    with _unless_damaged(path), suppress(FileNotFoundError):
        return read_sealed(path, Commit)
    return Commit(job=job, turn=job_number(job) - 1)


@contextmanager
def _unless_damaged(path: Path) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        _log.warning("%s is damaged (%s), and is left out.", path, error)


def pick(commit: Commit, choice: Choice, where: Path | str) -> Reference:
    number = int(choice) if isinstance(choice, Integral) else None
    if number is None and choice not in (None, "best", "last"):
        raise UserError(f'{choice!r} names no checkpoint. Give an integer, "best" or "last".')
    if choice is None:
        number = commit.preferred.number if commit.preferred else 0
    elif choice == "best":
        number = commit.best
        if commit.checkpoints and number is None:
            kept = listed(each.reference.number for each in commit.checkpoints)
            raise UserError(
                f"the job in {where} has not recorded its best checkpoint since an upgrade or a "
                f"recovery. Choose one by the losses in `status --json`. Kept: {kept}."
            )
    if commit.checkpoints and choice in (None, "best") and not number:
        raise UserError(
            f"no checkpoint of the job in {where} is known to score better than the base model. "
            "`--checkpoint last` gives the newest all the same."
        )
    lost = {each.number: each for each in commit.lost}  # a backup may have a good copy
    if number and number in lost.keys() - {each.reference.number for each in commit.checkpoints}:
        return lost[number]
    return choose(commit.checkpoints, number, where).reference


def choose(kept: Iterable[Kept], number: int | None, where: Path | str) -> Kept:
    by_number = {each.reference.number: each for each in kept}
    if not by_number:
        raise UserError(f"the job in {where} has saved nothing yet. Wait for its first checkpoint.")
    number = max(by_number) if number is None else number
    if number not in by_number:
        raise UserError(f"checkpoint {number} is not kept. Kept: {listed(by_number)}.")
    return by_number[number]


def listed(numbers: Iterable[int]) -> str:
    return ", ".join([str(number) for number in numbers][-20:]) or "none"
