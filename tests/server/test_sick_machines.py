"""No command, office or exit waits without end for one server."""

import asyncio
import ssl
import subprocess
import sys
import time
from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import pytest
from tier_helpers import credentials_of

from splitlap.job import Job, Model
from splitlap.operator import checkpoints, delivery, holdings
from splitlap.operator.monitoring.fleet import joined
from splitlap.protocol.status import ServerLoad, ServerStatus, Sighting, Status
from splitlap.server import gathering, peers
from splitlap.server.health import Health
from splitlap.storage.checkpoints import CheckpointStore, Reference, copy_name
from splitlap.storage.commit import UNWRITABLE, Commit, Kept
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.roster import Member
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import listen
from splitlap.wire.credentials import load_key_pair


def cluster_of(*servers):
    return Mock(**{"roster.servers.return_value": {name: name for name in servers}})


def test_a_checkpoint_is_fetched_from_a_holder_before_any_silent_server(tmp_path, monkeypatch):
    reference = Reference(1, 1, "0" * 64)

    async def ask_copies(name, *_):
        return {copy_name(reference)} if name == "up" else await asyncio.Event().wait()

    monkeypatch.setattr(peers, "ask_copies", ask_copies)
    monkeypatch.setattr(peers, "download", AsyncMock(side_effect=lambda at, *_: Mock(files=at)))
    monkeypatch.setattr(checkpoints, "open_cluster", lambda _: nullcontext(cluster_of("off", "up")))
    assert next(checkpoints._copies(tmp_path, reference)) == "up"


def test_files_go_to_the_next_server_if_the_first_never_takes_them(tmp_path, monkeypatch):
    taken = []

    async def send_folder(channel, *_):
        if channel.address == "hung":
            await asyncio.Event().wait()
        taken.append(channel.address)

    monkeypatch.setattr(
        delivery, "dial", AsyncMock(side_effect=lambda x, *_, **__: Mock(address=x))
    )
    monkeypatch.setattr(delivery, "shared_files", lambda _: [])
    monkeypatch.setattr(delivery.t, "send_folder", send_folder)
    monkeypatch.setattr(delivery.t, "STALL_SECONDS", 0.01)
    delivery.deliver(cluster_of("hung", "sound"), "0" * 64, tmp_path)
    assert taken == ["sound"]


@pytest.mark.parametrize(
    ("having", "stranded"), [({"old"}, ["the model"]), ({"old", "new"}, []), (set(), [])]
)
def test_a_server_with_the_only_copy_of_a_base_model_is_not_let_go(monkeypatch, having, stranded):
    async def require_listed(link, _):
        if link.address not in having:
            raise ChannelClosed("it hung up")

    cluster = cluster_of("old", "new")
    cluster.commits.return_value = []
    monkeypatch.setattr(holdings, "all_jobs", Mock())
    monkeypatch.setattr(holdings, "supplies_of", lambda _: {"0" * 64: "the model"})
    monkeypatch.setattr(holdings, "require_listed", require_listed)
    monkeypatch.setattr(peers, "census", AsyncMock(return_value={"old": (), "new": ()}))
    monkeypatch.setattr(peers, "ask_copies", AsyncMock())
    monkeypatch.setattr(peers, "reach", AsyncMock(side_effect=lambda at, *_: Mock(address=at)))
    assert holdings.hand_over(cluster, "old", 1) == stranded


@pytest.mark.parametrize("lacks", ["the model", "the registry"])
def test_a_server_that_misses_the_start_lets_its_offices_go(monkeypatch, lacks):
    monkeypatch.setattr(gathering, "LONGEST_SECONDS", 0.01)
    monkeypatch.setattr(gathering, "profiles", Mock(is_resolved=lambda _: True))
    seen_at = time.monotonic() + (600 if lacks == "the model" else -600)
    waiting = gathering.Gathering(Mock(commit=Commit(), seen_at=seen_at, look=AsyncMock()))
    with nullcontext() if lacks == "the model" else pytest.raises(RegistryUnavailable):
        asyncio.run(asyncio.wait_for(waiting.introduce("a", Mock()), 30))
    assert waiting.over.is_set() == (lacks == "the model")


def test_a_thread_that_never_returns_does_not_outlast_sigterm():
    code = """if True:
        import asyncio, os, signal, threading
        from splitlap.cli.node import run_node

        def hang():
            os.kill(os.getpid(), signal.SIGTERM)
            threading.Event().wait()

        run_node(asyncio.to_thread(hang), stop_seconds=0.01)
    """
    ended = subprocess.run([sys.executable, "-c", code], capture_output=True, timeout=100)
    assert (ended.returncode, b"Traceback" in ended.stderr) == (1, False)


