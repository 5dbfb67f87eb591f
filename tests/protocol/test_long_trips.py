"""Only an office that has long chats reserves room for them."""

from splitlap.job import Job, Model, Train, with_settings
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.core import Shard

MIB = 2**20


def shard_with(longest, memory_mib):
    train = Train(sequence_length=2048, prose_length=512)
    job = with_settings(Job(Model("unused"), train=train), [f"server.memory_mib={memory_mib}"])
    shard = Shard(job, Costs(MIB, MIB, 1, 1, 8, most_scale=4), 1, Record(), b"", {"server": ""})
    shard.set_pace(0.001)
    for link, tokens in enumerate(longest):
        name, hello = f"office-{link}", m.Hello(0, None, (), "text", 9, 0, "model", longest=tokens)
        shard.from_client(link, name, hello, 0)
        shard.from_leader(t.Admit(name, link, 1, Account("text", 9)), 0)
        shard.from_client(link, name, m.Want(9), 0)
    shard.from_leader(t.Plan(admitting=True, left=0, batch=8, active_clients=len(longest)), 0)
    for _ in longest:
        shard.poll(0)
    return shard


def test_credit_reserves_each_offices_own_longest_trip_and_frees_as_much():
    shard = shard_with([512, 900, 0], 64)  # the last is of an earlier release
    for link, held in enumerate([7, 6, 4]):
        assert shard.budget.held == held * MIB
        shard.disconnected(link)
    assert not shard.budget.held


def test_short_trips_do_not_keep_a_long_one_out_of_a_full_server():
    shard = shard_with([512] * 4 + [2048] + [512] * 20, 6)
    for link in range(4):
        shard.disconnected(link)
        shard.poll(0)
    assert shard.sessions[4].granted and shard.budget.held <= 6 * MIB
