"""The registry for a run on one machine. Each call is one SQL statement."""

import os
import secrets
import socket
import sqlite3
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import psutil

from splitlap.errors import UserError
from splitlap.storage.files import make_folder
from splitlap.storage.interface import Entry, RegistryUnavailable

Row = TypeVar("Row")

ANSWER_SECONDS = 10  # reached only if the disk hangs: a keeper gives up on a lock sooner
SETTLE_SECONDS = 5  # for a restore to copy the log too, before a new file is opened

KEEPER = Path(__file__).with_name("sqlite_keeper.py")

ENTRIES = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS entries (
    revision INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT UNIQUE NOT NULL, base64 TEXT NOT NULL);
"""
# Leases have a file of their own, so that a renewal never waits for a commit's fsync.
# Nor does it need free disk: the log is reused after 1,000 pages, and a passing row takes more
# at once, in the log and in the file, unless that would be over half of the free disk.
LEASES = """
PRAGMA page_size = 512;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS leases (key TEXT PRIMARY KEY, holder TEXT, renewed REAL, ttl REAL);
REPLACE INTO leases SELECT '', zeroblob(1200 * page_size), 0, 0
    FROM pragma_page_size, pragma_page_count
    WHERE page_count < 1200 AND free_bytes() > 4 * 1200 * page_size;
