"""A node's event log: JSON lines, appended to across restarts, and bounded on disk.

A full `events.jsonl` becomes `events.N.jsonl`, and a thread compresses that to `events.N.jsonl.gz`.
N counts from 1, so a reader can tell when the oldest parts have been removed.

No save waits long for one server's disk. The lines that are stranded in its memory go with the
checkpoint to the servers that store it, so that a crash cannot lose the record of saved work.
A salvage comes with no sync, so survivors store all the servers' lines since the last cut.
"""

import contextlib
import gzip
import math
import mmap
import os
import re
import shutil
import threading
import time
import zlib
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import cache
from pathlib import Path
from typing import Any

import msgspec

from splitlap import host
from splitlap.errors import UserError
from splitlap.storage.files import make_folder, replacing

LOG_NAME = "events.jsonl"
OTHERS_NAME = "events.others.jsonl"
PART_BYTES = 64 << 20
KEPT_PARTS = 16
COMPRESSION = 6  # gzip's own default; Python's is several times slower
FLUSH_BYTES = 64 << 10
BACKLOG_BYTES = 16 << 20  # held in memory while the disk is full
WRITE_GAP_SECONDS = 0.01
SYNC_PATIENCE_SECONDS = 2.0
LANDMARKS = ("resume", "commit")  # by which an audit follows the history, so they are synced
WORK = ("accept", "contribute", "fold", "cut")  # and every event that has a `side`

_encoder = msgspec.json.Encoder()
_decoder = msgspec.json.Decoder(dict[str, Any])


