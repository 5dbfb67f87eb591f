"""Offices that the leader moves, and that cannot reach every server. Time is virtual."""

from collections import Counter

import pytest

from simulator.office import Office
from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train

FIREWALLED = "server-2"


@pytest.fixture
def dials(monkeypatch):
    """Counts each office's tries at a server that only other servers can reach."""
    tries, connect, dial = Counter(), Office._connect, Office._dial

    def behind_a_firewall(office, address):
        tries[office.spec.name] += address == FIREWALLED
        return None if address == FIREWALLED else connect(office, address)

    def falls_back_as_an_office_does(office):
        dial(office)
        if office.connection is None:
            office._address = getattr(office, "last", "server-1")
        else:
            office.last = office._address

    monkeypatch.setattr(Office, "_connect", behind_a_firewall)
    monkeypatch.setattr(Office, "_dial", falls_back_as_an_office_does)
    return tries


def world_at(until, world=None):
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.5) for n in range(6))
    job = make_job(Train(sequence_length=TOKENS, window=2, batch=6), every_seconds=5)
    world = world or World(Scenario(job, specs, 3, server_compute=0.1))
    while world.clock.now < until:
        world.clock.step()
    return world


def test_an_office_is_not_sent_again_to_a_server_that_it_did_not_reach(dials):
    world_at(400)
    assert 0 < max(dials.values()) <= 2  # with its own first try


def test_offices_leave_a_slow_server_though_they_cannot_reach_the_emptiest(dials):
    world = world_at(15)
    world.tier.slow_down("server-1", 4)
    owners = world_at(60, world).tier.generation.leader.directory.owners
    assert list(owners.values()) == ["server-0"] * 6
