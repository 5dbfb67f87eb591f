"""What a command costs with a slow etcd, counted in calls."""

from unittest.mock import Mock

import msgspec
import pytest
from test_polling import calls  # noqa: F401

from splitlap.cli.main import main
from splitlap.job import Job, Model
from splitlap.operator.cluster import init_cluster
from splitlap.protocol.status import Status
from splitlap.storage import etcd_reads
from splitlap.storage.commit import Commit, read_commit
from splitlap.storage.etcd_gateway import Gateway
from splitlap.storage.registry import open_registry

# ruff: noqa: F811 (the fixture is imported)

SLOW_CALL_SECONDS = 1.5


@pytest.fixture
def clock(monkeypatch):
    """Every call seems to be slow, and no other time passes."""
    now = [0.0]
    monkeypatch.setattr(Gateway, "slowness", SLOW_CALL_SECONDS)
    monkeypatch.setattr(etcd_reads, "time", Mock(monotonic=lambda: now[0]))
    return now


def test_a_resume_waits_for_twenty_slow_calls_at_most(etcd_settings, tmp_path, calls, clock):
    cluster = init_cluster(tmp_path, Job(Model("any")), etcd_settings)
    stopped = Commit(final=Status(mode="async", ending="stopped"))
    cluster.shared.put("head", msgspec.json.encode(stopped))
    calls.clear()
    assert main(["resume", str(tmp_path)]) == 0
    assert len(calls) <= 20
    assert read_commit(cluster.shared)[0].final is None


def test_a_command_sees_its_own_writes_at_once_and_anothers_after_one_calls_time(
    etcd_settings, clock
):
    ours, theirs = open_registry(etcd_settings), open_registry(etcd_settings)

    def they_put(value):
        with etcd_reads.read_afresh():
            theirs.put("key", value)

    with etcd_reads.read_in_bursts():
        assert ours.get("key") is None
        they_put(b"theirs")
        ours.put("key", b"ours")  # which first goes by what it has read, and loses that race
        assert ours.get("key").value == b"ours"
        they_put(b"later")
        clock[0] += SLOW_CALL_SECONDS
        assert ours.get("key").value == b"later"