class EventLog:
    """Appends a node's events to its log.

    Safe across threads. Events that a full disk cost are counted in a later `lost` event.
    """

    def __init__(self, path: Path, *, part_bytes: int = PART_BYTES) -> None:
        self.path = path
        self._part_bytes = part_bytes
        self.rotations = 0
        self.copy: deque[bytes] | None = None  # gets every line too
        self._lock = threading.Lock()  # never held while the disk is waited for
        self._writing = threading.RLock()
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
        line = event_line(event, generation, fields)
        with self._lock:
            self._generation = generation
            if self.copy is not None:
                self.copy.append(line)
            if self._lost or len(self._buffer) >= BACKLOG_BYTES:
                self._lost += 1
                return
            self._add(line)
            due = len(self._buffer) >= self._flush_at
        if due:
            self.flush()

    def flush(self) -> None:
        """Hands the events to the kernel. Never raises."""
        self._drain()

    def sync(self) -> bool:
        """Syncs the events so far, and tells whether that worked. Other threads may write on."""
        written = self._drain()
        with contextlib.suppress(OSError):
            host.sync(self.path)
            return written
        return False

    def close(self) -> None:
        self._drain()
        self._let_go()
        if self._archiver:
            self._archiver.join()

    def _add(self, line: bytes) -> None:
        self._buffer += line

    def _drain(self) -> bool:
        with self._writing:
            with self._lock:
                data = bytes(self._buffer)
            written = 0
            if data:
                with contextlib.suppress(OSError):
                    written = self._append(data)
            with self._lock:
                self._flush_at = len(self._buffer) + FLUSH_BYTES
                lost = self._lost if len(self._buffer) < BACKLOG_BYTES else 0
                if lost:  # under the lock, so that no later line gets in front of it
                    self._lost = 0
                    self._add(event_line("lost", self._generation, {"events": lost}))
            if lost:
                self._drain()
        return written == len(data)

    def _open(self) -> int:
        return host.open_private(self.path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def _let_go(self) -> None:
        with self._writing:
            file, self._file = self._file, None
            if file is not None:
                os.close(file)

    def _append(self, data: bytes) -> int:
        if self._file is None or not os.fstat(self._file).st_nlink:  # somebody made room
            self._let_go()
            self._file = self._open()
        taken = os.write(self._file, data)
        # A line is never finished later: the file may be removed or emptied to make room.
        if torn := taken - (written := data.rfind(b"\n", 0, taken) + 1):
            os.ftruncate(self._file, max(0, os.fstat(self._file).st_size - torn))
        with self._lock:
            del self._buffer[:written]
        if os.lseek(self._file, 0, os.SEEK_CUR) >= self._part_bytes and written == len(data):
            os.fsync(self._file)  # `sync` will not find this part again
            self._let_go()
            self._rotate()
        return written

    def _rotate(self) -> None:
        if self._archiver:
            self._archiver.join()
        number = max(_parts(self.path), default=0) + 1
        self.path.rename(self.path.with_suffix(f".{number}.jsonl"))
        self.rotations += 1
        os.close(self._open())
        self._archiver = threading.Thread(target=_archive, args=[self.path], name="event-archiver")
        self._archiver.start()


class BackgroundLog(EventLog):
    """A server's. Every other server waits for this one, so it must not wait for its disk."""

    def __init__(self, path: Path) -> None:
        super().__init__(path, part_bytes=PART_BYTES)
        self._due, self._closed, self._has_landmark = threading.Event(), False, False
        self._writer = threading.Thread(target=self._keep_writing, name="events", daemon=True)
        self._writer.start()
        self._syncer = ThreadPoolExecutor(1, "events")
        self._overdue: Future[bool] | None = None
        self._since_sync = bytearray()
        self.stranded = b""  # the lines that the last `sync` could not get onto the disk

    def write(self, event: str, generation: int, **fields: Any) -> None:
        super().write(event, generation, **fields)
        if event in LANDMARKS:
            self._has_landmark = True
            self._due.set()

    def flush(self) -> None:
        if (self._buffer or self._lost) and not self._due.is_set():
            self._due.set()

    def sync(self) -> bool:
        """Gives up on a disk that is slow, and does not wait again until it has caught up."""
        with self._lock:
            lines, self._since_sync = self._since_sync, bytearray()
        synced = False
        if self._overdue is None or self._overdue.done():
            self._overdue = syncing = self._syncer.submit(super().sync)
            synced = bool(wait([syncing], SYNC_PATIENCE_SECONDS).done) and syncing.result()
        self.stranded = b"" if synced else bytes(lines)
        return synced

    def close(self) -> None:
        self._closed = True
        self._due.set()
        self._writer.join()
        self._syncer.shutdown()
        super().close()

    def _add(self, line: bytes) -> None:
        super()._add(line)
        self._since_sync += line
        if len(self._since_sync) > BACKLOG_BYTES:  # as while it sits out: the oldest go
            del self._since_sync[: self._since_sync.index(b"\n") + 1]

    def _keep_writing(self) -> None:
        while not self._closed:
            self._due.wait()
            self._due.clear()
            if self._has_landmark:
                self._has_landmark = False
                super().sync()
            self._drain()
            time.sleep(WRITE_GAP_SECONDS)  # so that a busy server wakes this thread seldom


def event_line(event: str, generation: int, fields: Mapping[str, Any]) -> bytes:
    line = {"time": time.time(), "event": event, "generation": generation, **fields}
    return _encoder.encode(line) + b"\n"


def keep_stranded(
    node_dir: Path, generation: int, number: int, lines: Mapping[str, bytes], salvaged: bool = False
) -> None:
    """Stores other servers' lines up to the cut of checkpoint `number`. Raises `OSError`."""
    with contextlib.closing(EventLog(node_dir / OTHERS_NAME)) as log:
        events = {name: _decoder.decode_lines(each) for name, each in lines.items()}
        log.write("stranded", generation, checkpoint=number, events=events, salvaged=salvaged)
        if not log.sync():
            raise OSError(f"{OTHERS_NAME} cannot be written")


def read_together(node_dirs: Mapping[str, Path]) -> dict[str, Iterator[dict[str, Any]]]:
    """Reads each node's events, with those that it lost and another kept."""
    after = cache(lambda name: _first_whole_after(node_dirs[name]))
    kept = {
        (cut, name, events[0].get("time", 0), len(events)): (events, each.get("salvaged"))
        for folder in node_dirs.values()
        for each in read_events(folder, OTHERS_NAME)
        for name, events in each["events"].items()
        if name in node_dirs and (cut := (each["generation"], each["checkpoint"])) > after(name)
    }
    stranded: defaultdict[str, dict[bytes, dict[str, Any]]] = defaultdict(dict)
    firsts = {time for (_, _, time, _), (_, salvaged) in kept.items() if salvaged}
    own = cache(lambda x: [e for e in read_events(node_dirs[x]) if e.get("time") in firsts])
    for key in sorted(kept):
        (events, salvaged), name = kept[key], key[1]
        # A log that ends before them came back from an old disk, and they would hide its gap.
        is_whole = not salvaged or any(event["event"] == "resume" for event in events)
        if is_whole or _encoder.encode(events[0]) in stranded[name] or events[0] in own(name):
            stranded[name] |= {_encoder.encode(event): event for event in events}
    return {name: _mended(read_events(at), stranded[name]) for name, at in node_dirs.items()}


def _first_whole_after(node_dir: Path) -> tuple[float, ...]:
    """Finds a rotated log's first cut, by generation and checkpoint. No earlier line is mended."""
    if is_complete(node_dir):
        return ()
    cuts = (x for x in read_events(node_dir) if x.get("event") == "cut")
    return next(((x["generation"], x["checkpoint"]) for x in cuts), (math.inf,))


def _mended(
    events: Iterable[dict[str, Any]], stranded: dict[bytes, dict[str, Any]]
) -> Iterator[dict[str, Any]]:
    """Puts the lines that a crash lost back in, before the next generation's."""
    for event in events:
        if stranded and event.get("event") == "resume":
            over = [key for key, x in stranded.items() if x["generation"] < event["generation"]]
            yield from map(stranded.pop, over)
        if stranded:
            stranded.pop(_encoder.encode(event), None)
        yield event
    yield from stranded.values()


def read_events(node_dir: Path, name: str = LOG_NAME) -> Iterator[dict[str, Any]]:
    """Yields every kept event, oldest first, but for a last line that is still being written."""
    log = node_dir / name
    try:
        with contextlib.ExitStack() as files:
            for file in _open_all(log, files):
                yield from (_decoder.decode(line) for line in file if line.endswith(b"\n"))
    except (OSError, EOFError, ValueError, RecursionError, zlib.error) as error:
        raise UserError(
            f"cannot read {log} or an older part of it: {error}. Restore it from a backup."
        ) from error


def is_complete(node_dir: Path) -> bool:
    """Tells whether the log still has its oldest events.

    Anybody may have emptied or removed it, but a node logs `resume` before any work.
    """
    if min(_parts(node_dir / LOG_NAME), default=1) > 1:
        return False
    for event in read_events(node_dir):
        if event.get("event") == "resume":
            break
        if "side" in event or event.get("event") in WORK:
            return False
    return True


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
    """Lists the closed parts in order, by their uncompressed names."""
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
