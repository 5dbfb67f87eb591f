"""Deals one corpus among the clients of a local run, a family of documents at a time."""

import heapq
import logging
import os
import tempfile
from array import array
from collections import Counter, defaultdict
from itertools import chain
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap.errors import UserError
from splitlap.records.contents import Contents, differences, stamps
from splitlap.records.dealt_files import FILES, QUOTATIONS, SHARE, SHARES, SOURCES, DealtFiles
from splitlap.records.document import Chat, Document, Text, Unusable, dealt_line
from splitlap.records.edited_chats import answers
from splitlap.records.exchanges import BadAnswers
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.families import Families, digest_of
from splitlap.records.folder import (
    list_files,
    read_documents,
    read_listed,
    require_text,
)
from splitlap.records.formats.found import Mail
from splitlap.records.lines import lines_of
from splitlap.records.presence import Stamp
from splitlap.records.quotations import quotation_digest, quoted_by
from splitlap.records.report import Report
from splitlap.records.tree import marks_of
from splitlap.records.vouching import Rows
from splitlap.storage.files import replacing, write_file
from splitlap.text import counted

DEFAULT_CLIENTS = 8

log = logging.getLogger(__name__)


class Deal(msgspec.Struct, frozen=True):
    data: str
    clients: int | None
    skew: float


def dealt_folders(deal: Deal, out: Path, ignore: Path, earlier: Path | None) -> dict[str, Path]:
    dealt = out / "dealt"
    stamp = dealt / "deal.json"
    if not (out / "nodes").exists() or not stamp.exists():
        stamp.unlink(missing_ok=True)
        marks, files = marks_of(Path(deal.data), ()), stamps(Path(deal.data), ignore, {})
        held = _deal(deal, dealt, ignore, _holders(earlier) if earlier else {})
        sources = Contents(files, held=held, marks=marks.closed | marks.kept)
        write_file(dealt / SOURCES, msgspec.msgpack.encode(sources))
        write_file(dealt / FILES, msgspec.json.encode(files))
        write_file(stamp, msgspec.json.encode(deal))  # last, so that an interrupted deal is redone
    elif replace(msgspec.json.decode(stamp.read_bytes(), type=Deal), data=deal.data) != deal:
        raise UserError(
            f"the run in {out} began with {stamp.read_text()}, and local.clients and local.skew "
            "cannot change. Change them back, or use a new folder."
        )
    elif (dealt / FILES).exists():
        DealtFiles(Path(deal.data), dealt).withdraw_excluded()
    names = [f"client-{number}" for number in range(len(list(dealt.glob(f"client-*/{SHARE}"))))]
    return {name: dealt / name for name in names}


def is_dealt(out: Path) -> bool:
    return (out / "dealt" / FILES).exists()


def changes_since_deal(data: Path, out: Path, ignore: Path) -> str:
    read = msgspec.json.decode((out / "dealt" / FILES).read_bytes(), type=dict[str, Stamp])
    return differences(read, stamps(data, ignore, read))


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


def _groups(families: Families, names: list[bytes]) -> NDArray[np.int64]:
    """Numbers each document's family, so that no client learns what another holds out.

    A family that has most of the documents, such as a form letter's, is dealt apart.
    """
    of = families.of
    lots = [x if 2 * len(of[x].documents) > len(names) else of[x].documents[0] for x in names]
    numbers = {lot: number for number, lot in enumerate(dict.fromkeys(lots))}
    return np.array([numbers[lot] for lot in lots])


def _digests(document: Document) -> list[bytes]:
    if isinstance(document, Text):
        return [line.piece.digest for line in lines_of(document.text)]
    return [answer.piece for _, answer in answers(document)]


def _holders(run: Path) -> dict[bytes, int]:
    """Finds the client of each line and answer that an earlier run dealt to only one."""
    holders = defaultdict(set)
    for share in (each for each in run.glob(f"dealt/{SHARES}") if each.stat().st_size):
        for name in chain.from_iterable(read_documents(share, Report(), _digests)):
            holders[name].add(int(share.parent.name.removeprefix("client-")))
    return {name: min(own) for name, own in holders.items() if len(own) == 1}


