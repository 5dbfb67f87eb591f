"""The credit of offices that do not answer goes to others, but no quicker than lanes can work."""

from splitlap.job import Job, Model
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.core import Shard

OFFICES, LANES = 100, 4


def credit_over_time(pace, seconds):
    """Returns the credit that silent offices have been given in all, after each second."""
    shard = Shard(Job(Model("unused")), Costs(1, 1, 1, 1, 1, LANES), 1, Record(), b"", {"s": ""})
    shard.set_pace(pace)
    for link in range(OFFICES):
        name = f"office-{link}"
        shard.from_client(link, name, m.Hello(0, None, (), "text", 99, 0, "model"), 0)
        shard.from_leader(t.Admit(name, link, 1, Account("text", 99)), 0)
        shard.from_client(link, name, m.Want(99), 0)
    shard.from_leader(t.Plan(admitting=True, left=0, batch=8, active_clients=OFFICES), 0)
    given = []
    for now in range(seconds + 1):
        shard.poll(now)
        given.append(sum(each.granted for each in shard.sessions.values()))
    return given


def test_it_is_given_again_at_the_servers_pace():
    usual, *_, before, last = credit_over_time(pace=1, seconds=10)
    assert last - before == 1
    assert usual < last < 2 * usual  # it was three times


def test_a_server_that_has_no_pace_yet_gives_it_again_at_once():
    usual, *_, last = credit_over_time(pace=0, seconds=5)
    assert last == 2 * usual
