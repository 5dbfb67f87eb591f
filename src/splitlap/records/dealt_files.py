"""Takes an excluded file's text out of the shares that a run has dealt.

A client sees only its share. So the rest of that is written under a new name, and the old one is
excluded in its turn. The client then withdraws what no kept file holds, as any office does.
What kept mail quotes of the lines that go is added to the new share, and the client prepares it.
From the first doubt until the last share is written, the clients are held, and send nothing.
"""

import logging
import os
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import accumulate, repeat
from pathlib import Path
from typing import NamedTuple

import msgspec

from splitlap.errors import UserError
from splitlap.records.contents import Contents, Listing, Withdrawal
from splitlap.records.document import Chat, Text
from splitlap.records.edited_chats import answers
from splitlap.records.excluded_later import (
    DEALT_AGAIN,
    HOLD_FILE,
    REST_A_LOOK,
    excluded_among,
    follower,
)
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.formats.threads import quoted_losses
from splitlap.records.lines import lines_of
from splitlap.records.presence import Look, Stamp, is_stale_link, path_of, size_and_time
from splitlap.records.quotations import quotation_digest, quoted_ends
from splitlap.records.report import some
from splitlap.storage.files import replacing, write_file
from splitlap.text import counted

SHARE, SHARES, FILES = "documents.jsonl", "client-*/documents*.jsonl", "files.json"
SOURCES = "sources.msgpack"  # the corpus's `Contents`
QUOTATIONS = "quotations.msgpack"  # those of the kept mail by digest, since its share may go down
CUT = "cut"  # a folder: for each rewritten share, the `Lines` of its rows that have lost some
LOOK_SECONDS, LAST_LOOK_SECONDS = 0.1, 5

# Each line's length, and its digests as it was dealt. They change with the lines around it.
Lines = list[tuple[int, set[bytes]]]

log = logging.getLogger(__name__)


class Edit(NamedTuple):
    row: bytes
    left: bytes
    lines: Lines


class DealtFiles:
    def __init__(self, data: Path, dealt: Path) -> None:
        self._data, self._dealt = data, dealt
        self._look: Callable[[], Withdrawal | None] | None = None
        self.withdrawals = 0
        self._may_hold = True  # a run that was killed may have left its clients held

    def withdraw_excluded(self) -> None:
        """Judges the corpus as an office's folder. Can be broken off, and done again."""
        if not (record := self._dealt / SOURCES).exists():
            self._require_none_excluded()
            return
        while True:
            if not self._look:
                listing = msgspec.msgpack.decode(record.read_bytes(), type=Listing)
                self._look = follower(listing, self._data, self._hold_clients)
            if not (change := self._look()):
                break
            files = counted(len(change.files), "excluded file")
            log.warning("Withdrawing %s (%s).", files, some(change.files))
            contents = msgspec.msgpack.decode(record.read_bytes(), type=Contents)
            contents.withdraw(self._decided(change, contents))
            _keep_only(self._dealt, contents.present)
            write_file(record, msgspec.msgpack.encode(contents))
            self._look = None
            self.withdrawals += 1
        for hold in self._dealt.glob(f"client-*/{HOLD_FILE}") if self._may_hold else ():
            hold.unlink()
        self._may_hold = False

    def _hold_clients(self) -> None:
        self._may_hold = True
        for folder in self._dealt.glob("client-*/"):
            (folder / HOLD_FILE).touch()

    def _decided(self, change: Withdrawal, contents: Contents) -> Withdrawal:
        """Nothing is dealt twice, so what a kept file held when it was last in sight must stay."""
        if not (unheld := set(change.unsure)):
            return change
        look = Look(self._data, contents.files, contents.mounts)
        for name in contents.held.keys() - change.files:
            path = path_of(name, self._data)
            if (
                not os.path.exists(path)
                and look.hider(name)
                and not is_stale_link(path, self._data)
            ):
                unheld -= contents.held[name]
        return change._replace(lost=change.lost | unheld, unsure=frozenset())

    def _require_none_excluded(self) -> None:
        read = msgspec.json.decode((self._dealt / FILES).read_bytes(), type=dict[str, Stamp])
        if excluded := excluded_among(read, self._data, ()):
            raise UserError(
                f"{min(excluded)} is excluded, but an earlier release has dealt its text among the "
                f"clients in {self._dealt.parent}. Use a new folder. If the file was only deleted "
                "or renamed, put it back."
            )


