"""Takes an excluded file's text out of the shares that a run has dealt.

A client sees only its share. So the rest of that is written under a new name, and the old one is
excluded in its turn. The client then withdraws what no kept file holds, as any office does.
From the first doubt until the last share is written, the clients are held, and send nothing.
"""

import logging
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import accumulate
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.records.contents import Contents, Listing, Withdrawal
from splitlap.records.documents import Chat, Text
from splitlap.records.edited_chats import answers
from splitlap.records.excluded_later import HOLD_FILE, REST_A_LOOK, excluded_among, follower
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.lines import lines_of
from splitlap.records.presence import Look, Stamp, is_stale_link, path_of, size_and_time
from splitlap.records.quotations import quoted_ends
from splitlap.records.report import some
from splitlap.storage.files import replacing, write_file
from splitlap.text import counted

SHARE, SHARES, FILES = "documents.jsonl", "client-*/documents*.jsonl", "files.json"
SOURCES = "sources.msgpack"  # the corpus's `Contents`
CUT = "cut"  # a folder: for each rewritten share, the `Lines` of its rows that have lost some
LOOK_SECONDS, LAST_LOOK_SECONDS = 0.1, 5

# Each line's length, and its digests as it was dealt. They change with the lines around it.
Lines = list[tuple[int, set[bytes]]]

log = logging.getLogger(__name__)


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
            present = contents.present
            for share in sorted(self._dealt.glob(SHARES)):
                _keep_only(share, present)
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
    return msgspec.json.encode(Text(rest)) + b"\n" if rest else b"", list(kept.values())


def _keep_only(share: Path, present: set[bytes]) -> None:
    def record(number: int) -> Path:
        return share.parents[1] / CUT / f"{share.parent.name}-{number}.msgpack"

    def rows() -> Iterator[tuple[bytes, bytes, Lines]]:
        with share.open("rb") as file:
            for at, row in enumerate(file):
                yield row, *_rest_of(row, before[at] if before else [], present)

    number = int(share.stem.partition("-")[2] or 0) + 1
    before, after = list[Lines](), list[Lines]()
    if number > 1:
        before = msgspec.msgpack.decode(record(number - 1).read_bytes(), type=list[Lines])
    if all(row == left for row, left, _ in rows()):
        return
    with replacing(share.with_stem(f"documents-{number}")) as rest:
        for _, left, lines in rows():
            if left:
                rest.write(left)
                after.append(lines)
        write_file(record(number), msgspec.msgpack.encode(after))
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
