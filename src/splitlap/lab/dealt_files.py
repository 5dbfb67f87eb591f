"""Takes an excluded file's text out of the shares that a run has dealt.

A client sees only its share. So the rest of that is written under a new name, and the old one is
excluded in its turn. The client then withdraws what no kept file holds, as any office does.
"""

import hashlib
import logging
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.records.excluded_later import REST_A_LOOK, excluded_among
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.presence import Stamp
from splitlap.records.report import some
from splitlap.storage.files import replacing, write_file
from splitlap.text import counted

SHARE, SHARES, FILES = "documents.jsonl", "client-*/documents*.jsonl", "files.json"
SOURCES = "sources.json"  # the documents of each file that is not withdrawn
LOOK_SECONDS, LAST_LOOK_SECONDS = 0.1, 5

log = logging.getLogger(__name__)


def document_key(line: bytes) -> str:
    return hashlib.sha256(line.rstrip(b"\n")).hexdigest()[:24]


def withdraw_excluded(data: Path, dealt: Path) -> None:
    """Can be broken off at any point, and done again."""
    read = msgspec.json.decode((dealt / FILES).read_bytes(), type=dict[str, Stamp])
    if not (excluded := excluded_among(read, data, ())):
        return
    if not (dealt / SOURCES).exists():
        raise UserError(
            f"{min(excluded)} is excluded, but an earlier release has dealt its text among the "
            f"clients in {dealt.parent}. Use a new folder. If the file was only deleted or "
            "renamed, put it back."
        )
    sources = msgspec.json.decode((dealt / SOURCES).read_bytes(), type=dict[str, list[str]])
    if not (going := excluded & sources.keys()):
        return
    log.warning("Withdrawing %s (%s).", counted(len(going), "excluded file"), some(going))
    lost = {key for name in going for key in sources.pop(name)}.difference(*sources.values())
    for share in sorted(dealt.glob(SHARES)):
        _take_out(share, lost)
    write_file(dealt / SOURCES, msgspec.json.encode(sources))


def _take_out(share: Path, lost: set[str]) -> None:
    with share.open("rb") as lines:
        if lost.isdisjoint(map(document_key, lines)):
            return
        lines.seek(0)
        number = int(share.stem.partition("-")[2] or 0) + 1
        with replacing(share.with_stem(f"documents-{number}")) as rest:
            rest.writelines(line for line in lines if document_key(line) not in lost)
    earlier = [SHARE, *(f"documents-{each}.jsonl" for each in range(1, number))]
    write_file(share.with_name(IGNORE_FILE), "\n".join(earlier).encode())
    write_file(share, b"")


@contextmanager
def following_exclusions(data: Path, dealt: Path) -> Iterator[None]:
    """Looks in a thread of its own, since the corpus may be on a share that hangs."""
    is_over = threading.Event()

    def follow() -> None:
        rest, said = 0.0, ""
        while (dealt / FILES).exists() and not is_over.wait(rest):
            began = time.thread_time()
            try:
                withdraw_excluded(data, dealt)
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
