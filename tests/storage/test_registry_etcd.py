"""etcd under faults: members that fail, and transactions whose answers are lost."""

import contextlib
import http.client
import random
import signal
import tempfile
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.job import MOST_KEPT, Job, Model
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.network.base import loopback_hosts
from splitlap.operator.cluster import init_cluster
from splitlap.operator.monitoring.fleet import with_fleet
from splitlap.protocol.status import ClientLoad, ClientStatus, Status
from splitlap.storage import etcd_gateway
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import Commit, Kept, read_commit, swap_commit
from splitlap.storage.etcd import PACKED, PART_BYTES
from splitlap.storage.etcd_gateway import Gateway
from splitlap.storage.etcd_reads import PAGE_KEYS, Answer
from splitlap.storage.interface import RegistryFull
from splitlap.storage.registry import Entry, RegistrySettings, RegistryUnavailable, open_registry
from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials
from splitlap.wire.invite import MAX_NAME_BYTES


@pytest.fixture
def registry(etcd_settings):
    return open_registry(etcd_settings)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(etcd_gateway, "MEMBER_SECONDS", 0.5)


@pytest.fixture
def through_relay(etcd_settings):
    """A registry whose next transactions go unanswered, each after `fault(deliver)` has run."""
    gateway = Gateway(etcd_settings)
    faults = []

    class Relay(BaseHTTPRequestHandler):
        def do_POST(self):
            method = self.path.removeprefix("/v3/")
            body = self.rfile.read(int(self.headers["Content-Length"]))

            def deliver():
                with contextlib.suppress(http.client.HTTPException):
                    return gateway._post(etcd_settings.endpoints[0], method, body)

            if method == "kv/txn" and faults:
                faults.pop(0)(deliver)
            elif answer := deliver():
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(answer)

    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        endpoints = (f"http://127.0.0.1:{server.server_port}",) * 2

        def with_faults(*next_faults):
            faults.extend(next_faults)
            return open_registry(RegistrySettings(endpoints=endpoints, prefix=etcd_settings.prefix))

        yield with_faults
        server.shutdown()


def test_a_swap_whose_answer_was_lost_is_read_back(registry, through_relay):
    revision = through_relay(lambda deliver: deliver()).swap("key", 0, b"mine")
    assert registry.get("key") == Entry(b"mine", revision)


def test_it_is_read_back_even_after_a_rival_overwrote_it(registry, through_relay):
    seen = []

    def overwrite(deliver):
        deliver()
        seen.append(registry.get("key"))
        registry.put("key", b"rival's")

    revision = through_relay(overwrite).swap("key", 0, b"mine")
    assert seen == [Entry(b"mine", revision)]


def test_a_rival_with_the_same_value_is_not_taken_for_our_own_write(registry, through_relay):
    assert through_relay(lambda _: registry.put("key", b"same")).swap("key", 0, b"same") is None


def test_a_swap_that_lands_late_changes_nothing(registry, through_relay):
    late = []
    assert through_relay(late.append).swap("key", 0, b"mine")
    registry.delete("key")  # which makes its condition true again
    late[0]()
    assert registry.get("key") is None


@pytest.mark.parametrize("write", [lambda r: r.put("key", b"late"), lambda r: r.delete("key")])
def test_a_late_put_or_deletion_does_not_undo_a_newer_write(registry, through_relay, write):
    registry.put("key", b"old")
    late = []
    write(through_relay(late.append))
    registry.put("key", b"new")
    late[0]()
    assert registry.get("key").value == b"new"


def test_a_swap_raises_when_it_cannot_tell(registry, through_relay):
    with pytest.raises(RegistryUnavailable):
        through_relay(lambda deliver: deliver(), lambda _: None).swap("key", 0, b"mine")
    assert registry.get("key").value == b"mine"


def test_an_expired_receipt_is_not_taken_for_a_lost_race(etcd_settings, through_relay):
    gateway = Gateway(etcd_settings)
    receipts = f"{etcd_settings.prefix}receipts/".encode()

    def expire(deliver):
        deliver()
        everything = {"key": receipts, "range_end": receipts + b"\xff"}
        (receipt,) = gateway.call("kv/range", everything, Answer).kvs
        gateway.call("lease/revoke", {"ID": str(receipt.lease)}, Answer)

    with pytest.raises(RegistryUnavailable, match="too late"):
        through_relay(expire).swap("key", 0, b"mine")


def test_renewals_add_nothing_to_the_history(registry):
    registry.hold("leader", "me", 600)
    first = registry.swap("mark", 0, b"")
    second = registry.swap("mark", first, b"")
    for _ in range(10):
        registry.hold("leader", "me", 600)
    # Leases of earlier tests may end meanwhile, each with a revision.
    assert registry.swap("mark", second, b"") - second < second - first + 5


