"""How long a version waits for a gradient that it would make stale."""

import pytest

from splitlap.job import Job, Model, Train
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.protocol.shard.session import LEAST_HOLD_SECONDS

BOUND = WINDOW = 6


class OneOffice:
    def __init__(self):
        job = Job(Model("unused"), train=Train(max_staleness=BOUND, window=WINDOW))
        self.shard = Shard(job, Costs(1, 1, 1, 1, pass_size=8), 1, Record(), b"", {"server": ""})
        self.now, self.sent = 0.0, 0
        self.send(m.Hello(0, None, (), "digest", 1000, 0, "model"))
        self.tell(t.Admit("office", 0, 1, Account("digest", 1000)))
        self.session = self.shard.sessions[0]
        self.session.starting, self.session.fresh_turnaround = False, 0.1
        self.shard.set_pace(0.001)
        self.send(m.Want(1000))
        self.tell(t.Plan(admitting=True, left=0, batch=8, active_clients=1))

    def send(self, message):
        self.shard.from_client(0, "office", message, self.now)
        self.settle()

    def tell(self, message):
        self.shard.from_leader(message, self.now)
        self.settle()

    def settle(self):
        self.now += 0.01
        self.shard.poll(self.now)
        while self.shard.running:
            task = self.shard.running[0]
            self.shard.pass_finished(task, [Outcome(b"x") for _ in task.trips], self.now)
            self.shard.poll(self.now)

    def round(self, seconds, versions):
        """A whole window, whose gradients take this long. Returns the holds that it was given."""
        seqs, self.sent = range(self.sent, self.sent + WINDOW), self.sent + WINDOW
        for seq in seqs:
            self.send(m.Activation(seq, b"x"))
        holds = [trip.held_until - trip.output_at for trip in self.session.trips.values()]
        self.now += seconds
        for _ in range(versions):
            self.tell(t.Close(8, 0, False, None))
            self.shard.stepped()
        self.tell(t.Slots(WINDOW))
        for seq in seqs:
            self.shard.from_client(0, "office", m.Gradient(seq, b"\xff", b"x"), self.now)
        self.tell(t.Slots(WINDOW))
        for _ in range(self.session.unflushed):
            self.shard.flushed(0)
        self.settle()
        assert not self.session.trips
        return pytest.approx(holds)


def test_one_outage_counts_once_and_is_forgotten_with_the_next_result():
    office = OneOffice()
    assert office.round(seconds=5, versions=BOUND + 1) == [LEAST_HOLD_SECONDS] * WINDOW
    assert office.shard.trips.drops["stale"] == WINDOW
    assert office.round(seconds=0.1, versions=1) == [2 * LEAST_HOLD_SECONDS] * WINDOW
    assert office.round(seconds=0.1, versions=1) == [LEAST_HOLD_SECONDS] * WINDOW


def test_the_hold_doubles_while_an_office_keeps_being_dropped():
    office = OneOffice()
    for times in (1, 2, 4, 8):
        assert office.round(seconds=5, versions=BOUND + 1) == [times * LEAST_HOLD_SECONDS] * WINDOW


def test_graphs_are_kept_only_if_gradients_return_within_a_version():
    office = OneOffice()
    for seconds, versions, lasts in [(0.5, 2, False), (0.5, 1, False), (5, 1, True)]:
        office.shard.desk.workload.turnaround = 1
        for _ in range(versions):
            office.now += seconds
            office.tell(t.Close(8, 0, False, None))
        assert office.shard.trips.graphs.last() == lasts
