"""An office's counter counts every change of its weights, and not only its own steps."""

import pytest

from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import simulate
from splitlap.job import Train
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Log
from splitlap.protocol.ledger import Account

BOUND = 3


def office_with_trips_in_flight(count):
    text = Account("digest", 100)
    office = c.Client("office", Train(max_staleness=BOUND), text, 0, "model")
    office.receive(m.Welcome(1, 1, 0, None, text))
    office.receive(m.Block((1, 0), b"", True, True))
    office.receive(m.Credit(count, 0, 0))
    return office


@pytest.mark.parametrize(("merges", "event"), [(BOUND - 2, "apply"), (BOUND - 1, "drop")])
def test_a_step_its_rejection_and_each_merge_all_age_a_gradient(merges, event):
    office = office_with_trips_in_flight(2)
    office.receive(m.Result(0, b"", 0))
    office.receive(m.Collect(1))
    office.receive(m.Rejected(1, "stale"))
    for merge in range(1, merges + 1):
        office.receive(m.Block((1, merge), b"", False, False))
    effects = office.receive(m.Result(1, b"", merges))
    assert [each.event for each in effects if isinstance(each, Log)] == [event]


@pytest.mark.parametrize(("bound", "window"), [(5, 6), (15, 11), (1, 2)])
def test_a_full_window_with_a_merge_every_version_is_fresh_and_loses_nothing(bound, window):
    """The referee counts the changes for itself."""
    train = Train(
        sequence_length=TOKENS, max_staleness=bound, window=window, batch=4, merge_every=1
    )
    offices = tuple(OfficeSpec(f"client-{n}", 60, rtt=0.1 * (n + 1)) for n in range(4))
    result = simulate(Scenario(make_job(train), offices))
    own = [e for log in result.events.values() for e in log if e.get("side") == "client"]
    assert [each["event"] for each in own] == ["apply"] * 240
