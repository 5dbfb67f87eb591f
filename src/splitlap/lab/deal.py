"""Gives each client of a local run its data: its own sub-folder, or a share of one corpus."""

import heapq
import logging
import os
import shutil
import tempfile
from array import array
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.records.folder import is_clutter, read_documents
from splitlap.records.report import Report
from splitlap.storage.files import write_file
from splitlap.text import counted, printable

DEFAULT_CLIENTS = 8

log = logging.getLogger(__name__)


class Deal(msgspec.Struct, frozen=True):
    data: str
    clients: int | None
    skew: float


def prepare_offices(
    job: Job, out: Path, make: Callable[[str], object] = lambda _: None
) -> dict[str, Path]:
    """Each client's data folder. `out` is the run's folder; dealt shares go into `out/dealt`.

    `make` is given that folder's name first.
    """
    if job.local.data is None:
        raise UserError("the job names no data. Set local.data to a folder or a file of text.")
    data = Path(job.local.data)
    try:
        entries = sorted(data.iterdir()) if data.is_dir() else []
        entries = [path for path in entries if not is_clutter(path) and not _holds(path, out)]
        if any(path.is_dir() for path in entries):
            return _own_folders(entries)
        make("dealt")
        return _dealt_folders(Deal(str(data), job.local.clients, job.local.skew), out)
    except OSError as error:
        raise UserError(
            f"cannot prepare the data: {error.strerror} ({error.filename or out}). "
            "Check that folder's permissions and free space."
        ) from error


def assign(sizes: NDArray[np.int64], clients: int, skew: float) -> NDArray[np.int64]:
    """The owner of each document. Client n's share of the bytes is about 1 / (n + 1) ** skew."""
    shares = np.arange(1.0, clients + 1) ** -skew
    due = shares / shares.sum() * sizes.sum()
    largest_first = np.argsort(-sizes, kind="stable")
    owners = np.empty(len(sizes), np.int64)
    furthest_behind = [(-float(owed), client) for client, owed in enumerate(due)]
    empty = set(range(clients))
    for dealt, document in enumerate(largest_first):
        if len(sizes) - dealt == len(empty):
            owners[largest_first[dealt:]] = sorted(empty)
            break
        surplus, client = furthest_behind[0]
        heapq.heapreplace(furthest_behind, (surplus + int(sizes[document]), client))
        owners[document] = client
        empty.discard(client)
    return owners


def _holds(folder: Path, out: Path) -> bool:
    return out.resolve().is_relative_to(folder.resolve())


def _own_folders(entries: list[Path]) -> dict[str, Path]:
    offices = {path.name: path for path in entries if path.is_dir()}
    for folder in offices.values():
        next(read_documents(folder, Report(), bool))  # raises if the office has no usable text
    for path in entries:
        if path.name not in offices:
            log.warning("Skipped %s: it is in no client's sub-folder.", printable(str(path)))
    return offices


def _dealt_folders(deal: Deal, out: Path) -> dict[str, Path]:
    dealt, record = out / "dealt", msgspec.json.encode(deal)
    stamp = dealt / "deal.json"
    if not (out / "nodes").exists() or not stamp.exists():
        stamp.unlink(missing_ok=True)
        _deal(deal, dealt)
        write_file(stamp, record)  # last, so that an interrupted deal is done again
    elif stamp.read_bytes() != record:
        raise UserError(
            f"the run in {out} began with {stamp.read_text()}, and local.data, local.clients "
            "and local.skew cannot change. Change them back, or use a new folder."
        )
    names = [f"client-{number}" for number in range(len(list(dealt.glob("client-*"))))]
    return {name: dealt / name for name in names}


def _deal(deal: Deal, dealt: Path) -> None:
    report, lengths = Report(), array("q")
    dealt.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryFile(dir=dealt.parent) as scratch:
        for line in read_documents(Path(deal.data), report, msgspec.json.encode, dealt.parent):
            lengths.append(scratch.write(line + b"\n"))
        scratch.flush()
        if report.skipped:
            log.warning("%s: %s", deal.data, report)
        clients = deal.clients or min(DEFAULT_CLIENTS, len(lengths))
        if clients > len(lengths):
            raise UserError(
                f"{deal.data} has {counted(len(lengths), 'document')}, too few for "
                f"{clients} clients. Lower local.clients, or add documents."
            )
        sizes = np.frombuffer(lengths, np.int64)
        starts, owners = np.cumsum(sizes) - sizes, assign(sizes, clients, deal.skew)
        for earlier in dealt.glob("client-*"):
            shutil.rmtree(earlier)
        dealt.mkdir(mode=0o700, exist_ok=True)
        for client in range(clients):
            folder = dealt / f"client-{client}"
            folder.mkdir(mode=0o700)
            with (folder / "documents.jsonl").open("wb") as share:
                for document in np.flatnonzero(owners == client):
                    share.write(os.pread(scratch.fileno(), sizes[document], starts[document]))
