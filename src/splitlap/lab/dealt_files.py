"""Takes an excluded file's text out of the shares that a run has dealt.

A client sees only its share. So the rest of that is written under a new name, and the old one is
excluded in its turn. The client then withdraws what no kept file holds, as any office does.
"""

import logging
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.records.contents import Contents, Listing, Withdrawal
from splitlap.records.documents import Chat, Document, Text, Unusable
from splitlap.records.edited_chats import answers
from splitlap.records.excluded_later import REST_A_LOOK, excluded_among, follower
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.folder import read_listed
from splitlap.records.lines import lines_of, split_lines
from splitlap.records.presence import Stamp
from splitlap.records.report import Report, some
from splitlap.storage.files import replacing, write_file
from splitlap.text import counted

SHARE, SHARES, FILES = "documents.jsonl", "client-*/documents*.jsonl", "files.json"
SOURCES = "sources.msgpack"  # the corpus's `Contents`
LOOK_SECONDS, LAST_LOOK_SECONDS = 0.1, 5

log = logging.getLogger(__name__)


class DealtFiles:
    def __init__(self, data: Path, dealt: Path) -> None:
        self._data, self._dealt = data, dealt
        self._look: Callable[[], Withdrawal | None] | None = None

    def withdraw_excluded(self) -> None:
        """Judges the corpus as an office's folder. Can be broken off, and done again."""
        if not (record := self._dealt / SOURCES).exists():
            self._require_none_excluded()
            return
        while True:
            if not self._look:
                listing = msgspec.msgpack.decode(record.read_bytes(), type=Listing)
                self._look = follower(listing, self._data)
            if not (change := self._look()):
                return
            files = counted(len(change.files), "excluded file")
            log.warning("Withdrawing %s (%s).", files, some(change.files))
            for share in sorted(self._dealt.glob(SHARES)):
                _take_out(share, change.lost | change.unsure)
            contents = msgspec.msgpack.decode(record.read_bytes(), type=Contents)
            contents.withdraw(change)
            write_file(record, msgspec.msgpack.encode(contents))
            self._look = None

    def _require_none_excluded(self) -> None:
        read = msgspec.json.decode((self._dealt / FILES).read_bytes(), type=dict[str, Stamp])
        if excluded := excluded_among(read, self._data, ()):
            raise UserError(
                f"{min(excluded)} is excluded, but an earlier release has dealt its text among the "
                f"clients in {self._dealt.parent}. Use a new folder. If the file was only deleted "
                "or renamed, put it back."
            )


def _without(document: Document, lost: set[bytes]) -> Document | None:
    if isinstance(document, Chat):
        return None if any(each.piece in lost for _, each in answers(document)) else document
    own = zip(lines_of(document.text), split_lines(document.text), strict=True)
    text = "".join(text for line, text in own if not line.piece.digests <= lost)
    return Text(text) if text else None


def _take_out(share: Path, lost: set[bytes]) -> None:
    def documents() -> Iterator[Document]:
        found = read_listed([(share.name, share)], Report(), (), 1)
        return (each for _, _, each in found if not isinstance(each, Unusable))

    if all(_without(each, lost) == each for each in documents()):
        return
    number = int(share.stem.partition("-")[2] or 0) + 1
    with replacing(share.with_stem(f"documents-{number}")) as rest:
        kept = (_without(each, lost) for each in documents())
        rest.writelines(msgspec.json.encode(each) + b"\n" for each in kept if each)
    earlier = [SHARE, *(f"documents-{each}.jsonl" for each in range(1, number))]
    write_file(share.with_name(IGNORE_FILE), "\n".join(earlier).encode())
    write_file(share, b"")


@contextmanager
def following_exclusions(data: Path, dealt: Path) -> Iterator[None]:
    """Looks in a thread of its own, since the corpus may be on a share that hangs."""
    is_over = threading.Event()

    def follow() -> None:
        files, rest, said = DealtFiles(data, dealt), 0.0, ""
        while (dealt / FILES).exists() and not is_over.wait(rest):
            began = time.thread_time()
            try:
                files.withdraw_excluded()
            except (OSError, UserError, msgspec.DecodeError) as error:
                if said != (said := str(error)):
                    log.warning("Excluded text cannot be withdrawn for now: %s", said)
            rest = max(LOOK_SECONDS, REST_A_LOOK * (time.thread_time() - began))

    (thread := threading.Thread(target=follow, daemon=True)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join(LAST_LOOK_SECONDS)
