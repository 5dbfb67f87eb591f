"""The quick set of seeds, judged by the simulator's own checks and again by the audit."""

import pytest

from simulator.scenario import draw
from simulator.world import simulate
from splitlap.operator.audit import audit_events


def check(scenario):
    result = simulate(scenario)
    report = audit_events(
        result.events,
        scenario.job,
        [checkpoint.record for checkpoint in result.referee.committed.values()],
        ending=result.status.ending,
        roster=[client.name for client in result.status.clients if client.state != "removed"],
    )
    assert report.violations == [], f"seed {scenario.seed}"
    return result


@pytest.mark.parametrize("first", range(0, 120, 20))
def test_every_promise_holds(first):
    for seed in range(first, first + 20):
        check(draw(seed))


def test_a_thousand_offices_on_sixteen_servers():
    result = check(draw(0, clients=1000))
    assert len(result.status.servers) > 8
    assert result.status.saved > 4000


def test_a_seed_always_gives_the_same_history():
    assert simulate(draw(3)).events == simulate(draw(3)).events
