"""What each office has taught a checkpoint and its ancestors, and where exports have gone.

The cluster's folder notes jobs and exports, since a registry that is restored forgets some.
"""

import os
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from splitlap.errors import UserError
from splitlap.job import SHORT_DIGEST, UNNAMED, Job, Taught
from splitlap.learning.model_files import weights_digest
from splitlap.operator.cluster import writing
from splitlap.protocol.ledger import ADDED_FROM, Account, Record, all_numbers
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.removal import among

EXPORTS_FILE, JOBS_FILE = "exports.jsonl", "jobs.jsonl"  # in a cluster's folder

T = TypeVar("T")


class Export(msgspec.Struct, frozen=True):
    job: int
    checkpoint: int
    folder: str
    at: float
    weights: str = ""  # their digest, by which a copy with no card is known
    teachers: tuple[str, ...] = ()
    recited: int = 0  # as on its card


class Submitted(msgspec.Struct, frozen=True):
    id: str
    job: Job | None = None  # unless only a recovery has heard of it
    at: float = 0


def note_job(cluster: Path, submitted: Submitted) -> None:
    with suppress(OSError):  # the registry has the job by now, so its command has succeeded
        _note(cluster / JOBS_FILE, submitted)


def noted_jobs(cluster: Path) -> list[Submitted]:
    """Gives the first note of each."""
    return list({x.id: x for x in reversed(_noted(cluster / JOBS_FILE, Submitted))}.values())


def note_export(
    cluster: Path,
    job: int,
    checkpoint: int,
    out: Path,
    teachers: set[str],
    recited: int,
    written: Path,
) -> None:
    """Notes an export that is `written`, and not yet in place. A removal knows it only by this."""
    shown = str(out.resolve()).encode(errors="backslashreplace").decode()
    lineage = weights_digest(written), tuple(sorted(teachers)), recited
    with writing(path := cluster / EXPORTS_FILE):
        _note(path, Export(job, checkpoint, shown, time.time(), *lineage))


def noted_exports(cluster: Path) -> list[Export]:
    return _noted(cluster / EXPORTS_FILE, Export)


def _note(path: Path, note: object) -> None:
    with path.open("ab") as file:
        file.write(b"\n" + msgspec.json.encode(note))  # after a line that was cut short, too
        file.flush()
        os.fsync(file.fileno())


def _noted(path: Path, kind: type[T]) -> list[T]:
    notes = []
    with suppress(FileNotFoundError):
        for line in path.read_bytes().splitlines():
            with suppress(msgspec.DecodeError):
                notes.append(msgspec.json.decode(line, type=kind))
    return notes


def notes_of(cluster: Path, model: Path) -> list[Export]:
    """Finds the exports that had the weights of this adapter or whole model."""
    weights = weights_digest(model)
    return [each for each in noted_exports(cluster) if each.weights == weights]


def require_none_removed(removed: Collection[str], names: set[str], model: str, cure: str) -> None:
    """`names` are that model's teachers."""
    if not (found := among(removed, names)):
        return
    offices = ", ".join(map(repr, sorted(names.intersection(found)) or found))
    if UNNAMED in names and names.isdisjoint(found):
        raise UserError(
            f"{model} may have been taught by {offices}, whose text was removed: it comes from an "
            f"export that names no offices, as one from `fetch` does. {cure}"
        )
    raise UserError(f"{model} was taught by {offices}, whose text was removed. {cure}")


def taught_to(record: Record, job: Job) -> tuple[Taught, ...]:
    """An office that saved nothing in this job keeps the account that it had before it."""
    taught = {each.client: each for each in job.model.start_taught or ()}
    for client, account in record.accounts.items():
        if account.saved.edges:
            taught[client] = Taught(
                client=client,
                start=(job.model.start_digest or "")[:SHORT_DIGEST],
                snapshot=account.digest[:SHORT_DIGEST],
                reread="".join(account.rereads.digests[-1:]),
                saved=_first_epoch(account).edges,
            )
    return tuple(taught[client] for client in sorted(taught))


def _first_epoch(account: Account) -> Ranges:
    """Returns the indices that are saved. Withdrawn ones hold no text, and only fill the gaps."""
    done, first = account.saved | account.rereads.withdrawn, Ranges.below(account.per_epoch)
    added = done & all_numbers(account.per_epoch, account.rereads.added, 1) - first
    return done & first | Ranges(tuple(x - ADDED_FROM + account.per_epoch for x in added.edges))
