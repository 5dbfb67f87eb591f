"""A poll of the registry costs what has changed, however many offices there are."""

import json
import threading
import time
from random import Random

import msgspec
import pytest

from splitlap.cli.main import main
from splitlap.job import Job, Model
from splitlap.operator.cluster import init_cluster
from splitlap.protocol.rollout import Rollout
from splitlap.protocol.status import Status
from splitlap.server.enrol import open_server
from splitlap.server.watch import Watch
from splitlap.storage import etcd_reads, sightings
from splitlap.storage.commit import ALIVE_LEASES, Commit, CommitReader, swap_commit
from splitlap.storage.etcd_gateway import Gateway
from splitlap.storage.etcd_reads import Ahead, read_afresh, read_ahead
from splitlap.storage.registry import Entry, RegistrySettings, open_registry
from splitlap.storage.rollout import read_progress, write_rollout
from splitlap.storage.roster import Member, Roster, RosterView
from splitlap.storage.sqlite import SqliteRegistry


@pytest.fixture(params=["sqlite", "etcd"])
def registry(request, tmp_path):
    if request.param == "etcd":
        return open_registry(request.getfixturevalue("etcd_settings"))
    return open_registry(RegistrySettings(path=str(tmp_path / "registry.sqlite")))


class Restorable:
    """A registry whose revisions go back with its entries."""

    def __init__(self):
        self.entries = {}

    def get(self, key):
        return self.entries.get(key)

    def scan(self, prefix, since=0):
        return {
            k: x for k, x in self.entries.items() if k.startswith(prefix) and x.revision >= since
        }

    def put(self, key, value):
        revision = 1 + max((each.revision for each in list(self.entries.values())), default=0)
        self.entries[key] = Entry(value, revision)
        return revision

    def now(self):
        return time.time()

    def holders(self, prefix):
        return {}

    def swap(self, key, _, value):
        return self.put(key, value)


def test_an_unchanged_commit_is_decoded_once(registry):
    reader, revision = CommitReader(registry), swap_commit(registry, 0, Commit(generation=1))
    assert reader.read()[0] is reader.read()[0]
    swap_commit(registry, revision, Commit(generation=2))
    assert reader.read()[0].generation == 2


def test_one_revocation_costs_a_reader_a_few_entries(registry, monkeypatch):
    writer, reader, scan, counts = Roster(registry), Roster(registry), registry.scan, []
    for names in ([f"office-{n}" for n in range(20)], ["last"]):
        writer.add(Member("client", name, "1") for name in names)
    reader.read()
    writer.revoke("office-3")
    monkeypatch.setattr(registry, "scan", lambda *x: counts.append(len(scan(*x))) or scan(*x))
    assert reader.read().members["office-3"].state == "revoked"
    assert (len(reader.read().clients), counts) == (20, [3])


@pytest.mark.parametrize("seed", range(30))
def test_a_reader_follows_every_change_and_mends_every_restore(seed, monkeypatch):
    monkeypatch.setattr("splitlap.storage.roster._RESCAN_SECONDS", 0)
    draws, registry, snapshots, known = Random(seed), Restorable(), [{}], set()
    reader = Roster(registry)
    for step in range(60):
        if (move := draws.random()) < 0.55:
            Roster(registry).add([Member("client", f"office-{step}", "1")])
            snapshots.append(dict(registry.entries))
        elif move < 0.7:
            registry.entries = dict(draws.choice(snapshots))
        else:
            known |= Roster(registry).read().clients
            assert reader.read().clients == known == Roster(registry).read().clients


def test_late_word_of_an_enrolment_does_not_hide_that_the_office_has_come(tmp_path):
    registry = SqliteRegistry(tmp_path / "registry")
    first, second = (sightings.Sightings(registry, name) for name in "st")
    first.note("a", serial="1", event="", enrolled_at=5)
    second.note("a", serial="1", event="came", process=second.process)
    second.write()
    first.write()
    seen = sightings.read_sightings(registry)["a"]
    assert (seen.event, seen.enrolled_at) == ("came", 5)


