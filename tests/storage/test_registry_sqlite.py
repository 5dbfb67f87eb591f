import contextlib
import multiprocessing
import os
import resource
import shutil
import signal
import sqlite3
import time
from contextlib import closing
from unittest.mock import Mock

import psutil
import pytest

from splitlap.errors import UserError
from splitlap.storage import sqlite
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry
from splitlap.storage.sqlite import LEASES, SqliteRegistry
from splitlap.storage.sqlite_keeper import connect

fork = multiprocessing.get_context("fork")


@pytest.fixture
def path(tmp_path):
    return tmp_path / "private" / "registry.sqlite"


@pytest.fixture
def registry(path):
    return open_registry(RegistrySettings(path=str(path)))


def keepers(path):
    return [child for child in psutil.Process().children() if str(path) in child.cmdline()]


@pytest.fixture
def busy_node(registry, eventually):
    def write_without_rest():
        os.setpgid(0, 0)
        while True:
            registry.put("busy", b"x")
            registry.hold("busy", "node", 600)

    node = fork.Process(target=write_without_rest)
    node.start()
    eventually(lambda: registry.holders("busy"))
    yield node
    node.kill()
    node.join()


def test_a_node_paused_while_it_writes_blocks_nobody(registry, busy_node):
    revision = 0
    for _ in range(25):
        os.killpg(busy_node.pid, signal.SIGSTOP)
        revision = registry.swap("commit", revision, b"saved")
        assert revision
        assert registry.hold("leader", "me", 600) == "me"
        os.killpg(busy_node.pid, signal.SIGCONT)
        time.sleep(0.005)
    assert busy_node.is_alive()


def test_keepers_end_with_a_killed_node(busy_node, eventually):
    children = psutil.Process(busy_node.pid).children()
    assert len(children) == 2
    busy_node.kill()

    def ended(child):
        with contextlib.suppress(psutil.NoSuchProcess):
            return child.status() == psutil.STATUS_ZOMBIE
        return True

    eventually(lambda: all(map(ended, children)))


def test_sixteen_nodes_open_a_new_file_at_once(registry):
    nodes = [fork.Process(target=registry.put, args=[f"node/{i}", b""]) for i in range(16)]
    for node in nodes:
        node.start()
    for node in nodes:
        node.join()
    assert len(registry.scan("node/")) == 16


def test_a_write_outlives_its_keeper(registry, path, eventually):
    registry.put("key", b"value")
    (keeper,) = keepers(path)
    keeper.kill()
    assert eventually(lambda: registry.get("key")).value == b"value"


def test_a_foreign_lock_stops_writes_but_not_reads_or_leases(registry, path):
    revision = registry.swap("key", 0, b"old")
    with contextlib.closing(sqlite3.connect(path)) as foreign:
        foreign.execute("BEGIN IMMEDIATE")
        with pytest.raises(RegistryUnavailable, match="locked"):
            registry.swap("key", revision, b"new")
        assert registry.get("key").value == b"old"
        assert registry.hold("leader", "me", 600) == "me"
    assert registry.swap("key", revision, b"new")


def test_a_lease_from_before_a_reboot_is_void(registry, path):
    registry.hold("leader", "old", 600)
    with contextlib.closing(sqlite3.connect(f"{path}.leases", isolation_level=None)) as leases:
        leases.execute("UPDATE leases SET renewed = renewed + 1e6")
    assert open_registry(RegistrySettings(path=str(path))).hold("leader", "new", 600) == "new"


def test_a_damaged_file_is_reported_and_left_alone(registry, path):
    path.parent.mkdir()
    path.write_bytes(b"damaged" * 1000)
    with pytest.raises(RegistryUnavailable, match="not a database"):
        registry.get("commit")
    assert path.read_bytes() == b"damaged" * 1000


def test_the_files_are_private(registry, path):
    registry.put("key", b"value")
    registry.hold("key", "me", 600)
    assert {each.stat().st_mode & 0o777 for each in path.parent.iterdir()} == {0o600}


