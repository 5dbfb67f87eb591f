"""A node's event log: JSON lines, appended to across restarts, and bounded on disk.

A full `events.jsonl` becomes `events.N.jsonl`, and a thread compresses that to `events.N.jsonl.gz`.
N counts from 1, so a reader can tell when the oldest parts have been removed.
"""

import contextlib
import gzip
import mmap
import os
import re
import shutil
import threading
import time
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from splitlap.errors import UserError
from splitlap.storage.files import make_folder, replacing

LOG_NAME = "events.jsonl"
PART_BYTES = 64 << 20
KEPT_PARTS = 16
COMPRESSION = 6  # gzip's own default; Python's is several times slower
FLUSH_BYTES = 64 << 10
BACKLOG_BYTES = 16 << 20  # held in memory while the disk is full

_encoder = msgspec.json.Encoder()
_decoder = msgspec.json.Decoder(dict[str, Any])


class EventLog:
    """Safe across threads. Events that a full disk cost are counted in a later `lost` event."""

    def __init__(self, path: Path, *, part_bytes: int = PART_BYTES) -> None:
        self.path = path
        self._part_bytes = part_bytes
        self._lock = threading.RLock()
        self._buffer = bytearray()
        self._flush_at = FLUSH_BYTES
        self._lost = 0
        self._generation = 0
        self._file: int | None = None
        self._archiver: threading.Thread | None = None
        with contextlib.suppress(OSError):
            make_folder(path.parent)
            _cut_torn_line(path)
            os.close(self._open())

    def write(self, event: str, generation: int, **fields: Any) -> None:
        line = _encoder.encode(
            {"time": time.time(), "event": event, "generation": generation, **fields}
        )
        with self._lock:
            self._generation = generation
            if len(self._buffer) >= BACKLOG_BYTES:
                self._lost += 1
                return
            self._buffer += line + b"\n"
            if len(self._buffer) >= self._flush_at:
                self.flush()

    def flush(self) -> None:
        """Hands the events to the kernel. Never raises."""
        with self._lock:
            if self._buffer:
                with contextlib.suppress(OSError):
                    self._append()
            self._flush_at = len(self._buffer) + FLUSH_BYTES
            if self._lost and not self._buffer:
                lost, self._lost = self._lost, 0
                self.write("lost", self._generation, events=lost)
                self.flush()

    def sync(self) -> None:
        """Waits until the events so far are on the disk. Other threads write on meanwhile."""
        self.flush()
        with contextlib.suppress(OSError), self.path.open("rb") as file:
            os.fsync(file.fileno())

    def close(self) -> None:
        self.flush()
        self._let_go()
        if self._archiver:
            self._archiver.join()

    def _open(self) -> int:
        return os.open(self.path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)

    def _let_go(self) -> None:
        with self._lock:
            file, self._file = self._file, None
            if file is not None:
                os.close(file)

    def _append(self) -> None:
        if self._file is None or not os.fstat(self._file).st_nlink:  # somebody made room
            self._let_go()
            self._file = self._open()
        # What a short write leaves stays in the buffer, so the next one completes the line.
        del self._buffer[: os.write(self._file, self._buffer)]
        if os.lseek(self._file, 0, os.SEEK_CUR) >= self._part_bytes and not self._buffer:
            os.fsync(self._file)  # `sync` will not find this part again
            self._let_go()
            self._rotate()

    def _rotate(self) -> None:
        if self._archiver:
            self._archiver.join()
        number = max(_parts(self.path), default=0) + 1
        self.path.rename(self.path.with_suffix(f".{number}.jsonl"))
        os.close(self._open())
        self._archiver = threading.Thread(target=_archive, args=[self.path], name="event-archiver")
        self._archiver.start()


def read_events(node_dir: Path) -> Iterator[dict[str, Any]]:
    """Every kept event, oldest first. A last line that is still being written is left out."""
    log = node_dir / LOG_NAME
    try:
        with contextlib.ExitStack() as files:
            for file in _open_all(log, files):
                yield from (_decoder.decode(line) for line in file if line.endswith(b"\n"))
    except (OSError, EOFError, ValueError, RecursionError, zlib.error) as error:
        raise UserError(
            f"cannot read {log} or an older part of it: {error}. Restore it from a backup."
        ) from error


def is_complete(node_dir: Path) -> bool:
    """False once the oldest events have been removed to bound the log."""
    return min(_parts(node_dir / LOG_NAME), default=1) == 1


def _open_all(log: Path, files: contextlib.ExitStack) -> list[Iterable[bytes]]:
    """Opens every part before any is read, so that a rotation meanwhile leaves no gap."""
    parts = _parts(log)
    opened: list[Iterable[bytes]] = []
    for part in [*parts.values(), log]:
        try:
            opened.append(files.enter_context(part.open("rb")))
        except FileNotFoundError:
            with contextlib.suppress(FileNotFoundError):
                opened.append(files.enter_context(gzip.GzipFile(f"{part}.gz")))
    return opened if _parts(log) == parts else _open_all(log, files)


def _parts(log: Path) -> dict[int, Path]:
    """The closed parts in order, by their uncompressed names."""
    pattern = re.compile(rf"{re.escape(log.stem)}\.(\d+)\.jsonl(\.gz)?")
    names = (pattern.fullmatch(path.name) for path in log.parent.glob("*.jsonl*"))
    numbers = sorted({int(name[1]) for name in names if name})
    return {number: log.with_suffix(f".{number}.jsonl") for number in numbers}


def _archive(log: Path) -> None:
    parts = list(_parts(log).values())
    with contextlib.suppress(OSError):  # tried again at the next rotation
        for part in parts[:-KEPT_PARTS]:
            part.unlink(missing_ok=True)
            Path(f"{part}.gz").unlink(missing_ok=True)
        for part in filter(Path.exists, parts):
            # Straight to the disk, since a server never gives back the memory that it has used.
            with (
                part.open("rb") as file,
                replacing(Path(f"{part}.gz")) as archive,
                gzip.GzipFile("", "wb", COMPRESSION, archive) as packed,
            ):
                shutil.copyfileobj(file, packed)
            part.unlink()


def _cut_torn_line(path: Path) -> None:
    if path.exists() and path.stat().st_size:
        with path.open("r+b") as file:
            with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                end = content.rfind(b"\n") + 1
            file.truncate(end)