@pytest.mark.parametrize("missing", [{"certificate": None, "key": None}, {"ca": None}])
def test_both_ends_check_certificates(etcd_settings, missing):
    with pytest.raises(RegistryUnavailable):
        open_registry(replace(etcd_settings, **missing)).get("key")


def test_certificates_are_never_ignored_or_shown(etcd_settings):
    with pytest.raises(UserError, match="https"):
        open_registry(replace(etcd_settings, endpoints=("http://127.0.0.1:1",)))
    assert "PRIVATE" not in repr(etcd_settings)


def test_a_slow_member_is_passed_over_until_the_others_are_worse(monkeypatch):
    slow, quick, dead = endpoints = tuple(f"http://127.0.0.1:{port}" for port in (1, 2, 3))
    gateway, clock = Gateway(RegistrySettings(endpoints=endpoints)), SimpleNamespace(now=0.0)
    seconds, asked = {slow: 1.3, quick: 0.01}, []

    def post(endpoint, *_):
        asked.append(endpoint)
        if endpoint not in seconds:
            raise ConnectionRefusedError
        clock.now += seconds[endpoint]
        return b"{}"

    monkeypatch.setattr(etcd_gateway, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(gateway, "_post", post)
    for turn in range(6):
        if turn == 3:
            seconds[quick] = 1.9
        gateway.call("kv/range", {}, dict)
    assert asked == [slow, quick, quick, quick, dead, slow, slow]


def test_a_removed_member_that_wakes_cannot_replace_the_list_of_members(monkeypatch):
    removed, real = (f"http://127.0.0.1:{port}" for port in (1, 2))
    registry, stalled = open_registry(RegistrySettings(endpoints=(removed,))), set()

    def post(_, endpoint, method, body):
        if endpoint in stalled or (endpoint == removed and method.startswith("kv/")):
            raise TimeoutError
        return msgspec.json.encode({"header": {}, "members": [{"clientURLs": [endpoint]}]})

    monkeypatch.setattr(Gateway, "_post", post)
    assert real in registry.learn_endpoints([real])
    stalled.add(real)
    assert real in registry.learn_endpoints()
    stalled.clear()
    assert registry.get("job") is None


def test_certificates_need_no_room_on_the_disk(etcd_settings, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", "/dev/full/none")
    open_registry(etcd_settings)
    root = Authority.create()
    own = SelfIssuedCredentials(root.text, root, Identity("operator", "operator", "1"))
    assert own.context(listening=False)


def test_a_paused_member_is_passed_over(etcd, etcd_settings, registry, impatient, eventually):
    revision = eventually(lambda: registry.swap("key", 0, b"before"))
    etcd.processes[0].send_signal(signal.SIGSTOP)
    try:
        assert eventually(lambda: registry.get("key")) == Entry(b"before", revision)
        eventually(lambda: registry.put("key", b"during") or True)
    finally:
        etcd.processes[0].send_signal(signal.SIGCONT)
    woken = open_registry(replace(etcd_settings, endpoints=etcd_settings.endpoints[:1]))
    assert eventually(lambda: woken.get("key")).value == b"during"


def test_one_member_may_die_but_two_stop_everything(tmp_path, impatient, eventually):
    def hosts():
        return list(loopback_hosts(["a", "b", "c"]).values())

    with LocalEtcd(tmp_path / "first", hosts()) as etcd:
        registry = open_registry(etcd.settings)
        etcd.stop(0)
        assert eventually(lambda: registry.hold("leader", "me", 600)) == "me"
        eventually(lambda: registry.put("commit", b"saved") or True)
        etcd.stop(1)
        for call in lambda: registry.put("commit", b"no"), lambda: registry.hold("leader", "me", 1):
            with pytest.raises(RegistryUnavailable):
                call()
    # All three are killed now. Their folder resumes in another place, on other addresses.
    with LocalEtcd((tmp_path / "first").rename(tmp_path / "second"), hosts()) as etcd:
        assert eventually(lambda: open_registry(etcd.settings).get("commit")).value == b"saved"


def test_status_says_that_etcd_is_full_when_no_server_can_lead(tmp_path, monkeypatch, capsys):
    etcd = LocalEtcd(tmp_path / "etcd", list(loopback_hosts(["a"]).values()))
    command = [*etcd.command(0), f"--quota-backend-bytes={2**20}"]
    monkeypatch.setattr(etcd, "command", lambda _: command)
    with etcd:
        cluster = init_cluster(tmp_path / "cluster", Job(Model("m")), etcd.settings)
        while True:
            try:
                cluster.shared.put("another user's", bytes(2**18))
            except RegistryUnavailable as error:
                if "space exceeded" in str(error):
                    assert isinstance(error, RegistryFull)
                    break
        notice = with_fleet(cluster.folder, None, None).notice
        assert notice.startswith("Nothing is being saved") and "space exceeded" in notice
        assert main(["status", str(cluster.folder), "--json"]) == 1
        assert "space exceeded" in capsys.readouterr().err


def test_a_new_run_ends_the_members_that_a_killed_run_left(tmp_path):
    hosts = list(loopback_hosts(["a"]).values())
    with LocalEtcd(tmp_path, hosts) as killed:
        open_registry(killed.settings).put("commit", b"saved")
        with LocalEtcd(tmp_path, hosts) as resumed:
            assert killed.processes[0].wait() == -signal.SIGKILL
            assert open_registry(resumed.settings).get("commit").value == b"saved"


def test_the_ending_of_ten_thousand_offices_is_committed(etcd_settings):
    draw = random.Random(0)
    names = [draw.randbytes(MAX_NAME_BYTES // 2).hex() for _ in range(10_016)]
    servers, kept, offices = names[10_000:], [], []
    for number in range(MOST_KEPT + 2):
        reference = Reference(10**6 + number, 1000, draw.randbytes(32).hex())
        kept.append(Kept(reference, tuple(draw.sample(servers, 3))))
    for name in names[:10_000]:
        load = ClientLoad(*(draw.random() for _ in range(5)))
        offices.append(ClientStatus(name, "departed", draw.choice(servers), 10**7, 10**7, load))
    head = Commit(checkpoints=tuple(kept), final=Status(mode="async", clients=offices))
    registry = open_registry(etcd_settings)
    assert swap_commit(registry, 0, head)
    assert read_commit(registry)[0] == head


def large(seed):
    return random.Random(seed).randbytes(2 * PART_BYTES)


def count_parts(settings):
    parts = f"{settings.prefix}parts/".encode()
    request = {"key": parts, "range_end": parts + b"\xff", "keys_only": True}
    return len(Gateway(settings).call("kv/range", request, Answer).kvs)


def put_plain(settings, values):
    puts = [{"key": f"{settings.prefix}entries/{x}".encode(), "value": y} for x, y in values]
    Gateway(settings).call("kv/txn", {"success": [{"request_put": x} for x in puts]}, Answer)


def test_a_value_leaves_no_parts_behind(registry, etcd_settings):
    registry.put("key2", large(0))
    for value, parts in (large(1), 6), (large(2), 6), (b"small", 3), (large(3), 6):
        registry.put("key", value)
        assert (registry.get("key").value, count_parts(etcd_settings)) == (value, parts)
    registry.delete("key")
    holder = large(4).hex() * 2
    assert registry.hold("lease", holder, 60) == holder
    registry.release("lease", holder)
    assert (registry.scan("")["key2"].value, count_parts(etcd_settings)) == (large(0), 3)


@pytest.mark.parametrize("written", range(4))
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_rival_between_the_parts_of_a_write_leaves_no_torn_value(
    registry, etcd_settings, monkeypatch, written, is_deleted
):
    rival, call, done = open_registry(etcd_settings), registry._call, []

    def overtaken(method, **request):
        if method == "kv/txn" and done.count(method) == written:
            rival.put("key", large(1))
            if is_deleted:
                rival.delete("key")
        done.append(method)
        return call(method, **request)

    monkeypatch.setattr(registry, "_call", overtaken)
    has_won = registry.swap("key", 0, large(2))
    expected = [large(2)] if has_won else [] if is_deleted else [large(1)]
    assert [each.value for each in rival.scan("").values()] == expected
    assert is_deleted or (not has_won and count_parts(etcd_settings) == 3)


def test_a_scan_of_many_pages_shows_one_instant(registry, etcd_settings, monkeypatch):
    values = {f"key/{n:04}": b"old" for n in range(2 * PAGE_KEYS + 100)}
    for first in range(0, len(values), 100):
        put_plain(etcd_settings, list(values.items())[first : first + 100])
    rival, call, sizes = open_registry(etcd_settings), registry._gateway.call, []
    rival.put("key/large", large(1))

    def overtaken(*request):
        sizes.append(len((answer := call(*request)).kvs))
        rival.put("key/large", large(2))
        rival.delete(max(values))
        return answer

    monkeypatch.setattr(registry._gateway, "call", overtaken)
    found = {key: entry.value for key, entry in registry.scan("key/").items()}
    assert found == values | {"key/large": large(1)} and max(sizes) == PAGE_KEYS


def test_a_value_that_release_0_2_0_compressed_is_read(registry, etcd_settings):
    put_plain(etcd_settings, [("key", PACKED + zlib.compress(large(1)))])
    assert registry.get("key").value == large(1)