def test_a_node_that_started_with_a_full_disk_recovers_with_it(registry):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        with pytest.raises(RegistryUnavailable):
            registry.hold("lease", "server", 5)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert registry.hold("lease", "server", 5) == "server"


def test_a_keeper_that_outlives_its_node_changes_no_file(tmp_path):
    registry = open_registry(RegistrySettings(path=str(tmp_path / "registry.sqlite")))
    registry.put("job", b"saved")
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    keeper = registry._entries._keeper
    keeper._socket.close()
    keeper.process.wait()
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


UNWAKEABLE = pytest.mark.xfail(
    strict=True, raises=RegistryUnavailable, reason="no signal wakes a paused container"
)


@pytest.mark.parametrize("wakes", [True, pytest.param(False, marks=UNWAKEABLE)])
def test_a_keeper_that_is_frozen_with_the_lock_is_woken(registry, path, monkeypatch, wakes):
    registry.put("key", b"old")
    frozen = open_registry(RegistrySettings(path=str(path)))._entries
    frozen.run("BEGIN IMMEDIATE", tuple)
    keeper = psutil.Process(frozen._keeper.process.pid)
    keeper.suspend()
    os.waitpid(keeper.pid, os.WUNTRACED)
    frozen._keeper._socket.sendall(b'["COMMIT", {}]\n')  # the rest of its statement
    if not wakes:
        monkeypatch.setattr(psutil.Process, "resume", lambda _: None)
    try:
        with contextlib.suppress(RegistryUnavailable):
            registry.put("key", b"new")
        if keeper.status() != psutil.STATUS_STOPPED:
            frozen._keeper._socket.recv(99)
        registry.put("key", b"new")
    finally:
        frozen._keeper.stop()


def test_a_node_does_not_go_on_with_a_file_that_a_restore_has_replaced(registry, path, monkeypatch):
    monkeypatch.setattr(sqlite, "SETTLE_SECONDS", 0)
    registry.put("key", b"old")
    backup = shutil.copytree(path.parent, path.parent.with_name("backup"))
    registry.put("key", b"new")
    shutil.rmtree(path.parent)
    with pytest.raises(RegistryUnavailable):
        registry.put("key", b"unseen")
    shutil.copytree(backup, path.parent)
    assert registry.get("key").value == b"old"


def test_an_sqlite_that_is_too_old_is_refused_with_the_cause(tmp_path, monkeypatch):
    monkeypatch.setattr("sqlite3.sqlite_version_info", (3, 34, 1))
    with pytest.raises(UserError, match=r"needs 3\.35"):
        SqliteRegistry(str(tmp_path / "registry"))


@pytest.mark.parametrize("has_large_pages", [False, True], ids=["new", "of release 0.3.0"])
def test_leases_need_no_more_of_the_disk_than_the_first_one_took(registry, path, has_large_pages):
    if has_large_pages:
        path.parent.mkdir()
        with contextlib.closing(sqlite3.connect(f"{path}.leases")) as leases:
            leases.execute("PRAGMA journal_mode = WAL")

    def sizes():
        return {each: each.stat().st_size for each in path.parent.iterdir()}

    registry.hold("leader", "a", 600)
    taken = sizes()
    for turn in range(2000):
        registry.hold(f"alive/{turn % 50}", "a long place" * 10, 600)
    assert sizes() == taken


def test_old_leases_take_their_room_only_once_the_disk_can_spare_it(tmp_path, monkeypatch):
    def taken_with(free):
        monkeypatch.setattr("shutil.disk_usage", lambda _: Mock(free=free))
        with closing(connect(str(tmp_path / "leases"), LEASES)) as database:
            assert not database.execute("SELECT key FROM leases").fetchall()
            return sum(each.stat().st_size for each in tmp_path.iterdir())

    connect(str(tmp_path / "leases"), "PRAGMA page_size = 4096; PRAGMA journal_mode = WAL").close()
    assert taken_with(free=6e6) < 1e5
    assert taken_with(free=1e9) > 2 * 1000 * 4096