DELETE FROM leases WHERE key = '';
DELETE FROM leases WHERE renewed > now();  -- from before the machine restarted
"""
LIVE = "now() - renewed < ttl"
UNDER_PREFIX = "substr(key, 1, length(:prefix)) = :prefix"


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


class SqliteRegistry:
    def __init__(self, path: str) -> None:
        if sqlite3.sqlite_version_info < (3, 35):  # which brought RETURNING
            raise UserError(
                f"this Python has SQLite {sqlite3.sqlite_version}, and a registry on one machine "
                "needs 3.35 or later. Use a Python that has it, such as conda-forge's, or etcd."
            )
        self._entries = _Database(Path(path).absolute(), ENTRIES)
        self._leases = _Database(Path(f"{path}.leases").absolute(), LEASES)

    @property
    def place(self) -> str:
        """Names this very file, until the machine restarts. A copy or a clone has another name."""
        try:
            status = self._entries.path.stat()
        except OSError as error:
            raise RegistryUnavailable(str(error)) from error
        return f"{boot_id()} {status.st_dev} {status.st_ino}"

    def get(self, key: str) -> Entry | None:
        statement = "SELECT base64, revision FROM entries WHERE key = :key"
        rows = self._entries.run(statement, tuple[bytes, int], key=key)
        return Entry(*rows[0]) if rows else None

    def scan(self, prefix: str, since: int = 0) -> dict[str, Entry]:
        statement = f"""
            SELECT key, base64, revision FROM entries
            WHERE revision >= :since AND {UNDER_PREFIX} ORDER BY key"""
        rows = self._entries.run(statement, tuple[str, bytes, int], prefix=prefix, since=since)
        return {key: Entry(value, revision) for key, value, revision in rows}

    def put(self, key: str, value: bytes) -> None:
        statement = "REPLACE INTO entries (key, base64) VALUES (:key, :value)"
        self._entries.run(statement, tuple, key=key, value=value)

    def delete(self, key: str) -> None:
        self._entries.run("DELETE FROM entries WHERE key = :key", tuple, key=key)

    def swap(self, key: str, revision: int, value: bytes) -> int | None:
        statement = """
            REPLACE INTO entries (key, base64) SELECT :key, :value
            WHERE coalesce((SELECT revision FROM entries WHERE key = :key), 0) = :revision
            RETURNING revision"""
        rows = self._entries.run(statement, tuple[int], key=key, revision=revision, value=value)
        return rows[0][0] if rows else None

    def hold(self, key: str, holder: str, ttl: float) -> str:
        statement = f"""
            REPLACE INTO leases
            SELECT * FROM leases WHERE key = :key AND holder != :holder AND {LIVE}
            UNION ALL SELECT :key, :holder, now(), :ttl
            LIMIT 1 RETURNING holder"""
        return self._leases.run(statement, tuple[str], key=key, holder=holder, ttl=ttl)[0][0]

    def holders(self, prefix: str) -> dict[str, str]:
        statement = f"SELECT key, holder FROM leases WHERE {UNDER_PREFIX} AND {LIVE} ORDER BY key"
        return dict(self._leases.run(statement, tuple[str, str], prefix=prefix))

    def release(self, key: str, holder: str) -> None:
        statement = "DELETE FROM leases WHERE key = :key AND holder = :holder"
        self._leases.run(statement, tuple, key=key, holder=holder)

    def try_write(self) -> None:
        self.hold(probe := f"probe/{secrets.token_hex(8)}", "operator", 1)
        self.release(probe, "operator")

    def now(self) -> float:
        return time.time()

    def barred(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return ()

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return ()


class _Database:
    """One SQLite file, reached through a keeper that starts on first use."""

    def __init__(self, path: Path, setup: str) -> None:
        self.path, self._setup = path, setup
        self._inode, self._opens_at = 0, 0.0
        self.start_afresh()
        _databases.add(self)

    def start_afresh(self) -> None:
        self._lock = threading.Lock()
        self._keeper: _Keeper | None = None

    def run(self, statement: str, row: type[Row], **values: Any) -> list[Row]:
        with self._lock:
            # Kept only after a whole exchange, so that no call reads an earlier call's answer.
            keeper, self._keeper = self._keeper, None
            try:
                self._require_same_file()
                if keeper is None or keeper.process.poll() is not None:
                    keeper = _Keeper(self.path, self._setup)
                    self._inode = self.path.stat().st_ino
                answer = keeper.ask(msgspec.json.encode([statement, values]))
            except OSError as error:
                raise RegistryUnavailable(f"{self.path}: {error}") from error
            rows: list[Row] | str = msgspec.json.decode(answer, type=list[row] | str)  # type: ignore[valid-type]
            if isinstance(rows, str):
                keeper.stop()  # the cause may be its own, such as a limit that it inherited
                if "locked" in rows:
                    _wake_keepers(self.path)
                raise RegistryUnavailable(f"{self.path}: {rows}")
            self._keeper = keeper
        return rows

    def _require_same_file(self) -> None:
        """Refuses a file that has just been replaced: a keeper would go on with the removed one."""
        if self._inode and (inode := self.path.stat().st_ino) != self._inode:
            self._inode, self._opens_at = inode, time.monotonic() + SETTLE_SECONDS
        if time.monotonic() < self._opens_at:
            raise OSError("it has just been replaced")


class _Keeper:
    """The near end of a `sqlite_keeper` process."""

    def __init__(self, path: Path, setup: str) -> None:
        make_folder(path.parent)
        os.close(os.open(path, os.O_CREAT | os.O_RDONLY, 0o600))
        self._socket, far_end = socket.socketpair()
        with far_end:
            self.process = subprocess.Popen(
                [sys.executable, "-I", "-S", KEEPER, path, setup],
                stdin=far_end.fileno(),
                stdout=far_end.fileno(),
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
        self._socket.settimeout(ANSWER_SECONDS)
        self.stop = weakref.finalize(self, _stop, self.process, self._socket)

    def ask(self, request: bytes) -> bytes:
        try:
            self._socket.sendall(request + b"\n")
            with self._socket.makefile("rb") as answers:
                answer = answers.readline()
            if not answer.endswith(b"\n"):
                raise ConnectionError("the SQLite process ended")
        except BaseException:
            self.stop()  # so that the statement cannot land after later ones
            raise
        return answer


def _wake_keepers(path: Path) -> None:
    """Resumes stopped keepers, since one holds the lock until it has finished its statement."""
    for process in psutil.process_iter():
        with suppress(psutil.Error, OSError, ValueError):
            if process.status() == psutil.STATUS_STOPPED:
                script, file, _ = process.cmdline()[3:]
                if Path(script).name == KEEPER.name and path.samefile(file):
                    process.resume()


def _stop(process: subprocess.Popen[bytes], near_end: socket.socket) -> None:
    # In a fork of its parent, Popen finds that the process is no child, and leaves it alone.
    process.kill()
    process.wait()
    near_end.close()


def _after_fork() -> None:
    for database in _databases:
        database.start_afresh()


_databases: weakref.WeakSet[_Database] = weakref.WeakSet()
os.register_at_fork(after_in_child=_after_fork)