def _rest_of(row: bytes, lines: Lines, present: set[bytes]) -> tuple[bytes, Lines]:
    """Returns what stays of a share's row. `lines`, here and there, are empty for a whole one."""
    if "text" not in (fields := msgspec.json.decode(row)):
        chat = msgspec.convert(fields, Chat)
        return row if all(each.piece in present for _, each in answers(chat)) else b"", []
    text = fields["text"]
    own = lines or [(line.size, line.piece.digests) for line in lines_of(text)]
    ends = dict(zip(accumulate(size for size, _ in own), own, strict=True))
    quoted = set() if all(x & present for _, x in own) else set(quoted_ends(text, present))
    kept = {end: line for end, line in ends.items() if line[1] & present or end in quoted}
    if len(kept) == len(own):
        return row, lines
    rest = "".join(text[end - size : end] for end, (size, _) in kept.items())
    left = msgspec.json.encode(fields | {"text": rest}) + b"\n" if rest else b""
    return left, list(kept.values())


def _keep_only(dealt: Path, present: set[bytes]) -> None:
    edits = {x: own for x in sorted(dealt.glob(SHARES)) if (own := _edits(x, present))}
    stored = dict[bytes, str]()
    with suppress(FileNotFoundError):
        stored = msgspec.msgpack.decode((dealt / QUOTATIONS).read_bytes(), type=dict[bytes, str])
    kept = {name: text for name, text in stored.items() if name in present}
    # All shares at once, so that each is compared only with the few that matter.
    quoting = _still_quoted((x for own in edits.values() for x in own.values()), kept.values())
    for share, own in edits.items():
        _rewrite(share, own, _still_quoted(own.values(), quoting))
    write_file(dealt / QUOTATIONS, msgspec.msgpack.encode(kept))


def _number(share: Path) -> int:
    return int(share.stem.partition("-")[2] or 0)


def _cuts(share: Path, number: int) -> Path:
    return share.parents[1] / CUT / f"{share.parent.name}-{number}.msgpack"


def _rows(share: Path) -> Iterator[tuple[bytes, Lines]]:
    cuts = list[Lines]()
    if number := _number(share):
        cuts = msgspec.msgpack.decode(_cuts(share, number).read_bytes(), type=list[Lines])
    with share.open("rb") as file:
        yield from zip(file, cuts or repeat([]), strict=False)


def _edits(share: Path, present: set[bytes]) -> dict[int, Edit]:
    every = (Edit(row, *_rest_of(row, lines, present)) for row, lines in _rows(share))
    return {at: each for at, each in enumerate(every) if each.left != each.row}


def _still_quoted(edits: Iterable[Edit], quotations: Collection[str]) -> dict[str, str]:
    def text(row: bytes) -> str:
        return str(msgspec.json.decode(row or b"{}").get("text", ""))

    texts = ((text(each.row), text(each.left)) for each in edits)
    return quoted_losses(texts, quotations) if quotations else {}


def _rewrite(share: Path, edits: dict[int, Edit], quoted: dict[str, str]) -> None:
    """Adds a row for the part of each quotation in `quoted`, which stays for as long as that."""
    number, cuts = _number(share) + 1, list[Lines]()
    with replacing(share.with_stem(f"documents-{number}")) as rest:
        for at, unchanged in enumerate(_rows(share)):
            row, lines = edits[at][1:] if at in edits else unchanged
            if row:
                rest.write(row)
                cuts.append(lines)
        for quotation, part in quoted.items():
            rest.write(msgspec.json.encode(Text(part)) + b"\n")
            whole = {quotation_digest(quotation)}
            cuts.append([(line.size, line.piece.digests | whole) for line in lines_of(part)])
        write_file(_cuts(share, number), msgspec.msgpack.encode(cuts))
    if quoted:
        write_file(share.with_name(DEALT_AGAIN), b"")
    earlier = [SHARE, *(f"documents-{each}.jsonl" for each in range(1, number))]
    write_file(share.with_name(IGNORE_FILE), "\n".join(earlier).encode())
    write_file(share, b"")


@contextmanager
def following_exclusions(data: Path, dealt: Path) -> Iterator[None]:
    """Looks in a thread of its own, since the corpus may be on a share that hangs."""
    is_over = threading.Event()

    def follow() -> None:
        files, said = DealtFiles(data, dealt), ""
        while (dealt / FILES).exists() and not is_over.is_set():
            patterns = size_and_time(data / IGNORE_FILE)
            began, withdrawals = time.thread_time(), files.withdrawals
            try:
                files.withdraw_excluded()
            except (OSError, UserError, msgspec.DecodeError) as error:
                if said != (said := str(error)):
                    log.warning("Excluded text cannot be withdrawn for now: %s", said)
            looked = time.thread_time() - began if files.withdrawals == withdrawals else 0
            for _ in range(1 + int(REST_A_LOOK * looked / LOOK_SECONDS)):
                if is_over.wait(LOOK_SECONDS) or size_and_time(data / IGNORE_FILE) != patterns:
                    break

    (thread := threading.Thread(target=follow, daemon=True)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join(LAST_LOOK_SECONDS)