@pytest.mark.parametrize("skew", [-86400, 86400])
def test_an_office_is_present_for_an_upgrade_by_the_clock_that_saw_it(tmp_path, monkeypatch, skew):
    registry, now = SqliteRegistry(tmp_path / "registry"), time.time()
    members = {name: Member("client", name, "1") for name in ("here", "gone")}
    members |= {name: Member("server", name, "1") for name in "st"}
    for server, node, at in [
        ("s", "gone", now + skew - 3600),
        ("s", "here", now + skew),
        ("s", "s", now + skew),
        ("t", "t", now),
    ]:
        registry.hold(ALIVE_LEASES + server, "it", 600)
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda at=at: at)
            own = sightings.Sightings(registry, server)
            own.note(node, release="2" if node == server else "1", timer="ready")
        own.write()
    write_rollout(registry, Rollout("2"))
    progress = read_progress(registry, RosterView(members))
    assert (progress.ready, progress.others) == (["here"], ["gone"])


def test_a_lone_server_whose_clock_is_weeks_ahead_gives_no_office_up(tmp_path, monkeypatch):
    registry = RegistrySettings(path=str(tmp_path / "registry.sqlite"))
    cluster, now = init_cluster(tmp_path / "cluster", Job(Model("any")), registry), time.time()
    cluster.invite_server("fast", "127.0.0.1:1", invite := tmp_path / "fast.invite")
    cluster.invite_client("invited", tmp_path / "invited.invite")
    monkeypatch.setattr(time, "time", lambda: now + 35 * 86400)
    watch = Watch(open_server(invite), tmp_path / "fast")
    assert watch.offices - watch.not_awaited == {"invited"}


@pytest.fixture
def calls(monkeypatch):
    """The methods of etcd that this thread calls, and so waits for one after another."""
    made, call, thread = [], Gateway.call, threading.current_thread()

    def counted(gateway, method, *more, **options):
        if threading.current_thread() is thread:
            made.append(method)
        return call(gateway, method, *more, **options)

    monkeypatch.setattr(Gateway, "call", counted)
    return made


def test_a_poll_that_repeats_itself_is_one_call_and_never_reads_back_in_time(etcd_settings, calls):
    registry, other, poll = open_registry(etcd_settings), open_registry(etcd_settings), Ahead()

    def look():
        held = registry.hold("alive/a", "a", 60)
        return held, registry.get("first").value, [*registry.scan("list/")], registry.holders("")

    for value in b"1", b"2", b"3":
        other.put("first", value)
        other.put(f"list/{value.decode()}", value)
        calls.clear()
        with read_ahead(poll):
            seen = look()
        made = list(calls)
        assert seen == look()
    assert made == ["kv/txn"]
    with read_ahead(poll):
        registry.hold("alive/a", "a", 60)
        with read_afresh():
            other.put("first", b"4")
        assert registry.get("unforeseen") is None
        assert registry.get("first").value == b"4"
        registry.put("list/own", b"")
        assert "list/own" in registry.scan("list/")


def test_a_lease_that_another_has_freed_or_taken_is_not_held_by_its_renewal(etcd_settings):
    registry, other = open_registry(etcd_settings), open_registry(etcd_settings)
    assert registry.hold("leader", "a", 60) == "a"
    other.release("leader", "a")
    assert other.hold("leader", "b", 60) == registry.hold("leader", "a", 60) == "b"


def test_a_status_waits_for_one_call_and_then_for_its_pages_together(
    etcd_settings, tmp_path, calls, monkeypatch, capsys
):
    monkeypatch.setattr(etcd_reads, "PAGE_KEYS", 8)
    large = Job(Model("any", revision=Random(0).randbytes(2**14).hex()))  # stored in parts
    cluster = init_cluster(tmp_path, large, etcd_settings)
    cluster.roster.add(Member("client", f"office-{n}", "1") for n in range(30))
    cluster.shared.put(
        "head", msgspec.json.encode(Commit(final=Status(mode="async", ending="stopped")))
    )
    calls.clear()
    assert main(["status", str(tmp_path), "--json"]) == 0
    assert len(json.loads(capsys.readouterr().out)["clients"]) == 30
    assert calls == ["kv/range"]
    cluster.shared.delete("head")  # so nobody reports, and it asks whether etcd takes writes
    calls.clear()
    assert main(["status", str(tmp_path)]) == 1
    assert calls == ["kv/range", "lease/grant", "kv/txn"]
