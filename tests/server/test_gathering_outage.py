"""Time in which no office can join is no part of the wait for them."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from splitlap.job import Job, Model
from splitlap.planning.profiles import OfficeProfile, Speed
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.ledger import Record
from splitlap.server import gathering

JOB = Job(Model("base"))


class Gathered(Exception):
    pass


def test_a_new_job_waits_its_whole_minute_despite_an_outage(monkeypatch):
    clock, ready = Mock(return_value=0), {"a": OfficeProfile(9, Speed())}
    monkeypatch.setattr(gathering, "time", SimpleNamespace(monotonic=clock))
    monkeypatch.setattr(gathering.profiles, "read_offices", lambda _: ready)
    monkeypatch.setattr(gathering.profiles, "read_servers", lambda _: {})
    monkeypatch.setattr(gathering, "gathered_facts", Mock(side_effect=Gathered))
    watch = Mock(offices={"a", "b"}, not_awaited=set(), declines={}, obstacle="")
    watch.roster.servers = {}
    waiting = gathering.Gathering(watch)
    with pytest.raises(Gathered):
        for clock.return_value in (0, 1, 2, *range(100, 200)):
            waiting._resolve_if_gathered(Mock(job=JOB))
    assert clock() > 150


def test_so_does_a_resumed_job():
    leader = Leader(JOB, 2, Record(number=3), 4, ["server"], "model", 0, resumed=True)
    leader.set_roster(frozenset("ab"))
    leader.directory.answered.add("a")
    for now in range(200):
        leader.excuse_absence(2 < now < 100)
        leader.poll(now)
    assert leader.measures.started_at > 150
