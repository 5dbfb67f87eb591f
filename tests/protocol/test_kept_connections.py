"""Offices of healthy servers stay connected through a regrouping. Time is virtual."""

from unittest.mock import patch

import pytest
from test_failover import members, run, world_of
from test_verdicts import hello, train

from simulator.lobby import Lobby
from simulator.referee import Violation
from simulator.scenario import draw, make_job
from simulator.world import World
from splitlap.protocol import regrouping
from splitlap.protocol.client import Client
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.ledger import Record
from splitlap.protocol.tier_messages import Claim, Deny, Move


def connections(world):
    """By office: its server, and its connection."""
    serving = world.tier.generation.members.items()
    return {link.spec.name: (name, link) for name, member in serving for link in member.links}


@pytest.mark.parametrize("fault", ["crash", "lose_power", "partition", "restart"])
@pytest.mark.parametrize("rank", [0, 1])
def test_only_the_lost_servers_offices_dial_again(fault, rank):
    world = run(world_of(5, offices=20), 20)
    before, lost = connections(world), members(world)[rank]
    moved_from, emit = {}, Leader.emit  # the next leader may even the load before all are back

    def noting(leader, effect):
        if isinstance(move := getattr(effect, "message", None), Move):
            moved_from.setdefault(move.client, connections(world)[move.client])
        emit(leader, effect)

    with patch.object(Leader, "emit", noting):
        getattr(world.tier, fault)(lost, 100)
        while world.tier.generation.number == 1 or len(connections(world)) < len(before):
            assert world.clock.now < 35
            world.clock.step()
    assert len(moved_from) <= 1
    after = connections(world) | moved_from
    kept = {name for name, each in after.items() if each == before[name]}
    assert kept == {name for name, (server, _) in before.items() if server != lost}


def the_server_reads_on_before_the_answer(patch):
    keep = Lobby.keep
    patch.setattr(
        Lobby, "keep", lambda self, member: (keep(self, member), self._unanswered.clear())
    )


def a_server_that_is_left_out_keeps_its_offices(patch):
    patch.setattr(regrouping, "BEGIN_SECONDS", 1000)


@pytest.mark.parametrize(
    "mutate", [the_server_reads_on_before_the_answer, a_server_that_is_left_out_keeps_its_offices]
)
def test_that_fails_if(mutate, monkeypatch):
    mutate(monkeypatch)
    with pytest.raises(AssertionError):
        for fault in ("crash", "partition"):
            test_only_the_lost_servers_offices_dial_again(fault, 1)


def test_the_simulator_notices_a_tensor_that_is_sent_in_the_next_session(monkeypatch):
    monkeypatch.setattr(Client, "session", property(lambda _: 0, lambda *_: None), raising=False)
    with pytest.raises(Violation, match="session"):
        for seed in range(200):
            World(draw(seed)).run()


def test_a_leader_that_has_finished_admits_nobody():
    leader = Leader(make_job(train()), 1, Record(), 1, ["server"], "model", 0)
    leader.finished = True
    leader.from_shard("server", Claim("late", 0, hello()), 0)
    assert [type(each.message) for each in leader.poll(0)] == [Deny]
    assert not leader.directory.accounts