def test_a_lane_outlives_sigterm_and_ends_with_its_server():
    code = """if True:
        import os, signal, time
        from splitlap.server import lanes

        def after_its_set_up(_):
            os.kill(os.getpid(), signal.SIGTERM)
            os.write(writer, b"!")
            time.sleep(600)

        reader, writer = os.pipe()
        server, real = os.getpid(), lanes.use_cores
        lanes.use_cores = lambda n: real(n) if os.getpid() == server else after_its_set_up(n)
        kept = lanes.Lanes("cpu", 2)
        os.close(writer)
        assert os.read(reader, 1) == b"!"
    """
    assert subprocess.run([sys.executable, "-c", code], timeout=100).returncode == 0


def test_a_python_without_memfd_create_can_load_its_keys(monkeypatch):
    monkeypatch.delattr("os.memfd_create")
    own = credentials_of("here")
    load_key_pair(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), own.key + own.chain)


def test_an_earlier_jobs_deleted_model_keeps_no_other_from_being_sent(tmp_path, monkeypatch):
    cluster = Mock(folder=tmp_path)
    cluster.shared.holders.return_value = ["wants/deleted/s0", "wants/kept/s0"]
    monkeypatch.setattr(delivery, "all_jobs", lambda _: [Mock()])
    monkeypatch.setattr(delivery, "resolve_model", Mock(return_value=tmp_path))
    monkeypatch.setattr(delivery, "has_digest", lambda key, _: key == "kept")
    monkeypatch.setattr(delivery, "deliver", Mock())
    assert "deleted" in delivery.deliver_wanted(cluster)
    assert [call.args[1] for call in delivery.deliver.mock_calls] == ["kept"]


@pytest.mark.parametrize(
    ("host", "address", "bound"),
    [("train0", "127.0.1.1", ""), ("train0", "127.0.0.1", "train0"), ("127.0.1.1",) * 3],
)
def test_a_machines_own_name_is_not_bound_on_loopback_alone(monkeypatch, host, address, bound):
    monkeypatch.setattr("socket.getaddrinfo", lambda *_: [(2, 1, 6, "", (address, 0))])
    binding = AsyncMock(return_value=MagicMock())
    monkeypatch.setattr(asyncio.BaseEventLoop, "create_server", binding)
    asyncio.run(listen(host, 443, credentials_of("here"), None, None))
    assert binding.call_args.args[1] == bound


@pytest.mark.parametrize(("days", "is_named"), [(-40, True), (1, False), (40, True)])
def test_a_member_whose_clock_has_jumped_is_named(days, is_named):
    now, members = time.time(), {"s": Member("server", "s", "1")}
    status = Status(mode="async", time=now, servers=[ServerStatus("s", 0, False, ServerLoad())])
    notice = joined(status, members, {"s": Sighting(now + days * 86400)}, {"s"}, now).notice
    assert ("s's clock" in notice) == is_named


SHORT_OF_MEMORY = """
import resource, threading
from splitlap.cli.node import run_node

async def work():
    for limit in -1, 1:  # the second thread gets the first one's stack, and then no more
        resource.setrlimit(resource.RLIMIT_AS, (limit, -1))
        while True:
            try:
                (thread := threading.Thread()).start()
                break
            except RuntimeError:  # that stack is not free yet
                pass
        thread.join()

run_node(work())
"""


def test_a_node_exits_if_a_thread_dies_unborn_for_lack_of_memory():
    ended = subprocess.run(
        [sys.executable, "-c", SHORT_OF_MEMORY], capture_output=True, timeout=200
    )
    assert ended.returncode == 1 and b"memory" in ended.stderr.lower()


@pytest.mark.parametrize(("free", "is_full"), [(150, True), (10**6, False)])
def test_a_disk_that_refused_a_copy_is_full_until_it_has_room_for_the_job(
    tmp_path, monkeypatch, free, is_full
):
    copies = Mock(store=CheckpointStore(tmp_path), room=Mock(checkpoint_bytes=100))
    monkeypatch.setattr("shutil.disk_usage", lambda _: Mock(free=free))
    health = Health(Mock(job=Job(Model("any"))), copies, tmp_path)
    assert ("No space left" in health._try_disk()) == is_full
    free = 150  # which takes the next copy
    assert ("No space left" in health._try_disk()) == is_full


@pytest.mark.parametrize("said", ["", UNWRITABLE.format("locked")])
def test_a_checkpoint_whose_commit_waits_is_not_called_unlisted(monkeypatch, said):
    kept, opened = (Reference(number, 1, "0" * 64) for number in (7, 8))
    cluster = Mock(**{"roster.read.return_value.sites": {}})
    commit = Commit(generation=1, checkpoints=(Kept(kept, ("s",)),), next_checkpoint=8)
    cluster.commits.return_value = [commit]
    told = {"s": peers.TellCopies(frozenset([copy_name(kept)]), (opened,))}
    monkeypatch.setattr(peers, "holdings", AsyncMock(return_value=told))
    assert ("does not list" in holdings.shortage(cluster, {"s": "s"}, {"s"}, said)) == (not said)
    cluster.commits.return_value = [msgspec.structs.replace(commit, running=True)]
    assert "does not list" not in holdings.shortage(cluster, {"s": "s"}, {"s"}, said)