def _sent_back(owners: NDArray[np.int64], votes: dict[int, Counter[int]]) -> NDArray[np.int64]:
    """Moves each family to the client with most votes. One that is left with none keeps one."""
    moved = owners.copy()
    for family, own in votes.items():
        moved[family] = max(sorted(own), key=own.__getitem__, default=owners[family])
    while len(empty := np.setdiff1d(owners, moved)):
        moved[np.argmax(owners == empty[0])] = empty[0]
    return moved


def _masked(line: bytes, judges: list[BadAnswers]) -> bytes:
    """A share lacks the rows that were held back, so it must not teach what they speak against."""
    if not judges:
        return line
    chat = msgspec.json.decode(line, type=Chat)
    for each in judges:
        chat = each.masked(chat)
    return dealt_line(chat) if any(each.taught for each in chat.messages) else b""


def _deal(
    deal: Deal, dealt: Path, ignore: Path, holders: dict[bytes, int]
) -> dict[str, set[bytes]]:
    """A family goes back to the client among `holders` that knows what was learnt of it.

    Returns the digests that each file holds, or quotes.
    """
    report, lengths, families = Report(), array("q"), Families()
    seen: dict[bytes, list[int]] = {}
    rows, objected = Rows(), defaultdict[str, BadAnswers](BadAnswers)
    chats = defaultdict[str, list[bytes]](list)
    held, quotations = defaultdict[str, set[bytes]](set), dict[bytes, str]()

    def note(file: str, mail: Mail) -> None:
        held[file] |= quoted_by(mail)
        quotations.update((quotation_digest(text), text) for text in mail.quoted)

    dealt.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryFile(dir=dealt.parent) as scratch:
        files, cores = list_files(Path(deal.data), report, ignore), len(os.sched_getaffinity(0))
        for file, _, document in read_listed(files, report, (), cores, note):
            if isinstance(document, Unusable):
                if document.chat:
                    objected[file].add(document.chat)
                continue
            lines = lines_of(document.text) if isinstance(document, Text) else []
            held[file].update(
                *(x.piece.digests for x in lines), () if lines else _digests(document)
            )
            digest = digest_of(document)
            if not isinstance(document, Text):
                rows.add(file, digest, document)
                chats[file].append(digest)
            if digest not in seen:
                own = _digests(document) if holders else ()
                seen[digest] = [holders[name] for name in own if name in holders]
                families.enter(digest, document, lines, is_known=True)
                lengths.append(scratch.write(dealt_line(document)))
        scratch.flush()
        require_text(Path(deal.data), report)
        if report.skipped:
            log.warning("%s: %s", deal.data, report)
        groups = _groups(families, list(seen))
        clients = deal.clients or min(DEFAULT_CLIENTS, groups.max() + 1)
        if clients > len(lengths):
            raise UserError(
                f"without copies, {deal.data} has {counted(len(lengths), 'document')}, too few "
                f"for {clients} clients. Lower local.clients, or add documents."
            )
        sizes = np.frombuffer(lengths, np.int64)
        groups = groups if groups.max() + 1 >= clients else np.arange(len(sizes))
        starts = np.cumsum(sizes) - sizes
        owners = assign(np.bincount(groups, sizes).astype(np.int64), clients, deal.skew)
        votes = defaultdict[int, Counter[int]](Counter)
        for group, had in zip(groups, seen.values(), strict=True) if holders else ():
            votes[group].update(client for client in had if client < clients)
        owners = _sent_back(owners, votes)[groups]
        for earlier in [*dealt.glob(SHARES), *dealt.glob(f"client-*/{IGNORE_FILE}")]:
            earlier.unlink()
        shares, names = [np.flatnonzero(owners == client) for client in range(clients)], [*seen]
        twice = rows.to_give_twice([names[each] for each in x] for x in shares)
        judges = defaultdict[bytes, list[BadAnswers]](list)
        for digest, bad in ((x, bad) for file, bad in objected.items() for x in chats[file]):
            judges[digest].append(bad)
        for client, places in enumerate(shares):
            with replacing(dealt / f"client-{client}" / SHARE) as share:
                for each in [*places, *(x for x in places if names[x] in twice)]:
                    line = os.pread(scratch.fileno(), sizes[each], starts[each])
                    share.write(_masked(line, judges[names[each]]))
    write_file(dealt / QUOTATIONS, msgspec.msgpack.encode(quotations))
    return dict(held)
